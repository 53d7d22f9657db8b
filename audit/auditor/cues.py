"""The checks of cues. The text of each that is given is its own, so that a second copy shows."""

from collections import defaultdict

from .sessions import undisturbed
from .wire import MS


def verdicts(record):
    """For each of the performer's cues, every verdict on it: a number, or 0."""
    said = defaultdict(set)
    for key, number in record.guests.verdicts:
        said[f"performer {key}"].add(number)
    return said


def confirmed(record):
    """The text of each cue that the venue took, and when it was given."""
    given = {data: asked for data, asked, answered in record.operator_cues if answered}
    return given | {data: int(data.split()[1]) for data, numbers in verdicts(record).items() if any(numbers)}


def audience(record):
    """Players who never left, and when they came."""
    leavers = {player for _, player, welcome in record.welcomes if welcome.body in record.leaves}
    return {player: heard for heard, player, _ in reversed(record.welcomes) if player not in leavers}


def a_cue_is_logged_once(record):
    by_number, by_data, said = defaultdict(set), defaultdict(set), verdicts(record)
    for _, _, cue in record.cues:
        by_number[cue.number].add(cue)
        by_data[cue.data].add(cue.number)
    yield from (f"one number, two cues: {cues}" for cues in by_number.values() if len(cues) > 1)
    yield from (f"{data!r} came as numbers {numbers}" for data, numbers in by_data.items() if len(numbers) > 1)
    for data, numbers in said.items():
        if len(numbers | by_data.get(data, set())) > 1:
            yield f"{data!r} had verdicts {numbers}, and came as {by_data.get(data)}"


def everyone_gets_every_cue(record):
    """The record has those that the protocol's rule takes, which takes no number twice."""
    got, given = {(player, cue.data) for _, player, cue in record.cues}, confirmed(record)
    for player, came in audience(record).items():
        if missed := [data for data, asked in given.items() if asked > came and (player, data) not in got]:
            yield f"player {player} never got {missed}"


def calm_cues(record):
    """The copies that no fault excuses, by where they are in the record."""
    given, came = confirmed(record), audience(record)
    calm = {cue for cue in {cue for _, _, cue in record.cues} if cue.data in given and undisturbed(record, given[cue.data], record.start(cue.tick))}
    return [n for n, (_, player, cue) in enumerate(record.cues) if cue in calm and came.get(player, 2**63) < given[cue.data]]


def cues_come_before_their_tick(record):
    for heard, player, cue in (record.cues[n] for n in calm_cues(record)):
        if heard > record.start(cue.tick):
            yield f"player {player} got {cue} {(heard - record.start(cue.tick)) / MS} ms into its tick"
