"""The checks. Each yields its breaches. Each has a doctor, which spoils a record so that the check must fail.

A *safety* check holds however busy the computer is. A *timed* one needs a quiet computer.
The names in brackets are those of promises.md.
"""

from array import array
from collections import Counter, defaultdict, namedtuple

import numpy

from auditor import safety, wire
from auditor.doctor import DOCTORS
from auditor.record import VIEW
from auditor.wire import MS, SECOND

from .tapes import Fault, Sending

Check = namedtuple("Check", "run promises timed doctors needs")
CHECKS = []
SEEN_BY = 500 * MS


def check(promises, doctor, timed=False, needs=None):
    """One that `needs` something applies only to the stories that have seen it."""
    return lambda run: CHECKS.append(Check(run, promises, timed, [doctor], needs)) or run


for run, promises in {
    safety.every_input_is_answered: "P3a",
    safety.answers_are_stable: "P2b P3a",
    safety.final_views_show_just_the_accepted_inputs: "P1 P2a",
    safety.exact_state_shows_just_the_accepted_inputs: "P1 P2a",
    safety.nothing_outside_the_window_is_accepted: "P3a",
    safety.clients_agree: "P5a",
    safety.queries_agree_with_the_stream_and_each_other: "P5a W14",
    safety.replay_agrees: "P8",
    safety.players_keep_their_bodies: "P6a P9",
    safety.bodies_are_conserved: "P6a",
    safety.the_venue_goes_on: "P10a",
}.items():
    CHECKS.append(Check(run, promises, False, [doctor for doctor, its in DOCTORS if its is run], None))


def middle(items):
    items = list(items)
    return items[len(items) // 2]


def at(record, moment):
    return f"{(moment - record.began) / SECOND:.2f} s"


def near(record, moment):
    """The fault that a moment follows, in words."""
    fault = max((f for f in record.faults if f.struck - SEEN_BY < moment < f.undone + 5 * SECOND), key=lambda f: f.struck, default=None)
    return f"{fault.do} {' '.join(fault.parts)[:40]} at {at(record, fault.struck)}" if fault else "no fault"


def who(record, player):
    line = record.players[player]
    return f"player {player % 2**40} ({line['delay']} ms, {'stream' if line['stream'] else 'datagrams'}, {line['budget']} kbit)"


def waived(record, start):
    """For a tick that starts then. Its 500 ms end 100 ms after its 400, so the 400 ms before an onset are 500 here."""
    ends = {"nothing": lambda f: 0, "2 s": lambda f: f.struck + 2 * SECOND, "all": lambda f: f.undone + 10 * SECOND}
    return any(f.struck - SEEN_BY < start < ends[f.waives](f) for f in record.faults)


def back_by(outage):
    return outage["up"] + (5 if outage["up"] - outage["down"] > 10 * SECOND else 2) * SECOND


def is_cut_off(record, player, since, until):
    """Whether the player's own line was down in that time, or they were still allowed to be away."""
    return any(o["player"] == player and o["down"] < until and since < back_by(o) for o in record.outages)


def first_welcomes(record):
    return {player: (heard, welcome) for heard, player, welcome in reversed(record.welcomes) if player in record.players}


def owed(record):
    """Each honest player, with the ticks that start after their welcome, and when."""
    starts = {tick: record.start(tick) for tick in range(min(record.digests), max(record.digests))}
    starts = {tick: start for tick, start in starts.items() if record.began < start < record.ended and not waived(record, start)}
    for player, (heard, welcome) in first_welcomes(record).items():
        yield player, [(tick, start) for tick, start in starts.items() if tick > welcome.since and start > heard and not is_cut_off(record, player, start, start + SEEN_BY)]


def an_owed_tick(record):
    player, ticks = middle(one for one in owed(record) if record.players[one[0]]["budget"] == 300)
    return player, *middle(ticks)


def spans(ticks):
    return f"{min(ticks)}" if len(ticks) == 1 else f"{len(ticks)} of {min(ticks)}..{max(ticks)}"


def by_fault(record, found, words):
    """One breach for each fault. `found` has (player, tick, start, figure)."""
    groups = defaultdict(list)
    for one in found:
        groups[near(record, one[2])].append(one)
    for fault, group in groups.items():
        player, _, start, figure = max(group, key=lambda one: one[3])
        ticks = [tick for p, tick, _, _ in group if p == player]
        welcomed = max(heard for heard, p, _ in record.hellos if p == player and heard < start + SECOND)
        yield (
            f"{fault}: {len(group)} ticks to {len({one[0] for one in group})} players {words}. Worst: {who(record, player)}, "
            f"last welcomed at {at(record, welcomed)}, ticks {spans(ticks)}, at {at(record, start)}" + (f", after {figure / MS:.0f} ms" if figure > 1000 else "")
        )


# Every player is owed every final tick


def a_tick_is_skipped(record):
    player, tick, _ = an_owed_tick(record)
    del record.sent[player][tick]


@check("P4b G1 G3", a_tick_is_skipped, timed=True)
def no_final_tick_is_skipped(record):
    found = []
    for player, ticks in owed(record):
        never = [(tick, start) for tick, start in ticks if tick not in record.sent.get(player, {})]
        found += [(player, tick, start, len(never)) for tick, start in never]
    yield from by_fault(record, [(*one[:3], min(one[3], 1000)) for one in found], "were never sent")


def a_tick_takes_501_ms(record):
    player, tick, start = an_owed_tick(record)
    record.sent[player][tick] = [Sending(start + 501 * MS, 0, False)]


def ages(record):
    for player, ticks in owed(record):
        sent = record.sent.get(player, {})
        yield from ((player, tick, start, sent[tick][0].time - start) for tick, start in ticks if tick in sent)


@check("P4b P7 G1 G3", a_tick_takes_501_ms, timed=True)
def every_final_tick_is_sent_within_500_ms(record):
    """A tick counts as sent when any gate puts it on the socket, even if the line then loses it."""
    yield from by_fault(record, [one for one in ages(record) if one[3] > SEEN_BY], "were late")


def an_ask_is_ignored(record):
    player, tick, start = an_owed_tick(record)
    record.sent[player][tick] = [Sending(start + 350 * MS, 0, True)]
    record.missed.append((start + 600 * MS, player, 0, tick + 1, 1))
    record.hellos.append((start, player, 0))


@check("W13", an_ask_is_ignored, timed=True)
def a_missed_tick_is_sent_again(record):
    """The ask reached a running gate that had the player, while the tick was among its last 50, and the tick never came.

    They come "as your traffic allows", so a player who has asked for less than 300 kbit/s is left out.
    """
    found, owing = {}, {player: dict(ticks) for player, ticks in owed(record) if record.players[player]["budget"] == 300}
    for asked, player, gate, newest, lacks in record.missed:
        down = any(record.gates[gate] in f.parts and not f.do.startswith("half cut") and f.struck - 200 * MS < asked < f.undone + SECOND for f in record.faults)
        moved = any(p == player and g == gate and abs(t - asked) < 3 * SECOND for t, p, g, _ in record.moves)
        for tick in (newest - 1 - n for n in range(lacks.bit_length()) if lacks >> n & 1 and not down and not moved):
            if (start := owing.get(player, {}).get(tick)) and asked < start + 2 * SECOND:
                if not any(sending.time > asked or not sending.lost for sending in record.sent[player].get(tick, [])):
                    found[player, tick] = player, tick, start, 0
    yield from by_fault(record, found.values(), "were asked for with Missed and never came")


def judged_inputs(record):
    for key, entry in record.inputs.items():
        if entry.player in record.players and record.began < entry.sent < record.ended:
            start = record.start(entry.tick)
            if -900 * MS < entry.sent - start < 297 * MS and not waived(record, start):
                yield key, entry, start


def one_in_500_is_refused(record):
    for _, entry, _ in list(judged_inputs(record))[::500]:
        entry.answers[:] = [entry.answers[0]._replace(answer=wire.LATE, tick=None)]


@check("P3b G1", one_in_500_is_refused, timed=True)
def inputs_in_their_window_are_accepted(record):
    """In its window: the line delivered it with 3 ms to spare, whether or not that gate was running."""
    judged = list(judged_inputs(record))
    refused = [start for _, entry, start in judged if not safety.accepted(entry)]
    if len(refused) > len(judged) / 1000:
        yield f"{len(refused)} of {len(judged)} were refused: {dict(Counter(near(record, start) for start in refused))}"


def a_player_waits_2100_ms(record):
    player, _, start = an_owed_tick(record)
    kept = [pair for pair in zip(*[iter(record.provisionals[player])] * 2) if not start < pair[0] < start + 2100 * MS]
    record.losses[player] = []
    record.provisionals[player] = array("q", [number for pair in kept for number in pair])


@check("P7 G2", a_player_waits_2100_ms, timed=True)
def everyone_plays_again_within_2_s(record):
    """Playing is being sent one's own provisional state. Waits in which the line lost a packet on the way down are left out."""
    found = []
    for player in first_welcomes(record):
        heard = record.provisionals[player][::2]
        for since, until in zip(heard, [*heard[1:], record.ended]):
            if until - since > 2 * SECOND and record.began < since < record.ended:
                if not any(f.waives == "all" and f.struck < until and since < f.undone + 10 * SECOND for f in record.faults):
                    if not any(since < moment < until for moment in record.losses.get(player, ())) and not is_cut_off(record, player, since, until):
                        found.append((player, 0, since, until - since))
    yield from (breach.replace(" ticks to ", " waits of ").replace("ticks 0, ", "") for breach in by_fault(record, found, "were over 2 s"))


def a_player_is_starved(record):
    player, _, _ = an_owed_tick(record)
    record.provisionals[player] = record.provisionals[player][:2]


@check("G7 G2 S8", a_player_is_starved)
def nobody_is_sent_only_final_ticks(record):
    """For over 6 s a player is sent final ticks and no provisional state, while half of the others are sent it at 20 Hz or more."""
    heard, found = {player: numpy.array(record.provisionals[player][::2]) for player in first_welcomes(record)}, []
    for player, (welcomed, _) in first_welcomes(record).items():
        moments = [welcomed, *heard[player][heard[player] < record.ended], record.ended]
        for since, until in zip(moments, moments[1:]):
            if until - since > 6 * SECOND:
                others = numpy.median([((since < times) & (times < until)).sum() for times in heard.values()])
                finals = sum(since < sendings[0].time < until for sendings in record.sent.get(player, {}).values())
                if min(others, finals) > 20 * (until - since) / SECOND:
                    found.append((until - since, player, since))
    if found:
        wait, player, since = max(found)
        times, sizes = numpy.array(record.bytes[player]).reshape(-1, 2).T
        yield (
            f"{len(found)} players, with budgets of {sorted({record.players[p]['budget'] for _, p, _ in found})}. Worst: {who(record, player)}, for {wait / SECOND:.1f} s "
            f"from {at(record, since)} ({near(record, since)}), in which they were sent {sizes[(since < times) & (times < since + wait)].sum() * 8000 // wait} kbit/s"
        )


def a_fault_stops_the_show(record):
    record.faults.append(Fault("kill", ["sim-0"], record.began, record.began + 7 * SECOND, "2 s"))
    for player, ticks in record.sent.items():
        record.sent[player] = {t: s for t, s in ticks.items() if not record.began + SECOND < s[0].time < record.began + 7 * SECOND}


@check("P7 C1 O2", a_fault_stops_the_show)
def the_show_goes_on_while_a_majority_runs(record):
    """From 2 s after the onset of a long fault until it is undone, which is over 4 s, somebody is sent some final tick."""
    moments = sorted(sendings[0].time for ticks in record.sent.values() for sendings in ticks.values())
    for f in record.faults:
        others = [o for o in record.faults if o is not f and (o.waives == "all" or o.struck > f.struck) and o.struck < f.undone and f.struck < o.undone]
        if f.waives != "all" and f.undone - f.struck > 6 * SECOND and not others:
            if not any(f.struck + 2 * SECOND < moment < f.undone - 100 * MS for moment in moments):
                since, until = max(m for m in moments if m < f.struck + 2 * SECOND), min((m for m in moments if m > f.undone - 100 * MS), default=record.ended)
                yield f"{f.do} {' '.join(f.parts)}: nobody was sent a final tick for {(until - since) / SECOND:.1f} s, until it was undone"


def the_schedule_slips(record):
    newest, tick = record.schedules[0], max(record.digests) + 300
    record.schedules.insert(0, newest._replace(version=newest.version + 1, tick=tick, starts=wire.start_of(newest, tick) + SECOND))


@check("P4c", the_schedule_slips)
def the_schedule_restarts_only_after_a_lost_majority(record):
    """It restarts when the control group is 2 s behind, so only a computer that stands still for 2 s could excuse it."""
    for new, old in zip(record.schedules, record.schedules[1:]):
        due = wire.start_of(old, new.tick)
        excused = any(f.waives == "all" and f.do != "no director" and f.struck - 2 * SECOND < due < f.undone + 10 * SECOND for f in record.faults)
        if abs(new.starts - due) > 1 and not excused:
            yield f"{near(record, due)}: tick {new.tick} was put off by {(new.starts - due) / SECOND:.1f} s"


def a_second_holds_301_kbit(record):
    player, _, start = an_owed_tick(record)
    record.bytes[player].extend((record.ended + 60 * SECOND, 301_000 // 8))


@check("G6", a_second_holds_301_kbit, timed=True)
def traffic_keeps_to_the_budget(record):
    """From all gates, in a second that slides, with 72 bytes a packet. A second in which the audit stalled is left out."""
    for player, line in record.players.items():
        if player in record.bytes:
            times, sizes = numpy.array(record.bytes[player]).reshape(-1, 2).T
            sums = numpy.concatenate([[0], sizes.cumsum()])
            kbit = (sums[numpy.searchsorted(times, times + SECOND)] - sums[:-1]) * 8 / 1000
            kbit[times < record.began] = 0
            for since, until in record.stalls:
                kbit[(times > since) & (times < until + 50 * MS)] = 0
            if kbit.max() > line["budget"]:
                moment = times[kbit.argmax()]
                yield f"{near(record, moment)}: {who(record, player)} was sent {kbit.max():.0f} kbit in the second from {at(record, moment)}"


# What players are shown is what the replay computes


def a_view_is_2_cm_out(record):
    tick = middle(record.views)
    view = next(record.final_views(tick))
    record.views[tick] = VIEW.pack(*view._replace(x=view.x + 3)) + record.views[tick][VIEW.size :]


@check("P5a P6a P8", a_view_is_2_cm_out)
def every_final_view_is_the_replays(record):
    fields = numpy.dtype([("body", "<u4"), ("x", "<i4"), ("y", "<i4"), ("z", "<u2"), ("facing", "u1"), ("pose", "u1")])
    for tick, packed in record.views.items():
        if tick not in record.truth:
            yield from [f"tick {tick} was sent as final, and the replay has no body in it"] if packed else []
            continue
        views, (bodies, places) = numpy.frombuffer(packed, fields), record.truth[tick]
        where = numpy.searchsorted(bodies, views["body"]).clip(max=len(bodies) - 1)
        out = abs(numpy.stack([views["x"] / 128, views["y"] / 128, views["z"] / 50], 1) - places[where]) > [0.0046, 0.0046, 0.0107]
        for n in numpy.flatnonzero(out.any(1) | (bodies[where] != views["body"]))[:1]:
            yield f"tick {tick}: {views[n]} was sent, and the replay has body {bodies[where[n]]} at {places[where[n]]}"


def a_neighbour_is_left_out(record):
    _, tick, _ = an_owed_tick(record)
    record.scenes[tick][0][2].pop(5)


@check("W12 P5a P10a", a_neighbour_is_left_out)
def a_final_scene_holds_the_30_nearest(record):
    """With 3 cm for rounding. No fault waives this: it may cost time, never a right answer (P10)."""
    found = []
    for tick, scenes in sorted(record.scenes.items()):
        if tick in record.truth and record.began < (start := record.start(tick)):
            bodies, places = record.truth[tick]
            for player, gate, listed in scenes:
                where = numpy.searchsorted(bodies, listed).clip(max=len(bodies) - 1)
                away = numpy.hypot(places[:, 0] - places[where[0], 0], places[:, 1] - places[where[0], 1])
                reach, away[where] = away[where].max() if len(listed) > 30 else numpy.inf, numpy.inf
                if away.min() < reach - 0.03:
                    found.append((near(record, start), away.min(), tick, gate, player, listed, bodies[away.argmin()]))
    for fault in dict.fromkeys(one[0] for one in found):
        group = [one for one in found if one[0] == fault]
        _, metres, tick, gate, _, listed, body = min(group, key=lambda one: one[1])
        yield (
            f"{fault}: {len(group)} final scenes to {len({one[4] for one in group})} players lack a neighbour. Worst: {record.gates[gate]} sent "
            f"body {listed[0]} a scene of {len(listed)} for tick {tick} without body {body}, which is {metres:.2f} m from it"
        )


def a_second_copy_differs(record):
    _, tick, _ = an_owed_tick(record)
    player, gate, listed = record.scenes[tick][0]
    record.scenes[tick].append((player, gate, listed[:-1]))


@check("P5a W20", a_second_copy_differs)
def a_final_tick_that_comes_twice_is_the_same(record):
    found = defaultdict(list)
    for tick, scenes in sorted(record.scenes.items()):
        first = {}
        for player, gate, listed in scenes:
            if set(listed) != (was := first.setdefault((player, listed[0]), (gate, set(listed))))[1]:
                words = f"tick {tick} came to body {listed[0]} from {record.gates[was[0]]} with {sorted(was[1] - set(listed))}, then from {record.gates[gate]} with {sorted(set(listed) - was[1])} in their place"
                found[near(record, record.start(tick))].append(words)
    yield from (f"{fault}: {len(group)} times. First: {group[0]}" for fault, group in found.items())


def a_byte_of_the_whole_crowd_differs(record):
    pieces = record.pieces[middle(record.pieces)]
    piece = next(iter(pieces))
    pieces[piece[:2] + bytes([piece[2] ^ 1]) + piece[3:]] = {(0, 0)}


@check("P5a W15", a_byte_of_the_whole_crowd_differs)
def the_whole_crowd_is_the_same_for_everyone(record):
    """Pieces of one tick and level have one checksum. Keys have the same bytes, and so have deltas that forget.

    Other deltas may not: a gate sends those that suit what the player has.
    """
    for tick, pieces in record.pieces.items():
        checksums, codes = defaultdict(set), defaultdict(list)
        for piece, whose in pieces.items():
            checksums[piece[1]].add(piece[2:6])
            codes[piece[:2]].append(sorted({record.gates[gate] for _, gate in whose}))
        if any(len(sums) > 1 for sums in checksums.values()):
            yield f"{near(record, record.start(tick))}: tick {tick} has two checksums at one level: {dict(codes)}"
        elif any(len(gates) > 1 for code, gates in codes.items() if code[0] in (0, 129)):
            yield f"{near(record, record.start(tick))}: tick {tick} has one piece in different bytes: {dict(codes)}"


def notes_differ(record):
    record.crowd_notes |= {(middle(record.pieces), 40, notes) for notes in (b"one", b"other")}


@check("P5a W15", notes_differ)
def notes_are_the_same_for_everyone(record):
    """Notes of one tick and level have the same bytes."""
    for (tick, level), count in Counter(notes[:2] for notes in record.crowd_notes).items():
        if count > 1:
            yield f"{near(record, record.start(tick))}: tick {tick} has {count} different notes at level {level}"


def a_body_is_missing_from_a_showing(record):
    _, _, bodies, places = middle(showing for showing in record.showings if showing[2])
    del bodies[-1], places[-3:]


@check("P5a P5b W15", a_body_is_missing_from_a_showing)
def the_whole_crowd_is_the_replays(record):
    """As the project's client decodes it: just the bodies of that slice, each within its cell. The client smooths by up to an eighth of one more."""
    told = set()
    for player, tick, listed, drawn in record.showings:
        if tick in record.truth and tick not in told:
            bodies, places = record.truth[tick]
            due = bodies % 30 == tick % 30
            half = max((piece[1] for piece in record.pieces.get(tick, ())), default=40) / 128 * 1.25 + 0.01
            if bodies[due].tolist() != listed:
                told.add(tick)
                yield f"{near(record, record.start(tick))}: in tick {tick} {who(record, player)} was shown {listed}, not {bodies[due].tolist()}"
            elif listed and (out := abs(numpy.reshape(drawn, (-1, 3))[:, :2] - places[due, :2]).max()) > half:
                told.add(tick)
                yield f"in tick {tick} {who(record, player)} was shown a body {out:.2f} m out, and not within {half:.2f}"


def a_recent_tick_is_forgotten(record):
    exact = middle(record.exacts)
    record.exacts.append(exact._replace(finding=wire.NO_LONGER_KEPT, heard=record.start(exact.tick) + 4 * SECOND))


@check("P5b W14", a_recent_tick_is_forgotten)
def the_last_120_ticks_are_kept(record):
    """No tick is final before its window has closed, so none that began under 4.2 s ago can be older than the last 120."""
    found = defaultdict(list)
    for exact in record.exacts:
        start = record.start(exact.tick)
        if exact.finding == wire.NO_LONGER_KEPT and exact.heard < start + 4200 * MS:
            found[near(record, exact.heard)].append((exact.heard - start, exact))
    for fault, group in found.items():
        age, exact = min(group)
        yield f"{fault}: {len(group)} questions got NoLongerKept. Worst: {record.gates[exact.gate]}, at {at(record, exact.heard)}, of tick {exact.tick}, {age // MS} ms old"


# What single stories ask. `record.seen` has what their probes were told.


def seen(name, **changes):
    return lambda record: record.seen[name].append(record.seen[name][0] | changes)


@check("P9 S6", seen("doors", how="a doctored fan", reply="Welcome"), needs="doors")
def no_newcomer_gets_in_when_joins_are_refused(record):
    for knock in record.seen["doors"]:
        if knock["reply"] == "Welcome":
            yield f"{knock['when']}: {knock['how']}, who had never been in, was welcomed and sent {knock['frames']} frames"


@check("P9 S6 W2", seen("returns", how="a doctored fan", reply="TurnedAway 3"), needs="returns")
def those_who_are_in_can_come_back(record):
    yield from (f"{knock['when']}: {knock['how']} got {knock['reply']}" for knock in record.seen["returns"] if knock["reply"] != "Welcome")


@check("W16 C3", seen("seats", served=[99] * 5), needs="seats")
def one_ticket_holds_few_seats(record):
    """A spectator has one seat at a gate. A player has six in all."""
    for hoard in record.seen["seats"]:
        if max(hoard["served"]) > 1 if hoard["role"] == "spectator" else sum(hoard["served"]) > 6:
            yield f"one {hoard['role']}'s ticket, {hoard['after_s']} s after its last hello, is sent frames on {hoard['served']} seats of the five gates: {hoard['kbit']} kbit/s"


@check("W6 W8", seen("covers", own_under_cover=1), needs="covers")
def cover_makes_the_old_gate_a_partner_and_earns_no_more_hellos(record):
    for cover in record.seen["covers"]:
        if not cover["own_after_another_attempt"]:
            yield "a Cover with another attempt stopped provisional state"
        if cover["own_under_cover"]:
            yield f"a gate that covers sent {cover['own_under_cover']} provisional scenes of the player's body"
        if not cover["is_taken_back"]:
            yield "a resume did not make a gate that covers the player's own again"
        if wire.FLOOD not in cover["closed_as"]:
            yield "by turns with Cover, a ticket was shown 150 times within 6 s, and its seat was not closed as a flood"


@check("W8", seen("covers", lacked=[1]), timed=True, needs="covers")
def a_gate_that_covers_sends_the_ticks_that_the_new_one_fails_to(record):
    for cover in record.seen["covers"]:
        if cover["finals_under_cover"] > 30:
            yield f"it sent {cover['finals_under_cover']} final ticks in 2 s while the new gate was sound"
        if cover["lacked"]:
            yield f"while the new gate stalled, it did not send {spans(cover['lacked'])}"


@check("S1", seen("bans", after_ms=1001), needs="bans")
def a_ban_holds_within_a_second(record):
    """Read a little late on a busy computer, a frame could be blamed wrongly. New tries, made after the second, cannot."""
    yield from (f"{ban['when']}: {ban['how']} was served {ban['after_ms']} ms after its ban" for ban in record.seen["bans"] if ban["after_ms"] > 1000)


@check("W13", seen("asks", never=[1]), needs="asks")
def a_gate_gives_any_of_its_last_ticks(record):
    for ask in record.seen["asks"]:
        if ask["never"]:
            yield f"{ask['when']}: a player with no partner lacked {ask['lacked']} ticks and asked in time. Never sent: {spans(ask['never'])}"


@check("P2b P3a W3", seen("resends", age_s=59, answer=[wire.TOO_OLD, None], first=[wire.LATE, None]), needs="resends")
def a_resend_gets_its_answer_and_then_too_old(record):
    found = defaultdict(list)
    for resend in record.seen["resends"]:
        answer, age = resend["answer"], resend["age_s"]
        if answer is None:
            wrong = "no answer" if resend["calm"] else None
        elif answer[0] == wire.TOO_OLD:
            wrong = "too old to tell" if age < 60 else None
        else:
            wrong = f"answer {answer[0]}" if answer != resend["first"] else "its answer still, and not too old to tell" if age > 110 else None
        if wrong:
            found[resend["who"], resend["first"][0], wrong].append(age)
    names = "Accepted Late Early Absent TooOldToTell".split()
    for (whose, first, wrong), when in found.items():
        wrong = names[int(wrong[7])] if wrong.startswith("answer") else wrong
        yield f"{whose}: inputs that were {names[first]} got {wrong}, {len(when)} times, from {min(when):.0f} to {max(when):.0f} s later"


@check("W2 W3", seen("endings", ended="Left", reply="Welcome", age_s=119), needs="endings")
def an_ended_session_gets_the_same_reply_for_two_minutes(record):
    wrong = {}
    for hello in record.seen["endings"]:
        if hello["reply"] not in (hello["ended"], "nothing") and hello["age_s"] < 120:
            wrong.setdefault((hello["who"], hello["ended"], hello["reply"]), hello["age_s"])
    yield from (f"{whose} was told {ended}, and {age:.0f} s later {reply}" for (whose, ended, reply), age in wrong.items())


def a_cue_is_late(record):
    _, player, cue = middle(one for one in record.cues if one[1] in record.players)
    record.cues = [one for one in record.cues if one[1] != player or one[2].number > cue.number]


@check("S8", a_cue_is_late, timed=True, needs="cues")
def every_cue_is_sent_before_its_tick(record):
    """It counts as sent even if the line then loses it. Each was given two seconds ahead."""
    sent = {(player, cue.number): heard for heard, player, cue in reversed(record.cues)}
    starts = {cue.number: record.start(cue.tick) for _, _, cue in record.cues}
    found = []
    for player in first_welcomes(record):
        for number, start in starts.items():
            if start < record.ended and not waived(record, start) and (late := sent.get((player, number), record.ended + 3 * SECOND) - start) > 0:
                found.append((player, number, start, late))
    yield from (breach.replace("ticks", "cues") for breach in by_fault(record, found, "came after their tick, or never"))


def a_return_is_a_microsecond_late(record):
    record.outages.append(record.outages[0] | {"back": back_by(record.outages[0]) + 1})


@check("W18", a_return_is_a_microsecond_late, timed=True, needs="outages")
def a_player_is_back_soon_after_their_line(record):
    """Within 2 s, or 5 s after an outage of over 10 s. Back is when the client has a scene of a tick that began after the line came up."""
    for o in record.outages:
        if not o["back"] or o["back"] > back_by(o):
            took = f"after {(o['back'] - o['up']) / SECOND:.2f} s" if o["back"] else "never"
            yield f"{who(record, o['player'])}, whose line was down for {(o['up'] - o['down']) / SECOND:.0f} s from {at(record, o['down'])}, was back {took}"


def a_stop_is_lost(record):
    record.outages.append(record.outages[0] | {"obeyed": None})


@check("W18 W5", a_stop_is_lost, timed=True, needs="outages")
def a_stop_outlasts_an_outage(record):
    """It was made while the line was down, and no input was made after it. A busy computer can make it late each time that it is made again."""
    yield from (f"{who(record, o['player'])} stopped at {at(record, o['stopped'])}, and no final tick showed it" for o in record.outages if not o["obeyed"])


@check("P6b", seen("walkers", pace=0), needs="walkers")
def an_intent_holds_while_its_player_is_heard(record):
    """A walker sends one input, and then only pings, at a gate that no fault strikes. One whose pongs were ever 1.2 s apart is left out."""
    yield from (f"the walker at {w['gate']} was stopped, though never unheard for over {w['gap_ms']} ms" for w in record.seen["walkers"] if not w["pace"])


@check("P2b W5", seen("keepers", after="doctored"), needs="keepers")
def old_bodies_are_as_they_were_left(record):
    """Its number, its intent, its last input and its trail: resends with other contents had no effect, and the body was kept."""
    yield from (f"{k['who']}: {k['before']} became {k['after']}" for k in record.seen["keepers"] if k["before"] != k["after"])


@check("P10c C10", seen("statuses", said=[]), needs="statuses")
def status_says_what_is_wrong(record):
    for status in record.seen["statuses"]:
        if not any(status["must_say"] in line for line in status["said"]):
            yield f"{status['when']}: `status` exits {status['exit']} and says {status['said']}"
