"""The checks that go by the auditor's clock. Its own delays count against the venue."""

from collections import defaultdict

from . import wire
from .safety import accepted
from .wire import MS, SECOND

FINAL_BY, RECOVERY, RECOVERY_OF_A_MAJORITY = 400 * MS, 2 * SECOND, 10 * SECOND
# What has been final for this long must have reached some player: a frame a tick, and 64 ms for a round (docs/gates.md).
SEEN_BY = FINAL_BY + 100 * MS
# A gate that has heard of a tick asks the nodes for this long before it says `TryAgain`.
GIVES_UP_AFTER = 400 * MS


def pairs(numbers):
    return zip(numbers[::2], numbers[1::2])


def percentile(values, share):
    values = sorted(values)
    return values[int(share * (len(values) - 1))] if values else 0


def recovering(record, due, until, still_down):
    """Whether being late from `due` to `until` is inside P7's allowance. Undoing a fault excuses nothing.

    After a lost majority the 2 s run from its return, and go on, up to 10 s, only while `still_down(fault)`.
    """

    def end(fault):
        if not fault.majority_lost:
            return fault.struck + RECOVERY
        return fault.undone + (RECOVERY_OF_A_MAJORITY if still_down(fault) else RECOVERY)

    return any(fault.struck <= due and until <= end(fault) for fault in record.faults)


def calm(record, moment):
    """Whether no fault excuses a guard: only the onset of one does, or a lost majority and the whole 10 s after it."""
    return record.began < moment < record.ended and not recovering(record, moment + SEEN_BY, moment, lambda _: True)


def unheard_of(record):
    """Questions about a tick of which the gate had not heard.

    Players ask within the rate limit. So a prompt `TryAgain` shows it, unless the gate had answered about that tick or a later one.
    """
    known = defaultdict(list)
    for exact in sorted(record.exacts, key=lambda exact: exact.heard):
        answered = known[exact.gate]
        if exact.finding in (wire.FOUND, wire.ABSENT) and (not answered or exact.tick > answered[-1][1]):
            answered.append((exact.heard, exact.tick))
        elif exact.finding == wire.NOT_FINAL_YET:
            yield exact
        elif exact.finding == wire.TRY_AGAIN and exact.heard < exact.asked + GIVES_UP_AFTER:
            if next((tick for heard, tick in reversed(answered) if heard < exact.asked), 0) < exact.tick:
                yield exact


def proofs_of_lateness(record):
    """Questions asked after a tick's 400 ms, of a sound gate that had not heard of it."""
    for exact in unheard_of(record):
        due, gate = record.start(exact.tick) + FINAL_BY, record.gates[exact.gate]
        unsound = any(gate in f.parts and f.struck < exact.heard and exact.asked < f.undone + RECOVERY for f in record.faults)
        if record.began < due < exact.asked and not unsound:
            yield due, exact


def first_sights(record):
    """For each tick, when any player first knew it to be final."""
    first = {}
    for finals in record.finals.values():
        for heard, tick in pairs(finals):
            if heard < first.get(tick, 2**63):
                first[tick] = heard
    for tick in range(max(first, default=0) - 1, min(first, default=0), -1):
        first[tick] = min(first.get(tick, 2**63), first[tick + 1])
    return {tick: heard for tick, heard in first.items() if record.began < record.start(tick) < record.ended}


def finality_back(record):
    """For each lost majority, by its return: when a tick was next seen final within its 400 ms."""
    in_time = [heard for tick, heard in first_sights(record).items() if heard <= record.start(tick) + FINAL_BY]
    return {f.undone: min((heard for heard in in_time if heard > f.undone), default=2**63) for f in record.faults if f.majority_lost}


def ticks_are_final_in_time(record):
    back = finality_back(record)

    def excused(due, until):
        return recovering(record, due, until, lambda fault: until <= back[fault.undone])

    for due, exact in proofs_of_lateness(record):
        if not excused(due, exact.asked):
            yield f"tick {exact.tick} was not final at {record.gates[exact.gate]} after {(exact.asked - due + FINAL_BY) / MS} ms"
    for tick, heard in sorted(first_sights(record).items()):
        start = record.start(tick)
        if heard > start + SEEN_BY and not excused(start + SEEN_BY, heard):
            yield f"nobody saw tick {tick} final until {(heard - start) / MS} ms, at {heard}"


def the_schedule_is_kept(record):
    for new, old in zip(record.schedules, record.schedules[1:]):
        due = wire.start_of(old, new.tick)
        excused = any(f.majority_lost and f.struck - 2 * SECOND < due < f.undone + 2 * SECOND for f in record.faults)
        if abs(new.starts - due) > 1 and not excused:
            yield f"the schedule went from {old} to {new} with no majority lost"
    for (before, old), (after, new) in zip(record.ahead, record.ahead[1:]):
        restarted = any(f.majority_lost and f.struck < after + 5 * SECOND and before < f.undone for f in record.faults)
        if abs(new - old) > 5 * MS and not restarted:
            yield f"the venue's clock moved by {(new - old) / MS} ms against the auditor's, at {after}"


def droughts(record):
    """Each player's spells of over 150 ms without a fresh final tick, other than between two bodies."""
    comings = defaultdict(list)
    for _, player, welcome in record.welcomes:
        comings[player].append(record.leaves.get(welcome.body, 0))
    starts = {tick: record.start(tick) for tick in record.digests}
    for player, finals in record.finals.items():
        fresh = [heard for heard, tick in pairs(finals) if heard <= starts[tick] + SEEN_BY and heard < record.ended]
        for since, until in zip(fresh, [*fresh[1:], record.ended]):
            if until - since > 150 * MS and since > record.began:
                if not any(since - 3 * SECOND < left < until for left in comings[player]):
                    yield player, since, until


def players_are_served_again_in_time(record):
    for player, since, until in droughts(record):
        # A player who hops to a gate that is already down has the same 2 s from then.
        # One who has been served since a majority came back has recovered from its loss.
        if until - since > RECOVERY and not recovering(record, since + SEEN_BY, until, lambda fault: since < fault.undone):
            yield f"player {player} had no fresh final state for {(until - since) / MS} ms from {since}"


def troubled(record, moment):
    """Whether a player might be at a gate that is under a fault. Guards are not judged then."""
    return any(f.struck < moment < f.undone + RECOVERY and set(f.parts) & set(record.gates) for f in record.faults)


def own_trip(record, player):
    """The player's least `Ping` round trip of the whole run, at any gate, so as to understate that of any one input."""
    return max(record.least_trips.get(player, 0), 0)


def figures(record):
    """Each guard's figure, and its limit. One with no limit is only reported."""
    spans = {span for span in range(record.began // (100 * MS), record.ended // (100 * MS))}
    spans = {span for span in spans if calm(record, span * 100 * MS) and not troubled(record, span * 100 * MS)}
    judged = [entry for entry in record.inputs.values() if entry.sent // (100 * MS) in spans and entry.answers]
    in_window = [entry for entry in judged if -900 * MS < entry.sent - record.start(entry.tick) < 290 * MS]
    # An input that was sent as its player changed gates may first have arrived much later.
    moves = {(player, (heard - back) // (100 * MS)) for heard, player, _ in record.welcomes for back in range(0, 400 * MS, 50 * MS)}
    in_window = [entry for entry in in_window if (entry.player, entry.sent // (100 * MS)) not in moves]
    since = {welcome.body: welcome.since for _, _, welcome in record.welcomes}
    unborn = {(e.player, e.sent) for (body, _), e in record.inputs.items() if e.tick <= since[body]}
    in_window = [entry for entry in in_window if (entry.player, entry.sent) not in unborn]
    starts = {tick: record.start(tick) for tick in range(min(record.digests), max(record.digests) + 300)}

    def age(sights):
        ages = (heard - starts[tick] for one in sights.values() for heard, tick in pairs(one) if heard // (100 * MS) in spans)
        return percentile(ages, 0.99) / MS

    waits = [(entry.answers[0].heard - entry.sent, own_trip(record, entry.player)) for entry in in_window]
    return {
        "in-window inputs refused, %": (100 * sum(not accepted(entry) for entry in in_window) / max(len(in_window), 1), 0.1),
        "acknowledgement p99, beyond the least round trip, ms": (percentile((wait - trip for wait, trip in waits), 0.99) / MS, 50),
        # On one computer there is no link, and any round trip is the gate's own doing.
        "acknowledgement p99, with nothing taken off, ms": (percentile((wait for wait, _ in waits), 0.99) / MS, None if record.attached else 50),
        "age of provisional state p99, ms": (age(record.provisionals), 100),
        "age of final state p99, ms": (age(record.finals), 450),
        "most sent to a player in a second, kbit": (max(n for (_, s), n in record.traffic.items() if s * 10 in spans and s * 10 + 9 in spans) / 125, 300),
    }


def guards_hold(record):
    for name, (figure, limit) in figures(record).items():
        if limit is not None and figure > limit:
            yield f"{name}: {figure:.3f}, over {limit}"


def recoveries(record):
    """For each fault, in ms from its onset or the majority's return: until ticks were seen in time, and by everyone."""
    late = [heard for tick, heard in first_sights(record).items() if heard > record.start(tick) + SEEN_BY]
    late += [exact.asked for _, exact in proofs_of_lateness(record)]
    dry = list(droughts(record))
    for fault in record.faults:
        origin = fault.undone if fault.majority_lost else fault.struck
        ticks = origin
        for moment in sorted(late):
            if origin < moment < max(origin + RECOVERY, ticks + SEEN_BY):
                ticks = moment
        players = max((until for _, since, until in dry if abs(since - fault.struck) < SEEN_BY), default=origin)
        yield fault, (ticks - origin) // MS, max(players - origin, 0) // MS
