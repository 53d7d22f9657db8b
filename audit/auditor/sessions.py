"""The checks of the guests: one ticket in two places, bans, and intents that lapse."""

import itertools

from . import safety, wire
from .deadlines import calm, troubled
from .wire import MS, SECOND


def told(session, reason):
    return min((heard for heard, _, said in session.closes if said == reason), default=None)


def twins(record):
    """Those that were welcomed, oldest first, which their input numbers tell."""
    return sorted((s for s in record.sessions["twin"] if s.welcomes), key=lambda s: s.welcomes[0][2].last_input)


def undisturbed(record, since, until):
    return all(calm(record, moment) and not troubled(record, moment) for moment in range(since, until, 100 * MS))


def guests_inputs_get_one_answer_and_act_once(record):
    yield from safety.every_input_is_answered(record.guests)
    yield from safety.answers_are_stable(record.guests)
    yield from safety.final_views_show_just_the_accepted_inputs(record.guests)
    yield from safety.clients_agree(record.guests)
    for tick, digests in record.guests.digests.items():
        if record.digests.get(tick, digests) != digests:
            yield f"guests had digests {digests} in tick {tick}, and players {record.digests[tick]}"


def an_ended_session_does_nothing(record):
    for session in itertools.chain(*record.sessions.values()):
        if ended := told(session, wire.REPLACED) or told(session, wire.BANNED):
            yield from (f"{key} was made after the end: {e}" for key, e in session.inputs.items() if e.sent > ended and safety.accepted(e))
        yield from (f"a guest was closed out: {c}" for c in session.closes if c[2] not in (wire.REPLACED, wire.BANNED, 7, 10))


def one_ticket_plays_in_one_place(record):
    order = twins(record)
    if len(bodies := {welcome.body for session in order for _, _, welcome in session.welcomes}) > 1:
        yield f"one ticket had bodies {bodies}"
    for older, newer in itertools.combinations(order, 2):
        if shared := older.inputs.keys() & newer.inputs.keys():
            yield f"two sessions were given the numbers {sorted(shared)[:3]}"
    for older, newer in zip(order, order[1:]):
        taken = newer.welcomes[0][0]
        if not told(older, wire.REPLACED):
            yield f"the session of {older.welcomes[0]} was never told `Replaced`"
        if older.began > taken:
            yield f"the session of {older.welcomes[0]} began later than that of {newer.welcomes[0]}, and has lower numbers"
        yield from (f"{key} was made after the takeover: {e}" for key, e in older.inputs.items() if e.sent > taken and safety.accepted(e))
    if order and told(order[-1], wire.REPLACED):
        yield f"the newest session was replaced by nobody: {order[-1].welcomes[0]}"


def a_ban_holds(record):
    """Every knock comes at least a second after its ban. No fault of a gate excuses letting one in, in any way."""
    bans = {player: (asked, done) for player, asked, done in record.bans}
    for player, gate, way, sent, _, got_in, _ in record.knocks:
        if got_in:
            yield f"banned player {player} got in at {record.gates[gate]} by {way}, {(sent - bans[player][1]) / MS} ms after the ban"
    for session in record.sessions["banned"]:
        for _, player, _ in session.welcomes[:1]:
            if player in bans and (told(session, wire.BANNED) or 0) < bans[player][0]:
                yield f"player {player} was told `Banned` at {told(session, wire.BANNED)}, for the call at {bans[player][0]}"


def calm_bans(record):
    """Each one that no fault excuses, with how long after it was asked for the player was last served."""
    for player, asked, done in record.bans:
        session = next(s for s in record.sessions["banned"] if player in s.finals)
        if undisturbed(record, asked, done + 2 * SECOND):
            yield player, max(told(session, wire.BANNED) or 2**62, session.finals[player][-2]) - asked


def a_ban_takes_at_most_a_second(record):
    waits = dict(calm_bans(record))
    yield from (f"player {player} was served {wait / MS} ms after the ban" for player, wait in waits.items() if wait > SECOND)


def silences(record):
    """For each: when it began, the intent that had been accepted, and each exact state after it with how far into it that was."""
    for body, number, began, tick in record.silences:
        if safety.accepted(entry := record.guests.inputs[body, number]):
            exacts = (e for e in safety.found(record.guests) if e.body == body and max(tick, entry.tick) <= e.tick <= tick + 90)
            states = [(record.start(e.tick) - began, wire.read_state(e.state)) for e in exacts]
            yield began, entry.intent, [(after, state.intent) for after, state in states if state.last_input == number]


def lapsed(intent):
    return intent[:2] + bytes(2)


def lapses(record):
    return sum({intent, lapsed(intent)} <= {held for _, held in states} for _, intent, states in silences(record))


def a_lapse_only_stops_the_body(record):
    for began, intent, states in silences(record):
        held = [held for _, held in sorted(states)]
        if held != [intent] * held.count(intent) + [lapsed(intent)] * held.count(lapsed(intent)):
            yield f"after the silence at {began}, intent {intent.hex()} became {[one.hex() for one in held]}"


def an_intent_lapses_in_time(record):
    """A lapse is decided after 1.7 s at the soonest, and is put in the oldest open tick, which is some 340 ms older."""
    for began, intent, states in silences(record):
        if undisturbed(record, began - 3 * SECOND, began + 3 * SECOND):
            for after, held in states:
                if (after < 1300 * MS and held != intent) or (after >= 2 * SECOND and held != lapsed(intent)):
                    yield f"{after / MS} ms into the silence at {began}, intent {intent.hex()} was {held.hex()}"
