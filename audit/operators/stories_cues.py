"""Performers' cues from one session to the next, and the order of the operator's."""

import asyncio
import struct
from collections import Counter

from auditor import wire
from auditor.links import WebSocket

from .cluster import until
from .guest import Guest
from .stage import Stage, set_list, story


class Performer(Guest):
    """Counts its cues from 1, and keeps repeating them all, so that any second verdict shows."""

    def __init__(self, stage: Stage, tag: str) -> None:
        self.tag = tag
        self.verdicts: dict[int, set[bytes]] = {}
        super().__init__(stage, 100_500, stage.ticket_keys["first"], 0)
        self.role = "performer"
        self.use(stage.ticket_keys["first"])
        stage.guests.append(self)

    async def give(self, key: int) -> None:
        self.verdicts[key] = set()
        await until(f"cue {key} of {self.tag} gets a verdict", lambda: self.verdicts[key])

    def hang_up(self) -> None:
        self.task.cancel()
        self.stage.guests.remove(self)

    async def turn(self, link: WebSocket, turn: int) -> None:
        await super().turn(link, turn)
        if self.verdicts and turn % 2 == 0:
            unjudged = [key for key, verdicts in self.verdicts.items() if not verdicts]
            key = self.random.choice(unjudged or list(self.verdicts)[-16:])
            await link.send(wire.give_cue(self.body, key, "jump", f"{self.tag} {key}"))

    def hear(self, kind: int, contents: bytes) -> None:
        super().hear(kind, contents)
        if kind == wire.CUE_VERDICT:
            self.verdicts[struct.unpack_from("<Q", contents)[0]].add(contents[8:])


async def judge_cues(s: Stage, performers: list[Performer]) -> None:
    verdicts = {f"{it.tag} {key}": found for it in performers for key, found in it.verdicts.items()}
    s.expect("one_verdict", "cues without just one verdict", [cue for cue, it in verdicts.items() if len(it) != 1], [])
    given = {cue: 1 for cue, found in verdicts.items() if any(it[:8] != bytes(8) for it in found)}
    s.control("every session had a cue accepted", len({cue.split()[0] for cue in given}), len(performers))

    def told() -> dict[str, int]:
        first_ticks = {(cue["number"], cue["data"]) for cue in s.guests[1].notes["cues"] if cue["by"]}
        return dict(Counter(data for _, data in first_ticks))

    await until(None, lambda: told() == given, 10)
    s.expect("one_verdict", "a fan is told each accepted cue once, and no other", told(), given)


@story(50)
async def performers_sessions(s: Stage) -> None:
    """One performer's sessions each count their cues from 1. Each has a cue logged, and unanswered, as a fault strikes."""
    c = await s.open()
    performers = [Performer(s, "high")]
    for key in range(1 << 50, (1 << 50) + 16):
        await performers[0].give(key)
    await asyncio.sleep(4)
    for fault in ("gates", "power", "upgrade"):
        performers[-1].hang_up()
        performers.append(performer := Performer(s, fault))
        await performer.give(1)
        keepers = c.named(("shard", "archive"))
        c.pause(keepers)
        performer.verdicts[2] = set()

        async def is_logged() -> bool:
            return f"{performers[-1].tag} 2" in str((await s.api("GET", "/cues", quiet=True)).body)

        s.control("the cue is in the log", await until(None, is_logged, 10))
        s.expect("unconfirmed_is_told", "verdicts with no keeper's disk", len(performer.verdicts[2]), 0)
        if fault == "gates":
            c.kill(c.named("gate"))
            c.wake(keepers)
            await c.up()
        else:
            s.blackout()
            if fault == "upgrade":
                await s.upgrade("--anew")
            await s.come_back()
        await performer.give(3)
        await asyncio.sleep(3)
    await judge_cues(s, performers)
    await s.history("at the end")


@story(45)
async def calls_in_order(s: Stage) -> None:
    """Commands to the set list and cues on its topic follow each other at once. Whichever was confirmed last holds."""
    c = await s.open(bots=False)
    fan, shared = s.guests[1], 0
    for turn in range(14):
        tag = f"list {turn}"
        run, skip = ("PUT", "/set-list", set_list(tag, 3, 900)), ("POST", "/set-list/skip")
        pause, resume = ("POST", "/set-list/pause"), ("POST", "/set-list/resume")
        cue = ("POST", "/cues", {"topic": "song", "data": f"cue {turn}"})
        orders: list[list[tuple[object, ...]]]
        orders = [[run, cue], [run, skip, cue], [cue, run], [run, cue, skip], [run, pause, resume, cue]]
        calls = orders[turn % len(orders)]
        ticks = [(await s.insist(*call)).body["tick"] for call in calls]
        shared += ticks[-1] == ticks[-2]
        then = ticks[-1] + 70
        while await c.final_tick() < then:
            await c.advances()
        begun = [it for it in fan.notes["cues"] if it["topic"] == "song" and it["tick"] <= then]
        holds = max(begun, key=lambda it: (it["tick"], it["number"]))["data"]
        last = f"cue {turn}" if calls[-1] is cue else f"{tag} {int(calls[-1] is skip)}"
        s.expect("last_call_holds", f"after calls in ticks {ticks}", holds, last)
    s.control("some two calls were logged in one tick", shared > 0)
    await s.history("at the end")


@story(30)
async def skips_race(s: Stage) -> None:
    """Three directors are told at once to skip one named item, as leaders die. It is skipped once, and no other is."""
    c = await s.open(bots=False)
    await s.run_set_list("list", items=8)
    for item in range(6):
        path = f"/set-list/skip?item={item}"
        race = asyncio.gather(*(s.insist("POST", path, director=n) for n in range(3)))
        if item % 2:
            await asyncio.sleep(s.random.uniform(0, 0.05))
            c.kill([await c.leader("control")])
        replies = await race
        s.expect("a_skip_acts_once", f"skips of item {item}", sorted(it.code for it in replies), [200, 400, 400])
        await c.up()
        early = await s.insist("POST", f"/set-list/skip?item={item + 2}")
        s.expect("a_skip_acts_once", "a skip of an item that has yet to come", early.code, 400)
        s.expect("a_skip_acts_once", "the list's item", (await s.read("/cues"))["set_list"]["item"], item + 1)
        await until("a fan is told", lambda song=f"list {item + 1}": song in str(s.guests[1].notes["cues"]))
    s.expect("a_skip_acts_once", "the last item is not told", "list 7" not in str(s.guests[1].notes["cues"]))
    await s.history("at the end")
