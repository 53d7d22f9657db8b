"""Ways to doctor a record, each named for what it makes up, with the check that must then find more breaches."""

from . import changing, covering, cues, deadlines, safety, sessions, strength, waiting, wire
from .record import VIEW, Fault
from .wire import MS, SECOND

DOCTORS = []


def caught_by(check):
    return lambda doctor: DOCTORS.append((doctor, check)) or doctor


def middle(items):
    items = list(items)
    return items[len(items) // 2]


def an_input(record, answer=wire.ACCEPTED):
    """One whose tick its body was seen in, and was the last of that tick."""
    last = {(body, entry.tick): number for (body, number), entry in record.inputs.items()}
    for (body, number), entry in reversed(record.inputs.items()):
        if entry.answers and entry.answers[0].answer == answer and number > 10 and last[body, entry.tick] == number:
            if all(any(view.body == body for view in record.final_views(entry.tick + n)) for n in (0, 1)):
                return (body, number), entry
    raise LookupError("no such input")


def answer_with(entry, answer, tick):
    entry.answers[:] = [entry.answers[0]._replace(answer=answer, tick=tick)]


def alter_state(record, at, wanted=lambda exact: True):
    n = middle(n for n, exact in enumerate(record.exacts) if exact.finding == wire.FOUND and wanted(exact))
    state = bytearray(record.exacts[n].state)
    state[at] ^= 64
    record.exacts.append(record.exacts[n]._replace(state=bytes(state)))


def a_calm_tick(record):
    moments = range(-SECOND, 2 * SECOND, 250 * MS)
    return middle(t for t in record.views if all(deadlines.calm(record, record.start(t) + m) for m in moments))


def a_tick_soon_after_a_recovery(record):
    """The first that is past a majority's return, and the 2 s of a fault on its heels. In a full run that is well inside the 10 s."""
    if not (returns := deadlines.finality_back(record)):
        return a_calm_tick(record)
    undone, back = min(returns.items())
    moment = max(back, undone + 2 * SECOND)
    for fault in sorted(record.faults, key=lambda fault: fault.struck):
        if undone < fault.struck < moment + SECOND:
            moment = max(moment, fault.struck + 2 * SECOND)
    return min(tick for tick in record.views if record.start(tick) + 400 * MS > moment)


def make_late(record, tick):
    asked = record.start(tick) + 401 * MS
    record.exacts[:] = [exact for exact in record.exacts if exact.tick < tick or exact.heard >= asked]
    for gate in range(len(record.gates)):
        record.exacts.append(record.exacts[0]._replace(asked=asked, heard=asked, gate=gate, tick=tick, finding=wire.TRY_AGAIN))


def leave_waiting(record, tick):
    start, finals = record.start(tick), max(record.finals.values(), key=len)
    record.finals[7] = [n for pair in deadlines.pairs(finals) if not start < pair[0] < start + 2001 * MS for n in pair]


@caught_by(safety.every_input_is_answered)
def an_input_dropped_in_silence(record):
    an_input(record)[1].answers.clear()


@caught_by(safety.answers_are_stable)
def a_second_answer(record):
    answers = an_input(record)[1].answers
    answers.append(answers[0]._replace(answer=wire.LATE, tick=None))


@caught_by(safety.answers_are_stable)
def an_answer_forgotten_after_59_s(record):
    entry = an_input(record)[1]
    entry.answers.append(entry.answers[0]._replace(heard=entry.sent + 59 * SECOND, answer=wire.TOO_OLD))


@caught_by(safety.answers_are_stable)
def an_input_postponed(record):
    entry = an_input(record)[1]
    answer_with(entry, wire.ACCEPTED, entry.tick + 1)


@caught_by(safety.final_views_show_just_the_accepted_inputs)
def an_acknowledged_input_lost(record):
    entry = an_input(record, wire.LATE)[1]
    answer_with(entry, wire.ACCEPTED, entry.tick)


@caught_by(safety.final_views_show_just_the_accepted_inputs)
def a_refused_input_applied(record):
    answer_with(an_input(record)[1], wire.LATE, None)


@caught_by(safety.final_views_show_just_the_accepted_inputs)
def an_input_applied_a_tick_off(record):
    key, entry = an_input(record)
    record.inputs[key] = entry._replace(tick=entry.tick + 1)


@caught_by(safety.exact_state_shows_just_the_accepted_inputs)
def an_input_applied_twice(record):
    bodies, seen = safety.applied(record), {}
    for n, exact in enumerate(record.exacts):
        if exact.finding == wire.FOUND and exact.body in bodies:
            if seen.setdefault((exact.body, safety.count_by(bodies[exact.body], exact.tick)), exact.tick) != exact.tick:
                return alter_state(record, 32, lambda other: other is exact)


@caught_by(safety.nothing_outside_the_window_is_accepted)
def a_late_input_accepted(record):
    key, entry = an_input(record)
    record.inputs[key] = entry._replace(sent=record.start(entry.tick) + (304 if record.timed else 501) * MS)


@caught_by(safety.clients_agree)
def a_final_view_changed(record):
    view = next(record.final_views(tick := middle(record.views)))
    record.views[tick] += VIEW.pack(*view._replace(x=view.x + 1))


@caught_by(safety.clients_agree)
def a_digest_changed(record):
    record.digests[middle(record.views)].add(1)


@caught_by(safety.queries_agree_with_the_stream_and_each_other)
def an_exact_state_changed(record):
    alter_state(record, 4)


@caught_by(safety.replay_agrees)
def another_history_replayed(record):
    record.digests[next(run["ticks"] for run in record.replays[1:] if run["ticks"] in record.digests)] = {1}


@caught_by(safety.replay_agrees)
def a_state_that_the_replay_never_had(record):
    alter_state(record, 4, lambda exact: exact.tick in record.checkpoints)


@caught_by(safety.players_keep_their_bodies)
def one_body_given_to_two(record):
    heard, player, welcome = record.welcomes[0]
    record.welcomes.append((heard, 7, welcome._replace(player=7)))


@caught_by(safety.players_keep_their_bodies)
def a_new_body_after_reconnecting(record):
    heard, player, welcome = record.welcomes[-1]
    record.welcomes.append((heard, player, welcome._replace(body=2**31)))


@caught_by(safety.bodies_are_conserved)
def a_body_lost(record):
    staying = {welcome.body for _, _, welcome in record.welcomes} - record.leaves.keys()
    record.exacts.append(middle(e for e in safety.found(record) if e.body in staying)._replace(finding=wire.ABSENT))


@caught_by(safety.bodies_are_conserved)
def a_body_that_stays_after_leaving(record):
    record.views[max(record.views)] += VIEW.pack(middle(record.lefts), 0, 0, 0, 0, 0)


@caught_by(safety.a_full_venue_refuses_only_newcomers)
def one_too_many_let_in(record):
    record.capacity = (record.others or 0) + len({w.body for _, _, w in record.welcomes} - record.leaves.keys()) - 1


@caught_by(safety.a_full_venue_refuses_only_newcomers)
def a_player_who_was_in_turned_away(record):
    heard, player, _ = record.welcomes[-1]
    record.turned_away.append((heard + 1, player, wire.FULL))


@caught_by(safety.the_venue_goes_on)
def a_process_that_died(record):
    polls = next(iter(record.polls.values()))
    polls += [(record.ended + n * 60 * SECOND, {"cpu_s": 1e9 / n, "alarm": None}) for n in (1, 2)]


@caught_by(safety.nobody_intrudes)
def an_intruder_let_in(record):
    record.intrusions.append(("doctoring", False, True))


@caught_by(changing.a_standby_gets_nothing)
def a_forged_standby_told_ready(record):
    next(kinds for _, good, kinds in record.standbys if not good).append(wire.READY)


@caught_by(changing.a_standby_gets_nothing)
def a_standby_that_acts(record):
    next(kinds for _, good, kinds in record.standbys if good).append(wire.ANSWERS)


@caught_by(changing.hush_silences_only_its_own_seat)
def another_player_silenced(record):
    next(attempt for attempt in record.silencings if not attempt[1])[2] = 0


@caught_by(changing.hush_silences_only_its_own_seat)
def a_hush_that_does_nothing(record):
    next(attempt for attempt in record.silencings if attempt[1])[2] += 1


@caught_by(changing.a_move_names_another_gate)
def a_move_to_the_same_gate(record):
    record.moves.append((record.ended, 7, 0, record.publics[0]))


@caught_by(safety.answers_are_stable)
def another_answer_from_the_new_gate(record):
    answers = middle(changing.across_a_change(record))[1].answers
    answers.append(answers[-1]._replace(answer=wire.NO_BODY if answers[0].answer == wire.LATE else wire.LATE, tick=None))


@caught_by(safety.final_views_show_just_the_accepted_inputs)
def an_input_applied_again_by_the_new_gate(record):
    """Its facing comes back in a later tick, in which another input holds."""
    (body, _), entry = middle(pair for pair in changing.across_a_change(record) if safety.accepted(pair[1]))
    later = ((tick, view) for tick in range(entry.tick + 1, max(record.views)) for view in record.final_views(tick))
    tick, view = next((tick, view) for tick, view in later if view.body == body and view.facing != entry.intent[1])
    record.views[tick] = record.views[tick].replace(VIEW.pack(*view), VIEW.pack(*view._replace(facing=entry.intent[1])))


@caught_by(deadlines.ticks_are_final_in_time)
def a_tick_late_by_a_millisecond(record):
    make_late(record, a_calm_tick(record))


@caught_by(deadlines.ticks_are_final_in_time)
def a_tick_late_soon_after_a_recovery(record):
    make_late(record, a_tick_soon_after_a_recovery(record))


@caught_by(deadlines.the_schedule_is_kept)
def a_schedule_that_slips(record):
    terms, tick = record.schedules[0], max(record.views)
    record.schedules.insert(0, wire.Terms(terms.version + 1, tick, wire.start_of(terms, tick) + 10 * MS, 0))


@caught_by(deadlines.players_are_served_again_in_time)
def a_player_left_waiting(record):
    leave_waiting(record, a_calm_tick(record))


@caught_by(deadlines.players_are_served_again_in_time)
def a_player_left_waiting_soon_after_a_recovery(record):
    leave_waiting(record, a_tick_soon_after_a_recovery(record))


@caught_by(deadlines.guards_hold)
def answers_slow_by_a_microsecond(record):
    for entry in record.inputs.values():
        heard = entry.sent + max(record.least_trips.get(entry.player, 0), 0) + 50 * MS + 1
        entry.answers[:] = [answer._replace(heard=heard) for answer in entry.answers]


@caught_by(deadlines.guards_hold)
def everything_refused_or_slow(record):
    for entry in record.inputs.values():
        entry.answers[:] = [a._replace(heard=a.heard + 50 * MS, answer=wire.LATE) for a in entry.answers]
    record.traffic = {key: 37_501 for key in record.traffic}


def spoil_a_covered_tick(record, heard):
    """One that came in time to a player whose own gate had failed. `heard` gives the times at which it comes instead."""
    victims = covering.victims(record)
    _, player, tick, _ = middle(s for s in covering.sightings(record) if s[:2] in victims and (s[3] or SECOND) < 500 * MS)
    kept = [pair for pair in deadlines.pairs(record.finals[player]) if pair[1] != tick]
    record.finals[player] = [n for pair in sorted(kept + [(at, tick) for at in heard(record.start(tick))]) for n in pair]


@caught_by(covering.a_failed_gate_costs_no_final_tick)
def a_tick_that_no_partner_sent(record):
    spoil_a_covered_tick(record, lambda _: [])


@caught_by(covering.a_failed_gate_costs_no_final_tick)
def a_partner_late_by_a_millisecond(record):
    spoil_a_covered_tick(record, lambda start: [start + 501 * MS])


@caught_by(covering.a_failed_gate_costs_no_input)
def one_copy_in_500_refused(record):
    for _, _, entry in [judged for judged in covering.in_window(record) if safety.accepted(judged[2])][::500]:
        answer_with(entry, wire.LATE, None)


@caught_by(safety.answers_are_stable)
def another_answer_from_the_partner(record):
    entries = (record.inputs[key] for key, gates in record.sendings.items() if len(gates) > 1)
    answers = middle(entry for entry in entries if safety.accepted(entry)).answers
    answers.append(answers[-1]._replace(answer=wire.LATE, tick=None))


@caught_by(sessions.guests_inputs_get_one_answer_and_act_once)
def a_guests_refused_input_applied(record):
    answer_with(an_input(record.guests)[1], wire.LATE, None)


@caught_by(sessions.an_ended_session_does_nothing)
def a_banned_player_who_acts(record):
    ended = (s for s in record.sessions["banned"] if sessions.told(s, wire.BANNED))
    entry = next(e for s in ended for e in s.inputs.values() if e.sent > sessions.told(s, wire.BANNED))
    answer_with(entry, wire.ACCEPTED, entry.tick)


@caught_by(sessions.one_ticket_plays_in_one_place)
def two_sessions_with_one_number(record):
    *_, older, newer = (session for session in sessions.twins(record) if session.inputs)
    newer.inputs.update([middle(older.inputs.items())])


@caught_by(sessions.one_ticket_plays_in_one_place)
def an_older_session_left_playing(record):
    sessions.twins(record)[0].closes.clear()


@caught_by(sessions.a_ban_holds)
def a_banned_player_who_joins(record):
    record.knocks.append((record.bans[-1][0], 0, "join", record.ended, record.ended, True, False))


@caught_by(sessions.a_ban_holds)
def a_gate_that_forgets_a_ban(record):
    player, gate, way, *_ = next(knock for knock in record.knocks if knock[2] == "spectator" and knock[6])
    record.knocks.append((player, gate, way, record.ended, record.ended, True, False))


@caught_by(sessions.a_ban_holds)
def a_gate_that_missed_a_ban(record):
    player, _, done = record.bans[-1]
    record.knocks.insert(0, (player, 0, "standby", done + SECOND, done + 2 * SECOND, True, False))


@caught_by(sessions.a_ban_takes_at_most_a_second)
def a_ban_late_by_a_millisecond(record):
    player, wait = next(ban for ban in sessions.calm_bans(record) if ban[1] <= SECOND)
    finals = next(s for s in record.sessions["banned"] if player in s.finals).finals[player]
    finals[-2] = next(asked for banned, asked, _ in record.bans if banned == player) + 1001 * MS


def alter_intents(record, change):
    for n, exact in enumerate(record.guests.exacts):
        if exact.state:
            record.guests.exacts[n] = exact._replace(state=exact.state[:24] + change(exact.state[24:28]) + exact.state[28:])


@caught_by(sessions.a_lapse_only_stops_the_body)
def a_lapse_that_turns_the_body(record):
    """It makes up a silence too, as a busy computer may have let none run its course."""
    exact = middle(e for e in safety.found(record.guests) if (e.body, wire.read_state(e.state).last_input) in record.guests.inputs)
    record.silences.append((exact.body, wire.read_state(exact.state).last_input, record.began, exact.tick))
    alter_intents(record, lambda intent: bytes([intent[0], intent[1] ^ 1, 0, 0]))


@caught_by(sessions.an_intent_lapses_in_time)
def an_intent_that_never_lapses(record):
    alter_intents(record, lambda intent: intent[:2] + bytes([60, 1]))


@caught_by(sessions.an_intent_lapses_in_time)
def an_intent_that_lapses_while_its_player_is_heard(record):
    alter_intents(record, sessions.lapsed)


@caught_by(cues.a_cue_is_logged_once)
def a_cue_logged_twice(record):
    heard, player, cue = middle(record.cues)
    record.cues.append((heard, player, cue._replace(number=2**40)))


@caught_by(cues.a_cue_is_logged_once)
def a_refused_cue_sent(record):
    record.guests.verdicts.append((middle(key for key, number in record.guests.verdicts if number), 0))


@caught_by(cues.everyone_gets_every_cue)
def a_cue_skipped(record):
    given, came = cues.confirmed(record), cues.audience(record)
    record.cues.remove(middle(c for c in record.cues if came.get(c[1], 2**63) < given.get(c[2].data, 0)))


@caught_by(cues.cues_come_before_their_tick)
def a_cue_late_by_a_millisecond(record):
    _, player, cue = record.cues[n := middle(cues.calm_cues(record))]
    record.cues[n] = record.start(cue.tick) + MS, player, cue


@caught_by(waiting.the_venue_waits_for_finality)
def sealing_that_never_stops(record):
    record.schedules = record.schedules[-1:]


@caught_by(waiting.the_venue_waits_for_finality)
def an_input_accepted_far_into_the_wait(record):
    entry = max(waiting.answered_during(record, waiting.outages(record)[0]), key=lambda entry: entry.tick)
    answer_with(entry, wire.ACCEPTED, entry.tick)


@caught_by(strength.the_load_was_heavy_enough)
def a_light_load(record):
    record.inputs = dict(list(record.inputs.items())[:100])


@caught_by(strength.every_fault_struck)
def a_fault_that_missed(record):
    record.faults.append(Fault("kill", record.gates[:1], record.ended - SECOND // 2, record.ended, False))
