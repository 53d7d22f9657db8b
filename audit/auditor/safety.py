"""The checks that hold however slow the computer is. Each yields its breaches, with the evidence."""

import bisect
from collections import defaultdict
from itertools import accumulate

from . import wire
from .record import VIEW
from .wire import ACCEPTED, FOUND, MS, SECOND, TOO_OLD


def accepted(entry):
    return any(answer.answer == ACCEPTED for answer in entry.answers)


def applied(record):
    """For each of the audit's bodies, its accepted inputs in the order in which they must be applied."""
    bodies = {welcome.body: [] for _, _, welcome in record.welcomes}
    for (body, number), entry in record.inputs.items():
        if accepted(entry):
            bodies[body].append((entry.tick, number, entry.intent))
    return {body: sorted(entries) for body, entries in bodies.items()}


def count_by(entries, tick):
    return bisect.bisect(entries, (tick + 1,))


def holding(entries):
    """Of the inputs that have been applied, the intent of the one with the highest number holds."""
    return max(entries, key=lambda entry: entry[1])


def found(record):
    return (exact for exact in record.exacts if exact.finding == FOUND)


def every_input_is_answered(record):
    yield from (f"no answer to {key}: {entry}" for key, entry in record.inputs.items() if not entry.answers)
    yield from (f"an answer to what was never sent: {stray}" for stray in record.strays)


def answers_are_stable(record):
    for key, entry in record.inputs.items():
        if len({(a.answer, a.tick) for a in entry.answers if a.answer != TOO_OLD}) > 1:
            yield f"{key} has two answers: {entry}"
        if any(a.answer == TOO_OLD and a.heard < entry.sent + 60 * SECOND for a in entry.answers):
            yield f"{key} was forgotten within 60 s: {entry}"
        if any(a.answer == ACCEPTED and a.tick != entry.tick for a in entry.answers):
            yield f"{key} was accepted for a tick that it was not stamped with: {entry}"


def final_views_show_just_the_accepted_inputs(record):
    """A lost, moved, doubled or refused input leaves its body facing the wrong way."""
    bodies, at_first = applied(record), {}
    held = {body: list(accumulate(entries, lambda *both: holding(both))) for body, entries in bodies.items()}
    for tick in sorted(record.views):
        for body, _, _, _, facing, _ in VIEW.iter_unpack(record.views[tick]):
            if body in bodies:
                count = count_by(bodies[body], tick)
                due = held[body][count - 1][2][1] if count else at_first.setdefault(body, facing)
                if facing != due:
                    yield f"body {body} faces {facing} in tick {tick}, not {due}; inputs {bodies[body][max(count - 2, 0):count + 1]}"


def exact_state_shows_just_the_accepted_inputs(record):
    """The trail changes in just those ticks that apply an input, so it shows even one that had no other effect."""
    bodies, states = applied(record), defaultdict(dict)
    for exact in found(record):
        if exact.body in bodies:
            states[exact.body][exact.tick] = wire.read_state(exact.state)
    for body, by_tick in states.items():
        before = None
        for tick, state in sorted(by_tick.items()):
            so_far = bodies[body][: count_by(bodies[body], tick)]
            if state.last_input != max((number for _, number, _ in so_far), default=0):
                yield f"body {body} has had input {state.last_input} in tick {tick}, after {so_far[-2:]}"
            if so_far and state.intent[:2] != holding(so_far)[2][:2]:
                yield f"body {body} intends {state.intent} in tick {tick}, after {holding(so_far)}"
            if before and (before[0] == len(so_far)) != (before[1] == state.trail):
                yield f"body {body} has had {len(so_far) - before[0]} inputs by tick {tick}, and its trail disagrees"
            before = len(so_far), state.trail


def nothing_outside_the_window_is_accepted(record):
    """An input arrives after it is sent and before it is answered. The margin is for the clocks."""
    margin = (3 if record.timed else 200) * MS
    for key, entry in record.inputs.items():
        if accepted(entry):
            start = record.start(entry.tick)
            if entry.sent > start + 300 * MS + margin:
                yield f"{key} was first sent {(entry.sent - start) / MS} ms into its tick: {entry}"
            # Only the schedule that a tick was stamped by says how far ahead it was.
            restarted = any(entry.tick - 300 < terms.tick <= entry.tick for terms in record.schedules[:-1])
            if start > entry.answers[0].heard + 31 * SECOND // 30 + margin and not restarted:
                yield f"{key} was accepted over 30 ticks ahead: {entry}"


def clients_agree(record):
    for tick, packed in record.views.items():
        if len(record.digests[tick]) > 1:
            yield f"tick {tick} has digests {record.digests[tick]}"
        bodies = [view[0] for view in VIEW.iter_unpack(packed)]
        if len(set(bodies)) != len(bodies):
            yield f"tick {tick} has two views of a body: {[v for v in record.final_views(tick) if bodies.count(v.body) > 1][:4]}"


def queries_agree_with_the_stream_and_each_other(record):
    by_tick, states = defaultdict(list), {}
    for exact in record.exacts:
        by_tick[exact.tick].append(exact)
    for tick, exacts in by_tick.items():
        views = {view[0]: view for view in VIEW.iter_unpack(record.views.get(tick, b""))}
        for exact in exacts:
            if exact.finding in (FOUND, wire.ABSENT) and states.setdefault((tick, exact.body), exact.state) != exact.state:
                yield f"two answers to one question: {exact} and {states[tick, exact.body]}"
            if exact.finding == wire.ABSENT and exact.body in views:
                yield f"absent, but in the stream: {exact}"
            if exact.finding == FOUND:
                view = wire.read_state(exact.state).view
                if view != views.get(exact.body, view) or record.digests.get(tick, {exact.digest}) != {exact.digest}:
                    yield f"{exact} is {view}, but the stream had {views.get(exact.body)} and {record.digests.get(tick)}"


def replay_agrees(record):
    whole, *parts = record.replays
    yield from (f"replay failed: {run}" for run in record.replays if run["exit"] or run["mismatches"])
    if whole["ticks"] < max((entry.tick for entry in record.inputs.values() if accepted(entry)), default=0):
        yield f"the history ends before the last accepted input: {whole}"
    for run in parts:
        if record.digests.get(run["ticks"], {int(run["digest"], 16)}) != {int(run["digest"], 16)}:
            yield f"clients had digest {record.digests[run['ticks']]}, but the replay {run}"
    for exact in found(record):
        if exact.state not in record.checkpoints.get(exact.tick, exact.state):
            yield f"not in the checkpoint that the replay verified: {exact}"


def players_keep_their_bodies(record):
    latest, owners, since, numbers, holders = {}, {}, {}, {}, {}
    for heard, player, welcome in record.welcomes:
        body, before = welcome.body, latest.get(player, welcome.body)
        if numbers.setdefault(player, welcome.player) != welcome.player or holders.setdefault(welcome.player, player) != player:
            yield f"player {player} was given another's number: {welcome}"
        if owners.setdefault(body, player) != player:
            yield f"player {player} was given another's body: {welcome}"
        if body != before and record.leaves.get(before, heard) >= heard:
            yield f"player {player} lost body {before} unasked: {welcome}"
        if since.setdefault(body, welcome.since) != welcome.since or record.lefts.get(body, heard) < heard:
            yield f"body {body} joined twice: {welcome}"
        latest[player] = body
    yield from (f"body {body} left unasked" for body in record.lefts if body not in record.leaves)
    yield from (f"an honest player was closed out: {close}" for close in record.closes if close[2] not in (7, 10))


def bodies_are_conserved(record):
    since = {welcome.body: welcome.since for _, _, welcome in record.welcomes}
    yield from (f"a bad final scene: {scene}" for scene in record.bad_scenes)
    for exact in record.exacts:
        if exact.body in since and exact.finding in (FOUND, wire.ABSENT):
            joined, stays = exact.tick >= since[exact.body], record.leaves.get(exact.body, exact.heard) >= exact.heard
            if joined != (exact.finding == FOUND) and (stays or not joined):
                yield f"body {exact.body} joined in tick {since[exact.body]}, but {exact}"
    last = max(record.views, default=0)
    present = {view.body for tick in range(last - 30, last + 1) for view in record.final_views(tick)} & since.keys()
    staying = since.keys() - record.leaves.keys()
    if present != staying:
        yield f"at the end {staying - present} are missing, and {present - staying} have left but are there"
    if record.others is not None and record.census != record.others + len(staying):
        yield f"the venue counts {record.census} bodies, not {record.others} + {len(staying)}"


def a_full_venue_refuses_only_newcomers(record):
    changes = {("in", w.body): (heard, 1) for heard, _, w in reversed(record.welcomes)}
    changes |= {("out", body): (asked, -1) for body, asked in record.leaves.items()}
    inside = record.others or 0
    for moment, change in sorted(changes.values()):
        inside += change
        if record.capacity and inside > record.capacity:
            yield f"{inside} bodies at {moment}, in a venue for {record.capacity}"
    for heard, player, reason in record.turned_away:
        held = [w.body for at, p, w in record.welcomes if p == player and at < heard < record.leaves.get(w.body, 2**63)]
        if held or reason not in (wire.FULL, wire.OVERLOADED):
            yield f"player {player} with bodies {held} was turned away for reason {reason} at {heard}"
        if reason == wire.FULL and record.capacity and inside < record.capacity:
            yield f"player {player} was told that the venue is full, and it ended with {inside} of {record.capacity}"


def the_venue_goes_on(record):
    yield from record.stuck
    yield from (f"a process ended by itself: {death}" for death in record.deaths)
    for name, polls in record.polls.items():
        said = [(asked, status) for asked, status in polls if status]
        yield from {f"{name} raised an alarm: {status['alarm']}" for _, status in said if status["alarm"]}
        for (before, old), (after, new) in zip(said, said[1:]):
            struck = any(name in f.parts and f.struck < after + SECOND and before < f.undone + SECOND for f in record.faults)
            if new["cpu_s"] < old["cpu_s"] and not struck:
                yield f"{name} started again by itself at {after}"


def nobody_intrudes(record):
    yield from (f"got in by {name}" for name, should, did in record.intrusions if did and not should)
