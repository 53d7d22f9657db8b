"""What players ask a gate for while the operator restarts or changes the venue."""

import asyncio
import struct
from collections import Counter

from auditor import wire
from auditor.links import WebSocket

from .cluster import until
from .guest import Guest, read_venue
from .stage import STAGE_BLOCK, Stage, story, venue_file
from .stories_calls import add_barrier


class Asker(Guest):
    """Counts the findings. A guest asks only about ticks that it has been sent as final."""

    def __init__(self, stage: Stage, number: int) -> None:
        self.findings: Counter[int] = Counter()
        super().__init__(stage, number, stage.ticket_keys["first"], 0)

    def hear(self, kind: int, contents: bytes) -> None:
        super().hear(kind, contents)
        if kind == wire.EXACT:
            self.findings[wire.read_exact(contents)[2]] += 1


@story(45)
async def final_is_not_denied(s: Stage) -> None:
    """Everything restarts, and one kind of part comes late. No gate calls a tick that was sent as final `NotFinalYet`."""
    c = await s.open()
    askers = [Asker(s, 100_500 + n) for n in range(6)]
    s.guests += askers
    await s.playing()
    for late, upgrades in (("sim", False), ("director", False), ("shard", False), ("sim", True)):
        s.blackout()
        if upgrades:
            await s.upgrade("--anew")
        s.era += 1
        c.start([name for name in c.parts if not name.startswith(late)])
        await asyncio.sleep(3)
        await s.come_back()
    findings = sum((it.findings for it in askers), Counter[int]())
    s.control("gates were asked while they could not know", findings[wire.TRY_AGAIN] + findings[wire.NOT_FINAL_YET] > 0)
    s.expect("final_is_not_denied", "answers of NotFinalYet", findings[wire.NOT_FINAL_YET], 0)
    s.expect("final_is_not_denied", "answers of Absent", findings[wire.ABSENT], 0)


def fnv1a(data: bytes) -> int:
    value = 0x811C9DC5
    for byte in data:
        value = (value ^ byte) * 0x01000193 & 0xFFFFFFFF
    return value


class Fetcher(Guest):
    """Follows the venue part by part, as docs/protocol.md says to."""

    def __init__(self, stage: Stage, number: int) -> None:
        self.parts: dict[bytes, bytes] = {}
        self.root: bytes | None = None
        self.version, self.tag, self.wrong_tags = -1, 0, 0
        self.blocks: list[list[list[float]]] = []
        super().__init__(stage, number, stage.ticket_keys["first"], 0)

    def wanted(self) -> bytes | None:
        if self.root is None:
            return bytes(8) if self.terms and self.terms.venue != self.tag else None
        (tag, depth), data = struct.unpack_from("<IB", self.root, 8), self.root[13:]
        for _ in range(depth):
            names = [data[at : at + 8] for at in range(0, len(data), 8)]
            if missing := [name for name in names if name not in self.parts]:
                return missing[0]
            data = b"".join(self.parts[name] for name in names)
        self.root, self.tag = None, tag
        self.wrong_tags += fnv1a(data) != tag
        self.blocks.append(read_venue(data)["blocks"])
        return None

    async def turn(self, link: WebSocket, turn: int) -> None:
        await super().turn(link, turn)
        if name := self.wanted():
            await link.send(wire.message(wire.ASK_VENUE, name))

    def hear(self, kind: int, contents: bytes) -> None:
        if kind == wire.VENUE_PART:
            self.parts[contents[:8]] = contents[8:]
        elif kind != wire.VENUE_ROOT:
            super().hear(kind, contents)
        elif (version := struct.unpack_from("<Q", contents)[0]) > self.version:
            self.version, self.root = version, contents


@story(40)
async def a_large_venue_changes(s: Stage) -> None:
    """Players fetch 600 zones while barriers are added and gates die. Each venue that they put together is one that was."""
    c = await s.open()
    zones = (f"{'z' * 40}{n} = [{n % 40 * 5}, {110 + n // 40}, {n % 40 * 5 + 2}, {111 + n // 40}]\n" for n in range(600))
    await s.insist("PUT", await s.venue_path(), venue_file([STAGE_BLOCK], "families") + "".join(zones))
    fetchers = [Fetcher(s, 100_500 + n) for n in range(3)]
    s.guests += fetchers
    venues = [[STAGE_BLOCK]]
    for n in range(30):
        await add_barrier(s, n)
        venues.append(await s.blocks())
        c.start()
        if n % 10 == 3:
            c.kill([f"gate-{n // 10}"])
        await asyncio.sleep(0.6)
    s.expect("venue_is_fetched", "it comes though it keeps changing", all(len(it.blocks) > 1 for it in fetchers))
    await until("players have the last venue", lambda: all(it.blocks[-1:] == venues[-1:] for it in fetchers))
    for it in fetchers:
        s.control("it has many parts", len(it.parts) > 40)
        s.expect("venue_is_fetched", "descriptions that do not match their tag", it.wrong_tags, 0)
        s.expect("venue_is_fetched", "venues that never were", [found for found in it.blocks if found not in venues], [])
        s.expect("venue_is_fetched", "none comes after a newer one", it.blocks == sorted(it.blocks, key=len))
        s.expect("venue_is_fetched", "a change costs three parts at most", len(it.parts) < 90 + 3 * len(venues))
