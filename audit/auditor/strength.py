"""Whether the run was hard enough to mean anything."""

from . import covering, cues, sessions, wire
from .changing import across_a_change
from .safety import accepted, found
from .wire import SECOND


def answered_again(record):
    return [e for e in record.inputs.values() if e.resent and e.answers and e.answers[-1].heard > e.resent]


def counts(record):
    """What the record holds, and the least that it must."""
    players, entries, again = record.players, record.inputs.values(), answered_again(record)
    seconds = (record.ended - record.began) // SECOND
    restarts = [fault for fault in record.faults if fault.do == "power"]
    verdicts = [entry.answers[0].answer for entry in entries if entry.answers]
    across = sum(any(e.answers[0].heard < f.struck and f.undone < e.resent for f in restarts) for e in again)
    ages, refusals = [age for *_, age in covering.sightings(record)], [knock for knock in record.knocks if knock[6]]
    first_ban = record.bans[0][0] if record.bans else None
    after_restart = {gate for player, gate, _, sent, *_ in refusals if player == first_ban and any(f.undone < sent for f in restarts)}
    return {
        "players": (len(record.finals), (200 if record.timed else 20) + 2 * record.switchers),
        "accepted inputs": (sum(map(accepted, entries)), players * (5 * seconds if record.timed else 50)),
        "inputs refused as late": (verdicts.count(wire.LATE), players),
        "inputs refused as early": (verdicts.count(wire.EARLY), players // 4),
        "answers given again by another gate": (sum(len({a.gate for a in e.answers}) > 1 for e in again), players),
        "answers given again after a power cut": (across, players if restarts else 0),
        "inputs answered by both gates of a change": (sum(1 for _ in across_a_change(record)), record.switchers),
        "of those, after a `Move`": (sum(1 for _ in across_a_change(record, moved=True)), sum(f.do == "drain" for f in record.faults)),
        "`Move`s to a named gate": (sum(bool(address) for *_, address in record.moves), 0),
        "attempts by standby and by a hush": (len(record.standbys) + len(record.silencings), 27),
        "inputs answered by both a gate and its partner": (covering.answered_by_both(record), record.switchers),
        "partnered players whose own gate failed": (len(covering.victims(record)), 0 if record.attached else 1),
        "final ticks owed to partnered players while a gate failed": (len(ages), 0),
        "of those, never sent": (ages.count(None), 0),
        "of those, the oldest on arrival, ms": (max(filter(None, ages), default=0) // 1000, 0),
        "sessions of one ticket": (len(sessions.twins(record)), 3),
        "bans": (len(record.bans), 10 if record.timed else 2),
        "fresh tickets refused as banned": (len(refusals), 3 * len(record.gates)),
        "knocks that a failing gate left unanswered": (sum(not knock[5] and not knock[6] for knock in record.knocks), 0),
        "gates that refused the first ban after a power cut": (len(after_restart), 1 if restarts else 0),
        "intents seen to hold and then lapse": (sessions.lapses(record), 1 if record.timed else 0),
        "cues": (len(cues.confirmed(record)), 10),
        "cues taken by players": (len(record.cues), 10 * players),
        "final ticks": (len(record.views), 20 * seconds if record.timed else 300),
        "final scenes": (sum(map(len, record.finals.values())) // 2, players * (15 * seconds if record.timed else 200)),
        "exact states": (sum(1 for _ in found(record)), players * 10),
        "exact states held against a checkpoint": (sum(e.tick in record.checkpoints for e in found(record)), players // 4),
        "replays that end in a tick that clients saw": (sum(run["ticks"] in record.digests for run in record.replays[1:]), 2),
        "leaves": (len(record.lefts), players // 20),
        "joins refused": (len(record.turned_away), 1 if record.capacity else 0),
        # A slow computer may rightly say that it is overloaded before it is full.
        "joins refused as full": (sum(r == wire.FULL for *_, r in record.turned_away), 1 if record.capacity and record.timed else 0),
        "attempts to intrude": (sum(not should for _, should, _ in record.intrusions), 50),
        "faults": (len(record.faults), 1),
    }


def the_load_was_heavy_enough(record):
    yield from (f"only {count} {name}, of {least}" for name, (count, least) in counts(record).items() if count < least)
    yield from (f"an honest attempt failed too: {name}" for name, should, did in record.intrusions if should and not did)
    if not record.clients_ended_well:
        yield "a client broke down, perhaps on a packet that docs/protocol.md does not allow"


def every_fault_struck(record):
    """Its victims fell silent or were started again, or, if cut off, heard of no more ticks. A slow gate sent players on."""
    for fault in record.faults:
        silent, stalled = set(), False
        for name in fault.parts:
            polls = record.polls.get(name, [])
            during = [status for asked, status in polls if fault.struck - SECOND < asked < fault.undone + SECOND]
            used = [status["cpu_s"] for status in during if status]
            if None in during or used != sorted(used):
                silent.add(name)
            ticks = [status["tick"] for asked, status in polls if status and fault.struck + SECOND < asked < fault.undone]
            stalled |= len(ticks) > 1 and ticks[0] is not None and ticks[0] == ticks[-1]
        if not record.began - 2 * SECOND < fault.struck < record.ended:
            yield f"{fault} was outside the show"
        elif fault.do == "stall":
            gate = record.gates.index(fault.parts[0])
            if any(e.gate == gate and fault.struck + SECOND // 10 < e.asked and e.heard < fault.struck + SECOND * 8 // 10 for e in record.exacts):
                yield f"the gate answered during {fault}"
        elif fault.do == "slow":
            if not any(to and record.gates[gate] in fault.parts and fault.struck < at for at, _, gate, to in record.moves):
                yield f"nobody was sent to a named gate after {fault}"
        elif not fault.parts or (silent != set(fault.parts) and not (fault.do == "cut" and stalled)):
            yield f"nothing shows that {fault} struck"
