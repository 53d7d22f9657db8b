"""The venue's wait when no tick has become final for 20 s (docs/operating.md)."""

from . import wire
from .wire import SECOND

OUTAGE_S, SEALS_AHEAD, ACCEPTS_AHEAD = 30, 20 * 30, 4 * 30


def outages(record):
    """Faults that left no director for long enough to make the venue wait, and then refuse inputs."""
    directors = {name for name in record.machines if name.startswith("director")}
    return [f for f in record.faults if set(f.parts) == directors and f.undone - f.struck >= OUTAGE_S * SECOND]


def answered_during(record, fault):
    return [e for e in record.inputs.values() if e.answers and fault.struck < e.answers[0].heard < fault.undone]


def the_venue_waits_for_finality(record):
    """A new schedule begins at the first tick that was not sealed, and so says how far sealing went."""
    for fault in outages(record):
        old = next(terms for terms in record.schedules if terms.starts < fault.struck)
        new = min((terms for terms in record.schedules if terms.tick > old.tick), default=None)
        if not new or new.tick > wire.tick_at(old, fault.struck) + SEALS_AHEAD:
            yield f"sealing went on for over 20 s after {fault}: the next schedule is {new}"
            continue
        beyond = [e for e in answered_during(record, fault) if e.tick > new.tick + ACCEPTS_AHEAD]
        if not beyond:
            yield f"no input for a tick over 4 s into the wait was answered during {fault}"
        yield from (f"accepted over 4 s into the wait: {e}" for e in beyond if e.answers[0].answer == wire.ACCEPTED)
