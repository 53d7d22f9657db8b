"""The checks of the queue, the feed and a show's own rules. They read what fans and a reader of the feed were told."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise, permutations
from typing import Any

from .checks import ACCEPTED, check

Notes = dict[str, Any]
# docs/queue.md passes over whoever is 6 s overdue, or hangs up. The last second is for the way to the log.
OVERDUE_S = 5


def admitted(record: Notes) -> list[Notes]:
    return [fan for fan in record.get("fans", []) if fan["welcomes"]]


def show_a_fan_out(record: Notes) -> None:
    record["fans"][0]["ended"] = "ShownOut"


@check(show_a_fan_out)
def fans_are_served(record: Notes) -> Iterator[str]:
    """One who queues is never turned away or shown out, and has one body. A word has one answer, for the tick of its stamp."""
    for fan in record.get("fans", []):
        if fan["ended"] not in (None, "Left"):
            yield f"player {fan['player']} was told {fan['ended']}"
        if len(bodies := {welcome["body"] for welcome in fan["welcomes"]}) > 1:
            yield f"one session of player {fan['player']} had the bodies {bodies}"
        for word in fan["words"]:
            if len(word["answers"]) > 1 or any(it == ACCEPTED and tick != word["tick"] for it, tick in word["answers"]):
                yield f"player {fan['player']}: {word}"


def jump_the_queue(record: Notes) -> None:
    _, behind = next(in_order(record))
    behind["welcomes"][0]["since"] = 0


def in_order(record: Notes) -> Iterator[tuple[Notes, Notes]]:
    """Pairs of which the second may not get in before the first. All had places when the doors opened."""
    if "doors_opened" not in record:
        return
    for ahead, behind in permutations(admitted(record), 2):
        replies = pairwise([*ahead["places"], ahead["welcomes"][0]])
        is_present = all(b["at"] < record["doors_opened"] or b["at"] < a["at"] + a["again_s"] + OVERDUE_S for a, b in replies)
        is_present &= ahead.get("hung_up", 0) < record["doors_opened"]
        is_earlier = ahead["priority"] == behind["priority"] and ahead["places"][0]["at"] + 1 < behind["came"]
        if is_present and (is_earlier or ahead["priority"] > behind["priority"]):
            yield ahead, behind


@check(jump_the_queue)
def the_queue_keeps_its_order(record: Notes) -> Iterator[str]:
    for ahead, behind in in_order(record):
        if (ticks := ahead["welcomes"][0]["since"] - behind["welcomes"][0]["since"]) > 0:
            yield f"player {behind['player']} got in {ticks} ticks before {ahead['player']}, who was ahead and present"


def count_twice(record: Notes) -> None:
    [board for fan in record["fans"] for board in fan["boards"]][-1]["votes"][0] += 1


@check(count_twice)
def a_vote_counts_once(record: Notes) -> Iterator[str]:
    """Every board that anyone was sent counts just the first accepted word of each body, up to its tick."""
    accepted = ([it for it in fan["words"] if [ACCEPTED, it["tick"]] in it["answers"]] for fan in admitted(record))
    firsts = [min(words, key=lambda it: (it["tick"], it["number"])) for words in accepted if words]
    boards = {(board["tick"], *board["votes"]) for fan in admitted(record) for board in fan["boards"]}
    for tick, *votes in sorted(boards):
        counts = Counter(word["word"] for word in firsts if word["tick"] <= tick)
        if votes != (due := [counts[choice] for choice in (1, 2, 3)]):
            yield f"the board of tick {tick} has the votes {votes}, and the answers make {due}"


def drop_a_leave(record: Notes) -> None:
    player = next(fan["player"] for fan in record["fans"] if fan["ended"] == "Left")
    events = record["feeds"]["live"]
    events.remove(next(event for event in events if event["kind"] == "left" and event["player"] == player))


@check(drop_a_leave)
def the_feed_has_what_players_saw(record: Notes) -> Iterator[str]:
    """Each join, at its tick, and each leave, once. No others of these players, and none twice of anybody."""
    if "feeds" not in record:
        return
    events = [event for event in record["feeds"]["live"] if event["kind"] in ("joined", "left")]
    for (kind, body), times in Counter((event["kind"], event["body"]) for event in events).items():
        if times > 1:
            yield f"body {body} has {kind} {times} times"
    for fan in admitted(record):
        body, since = fan["welcomes"][0]["body"], fan["welcomes"][0]["since"]
        told = [event for event in events if event["player"] == fan["player"]]
        seen = [("joined", body)] + [("left", body)] * (fan["ended"] == "Left")
        if [(event["kind"], event["body"]) for event in told] != seen or told[0]["tick"] != since:
            yield f"player {fan['player']} saw {seen} from tick {since}, and the feed has {told}"


@check(drop_a_leave)
def the_feed_has_one_order(record: Notes) -> Iterator[str]:
    """A reader who followed it through the faults has what a later reader has, and what `replay --events` prints."""
    for name, events in record.get("feeds", {}).items():
        if any(a["cursor"] >= b["cursor"] for a, b in pairwise(events)):
            yield f"the cursors of the {name} feed do not rise"
        live = record["feeds"]["live"]
        if events[: len(live)] != live:
            first = next((pair for pair in zip(live, events, strict=False) if pair[0] != pair[1]), "its end")
            yield f"the live feed differs from the {name} one, at {first}"
