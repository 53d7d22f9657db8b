"""A player who queues, votes and leaves, as docs/protocol.md tells a client to, and notes all that it is told."""

import asyncio
import contextlib
import itertools
import random
import struct
from typing import Any

from auditor import wire
from auditor.links import FAILURES

from .guest import CLOSES, REFUSALS, clock, dial, ticket
from .stage import Stage

QUEUED, BOARD = 170, 176
QUEUE, WORD = 3, 3
HANG_UP_MS = 10_000


class Fan:
    """It has one session. Once inside it says `words` votes, a third of them too late. Then it leaves, unless it `stays`."""

    def __init__(self, stage: Stage, words: int = 0, priority: int = 0, stays: bool = False) -> None:
        self.stage, self.words, self.stays, number = stage, words, stays, next(stage.strangers)
        self.random = random.Random(f"{stage.seed} {number}")
        self.ticket = ticket(stage.ticket_keys["first"], number, priority=priority, area=[150, 100, 190, 150])
        self.notes: dict[str, Any] = {"player": str(number), "priority": priority, "came": stage.now(), "ended": None}
        self.notes |= {"places": [], "welcomes": [], "words": [], "boards": []}
        stage.record["fans"].append(self.notes)
        self.session, self.gate, self.attempt, self.body, self.last = wire.new_session(), number, 0, 0, 0
        self.hello_due = self.heard_at = 0.0
        self.is_welcomed = self.is_called = self.hangs_up = False
        self.terms: Any = None
        self.trips: list[tuple[int, int]] = []
        self.task = asyncio.create_task(self.play())

    async def play(self) -> None:
        while not self.notes["ended"]:
            with contextlib.suppress(*FAILURES):
                await self.visit()
            self.gate += 1
            await asyncio.sleep(max(0.2, self.hello_due - self.stage.now()))

    async def visit(self) -> None:
        link = await dial(self.stage.cluster, self.gate, self.receive)
        self.attempt, self.heard_at, self.is_welcomed, self.hangs_up = self.attempt + 1, self.stage.now(), False, False
        self.trips = []
        try:
            for turn in itertools.count():
                if link.closed or self.hangs_up or self.notes["ended"]:
                    return
                if self.stage.now() > self.heard_at + 3:
                    if not self.body:
                        self.notes["hung_up"] = self.stage.now()
                    return
                if turn % 5 == 0:
                    await link.send(wire.ping(clock()))
                if not self.is_welcomed and self.stage.now() >= self.hello_due:
                    self.hello_due = self.stage.now() + 0.3
                    await link.send(self.hello())
                if self.is_welcomed and self.trips and turn % 2 == 0 and (packet := self.act()):
                    await link.send(packet)
                await asyncio.sleep(0.1)
        finally:
            link.abort()

    def hello(self) -> Any:
        if self.body:
            return wire.hello(self.attempt, self.ticket, session=self.session, resume_at=self.last)
        fields = struct.pack("<HIQB", wire.VERSION, self.attempt, self.session, QUEUE)
        return wire.message(wire.HELLO, fields + self.ticket.encode())

    def is_answered(self) -> bool:
        return len(self.notes["words"]) == self.words and all(word["answers"] for word in self.notes["words"])

    def act(self) -> Any:
        said = self.notes["words"]
        if self.is_answered():
            return None if self.stays else wire.leave(self.body)
        if len(said) < self.words:
            self.last += 1
            tick = wire.tick_at(self.terms, clock() + min(self.trips)[1]) + self.random.choice([-15, 10, 10])
            said.append({"number": self.last, "tick": tick, "word": self.random.randint(1, 3), "answers": []})
        # Those that have been answered are sent again too.
        return wire.inputs(self.body, [(it["number"], it["tick"], bytes([it["word"], 0, 0, WORD])) for it in said])

    def receive(self, packet: bytes) -> None:
        self.heard_at = self.stage.now()
        for kind, contents in wire.split(packet):
            self.hear(kind, contents)

    def hear(self, kind: int, contents: bytes) -> None:
        if kind == QUEUED:
            _, place, _, again_ms = struct.unpack("<4I", contents)
            self.notes["places"].append({"at": self.heard_at, "place": place, "again_s": again_ms / 1000})
            if again_ms and self.is_called:
                self.attempt += 1
            elif again_ms:
                self.hello_due, self.hangs_up = self.heard_at + again_ms / 1000, again_ms >= HANG_UP_MS
            self.is_called = not again_ms
        elif kind == wire.WELCOME:
            welcome = wire.read_welcome(contents)
            self.notes["welcomes"].append({"at": self.heard_at, "body": welcome.body, "since": welcome.since})
            self.terms = max(self.terms, welcome.terms) if self.body else welcome.terms
            self.last = self.last if self.body else welcome.last_input
            self.body, self.is_welcomed = welcome.body, True
        elif kind == wire.PONG:
            trip, ahead, terms = wire.read_pong(contents, clock())
            self.trips.append((trip, ahead))
            self.terms = max(terms, self.terms or terms)
        elif kind == wire.ANSWERS:
            for number, answer, tick in wire.read_answers(contents)[1]:
                for word in self.notes["words"]:
                    if word["number"] == number and [answer, tick] not in word["answers"]:
                        word["answers"].append([answer, tick])
        elif kind == BOARD:
            # The layout is that of rules/assemblyscript/games.ts.
            tick, ballot, *votes = struct.unpack_from("<Q8x5xB22x3I", contents + bytes(256))
            self.notes["boards"].append({"tick": tick, "ballot": ballot, "votes": votes})
        elif kind == wire.LEFT:
            self.notes["ended"] = "Left"
        elif kind == wire.TURNED_AWAY:
            self.notes["ended"] = REFUSALS[contents[4]]
        elif kind == wire.CLOSE and CLOSES[contents[4]] not in ("Idle", "Draining", "Displaced"):
            self.notes["ended"] = CLOSES[contents[4]]
        elif kind in (wire.CLOSE, wire.MOVE):
            self.hangs_up = True
