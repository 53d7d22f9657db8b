"""One of the audit's players. It judges nothing: it plays awkwardly, and every packet goes on the tape."""

import asyncio
import math
import random
import struct
from collections import deque
from enum import IntEnum

from . import wire
from .links import FAILURES
from .wire import MS, SECOND, now

# How long a gate may send no final state before it is left, as docs/protocol.md advises.
PATIENCE = 600 * MS


class Phase(IntEnum):
    ARRIVE = 0
    PLAY = 1  # Players come and go.
    STAY = 2  # Nobody leaves any more.
    DOORS = 3  # Latecomers try to fill the venue.
    SETTLE = 4  # No new inputs, so that all can be answered.
    STOP = 5


class Standing(IntEnum):
    OUTSIDE = 0
    LEAVING = 1
    DECIDED = 2  # It is in, or has taken no for an answer.


class Player:
    def __init__(self, number, venue, area, transport, tape, seed, leaves, latecomer):
        self.number, self.venue, self.area, self.transport, self.tape = number, venue, area, transport, tape
        self.leaves, self.latecomer = leaves, latecomer
        self.random = random.Random(f"{seed} {number}")
        self.ticket = venue.ticket(number, area)
        self.gate = number % len(venue.gates)
        # Stamping this far back is, to the venue, a player this far away.
        self.delay = self.random.uniform(0, 250) * MS
        self.rate = self.random.choice([5, 5, 10, 10, 10, 30])
        self.terms, self.trips, self.sights = None, deque(maxlen=8), deque(maxlen=100)
        self.attempt, self.welcomed, self.refused, self.due = 0, False, False, {}
        self.place = self.goal = (0, 0)
        self.rebuffs, self.cues_heard, self.owes_receipt = 0, 0, False
        self.take(None, 0)

    def take(self, body, last_input):
        self.body, self.last_input, self.leaving = body, last_input, False
        if body is None:
            self.session = wire.new_session()
        self.unanswered, self.answered = {}, []
        self.leave_at = now() + self.random.uniform(5, 25) * SECOND

    def standing(self):
        if self.refused or (self.body is not None and not self.leaving):
            return Standing.DECIDED
        return Standing.LEAVING if self.leaving else Standing.OUTSIDE

    async def play(self, phase):
        self.phase = phase
        while self.latecomer and phase() < Phase.DOORS:
            await asyncio.sleep(0.1)
        failures = 0
        while phase() < Phase.STOP and not self.refused:
            self.patience = PATIENCE * min(1 + failures // 2, 8)
            self.served = False
            try:
                await self.visit(phase)
            except FAILURES:
                await asyncio.sleep(0.05)
            failures = 0 if self.served else failures + 1
            self.gate = (self.gate + 1) % len(self.venue.gates)

    async def visit(self, phase):
        """Plays through one gate until it falls silent, or on a whim."""
        opening = self.transport.open(*self.venue.public(self.gate), self.receive)
        self.link = await asyncio.wait_for(opening, self.patience / SECOND)
        self.attempt, self.welcomed, self.heard, self.due = self.attempt + 1, False, now(), {}
        self.until = now() + self.random.uniform(5, 60) * SECOND
        try:
            while phase() < Phase.STOP and not self.link.closed and now() < min(self.until, self.heard + self.patience):
                await self.turn(phase())
                # Turns fall just after some tick's 400 ms are up, which makes `probe` sharp.
                ready = self.terms and self.trips
                next_turn = ready and wire.start_of(self.terms, wire.tick_at(self.terms, self.time()) + 1)
                await asyncio.sleep((next_turn - self.time() + MS) / SECOND if ready else 0.02)
        finally:
            self.link.abort()

    def time(self):
        return now() + min(self.trips)[1]

    def every(self, chore, seconds):
        if now() < self.due.get(chore, 0):
            return False
        self.due[chore] = now() + seconds * self.random.uniform(1, 1.2) * SECOND
        return True

    async def send(self, packet):
        self.tape.write(self.number, self.gate, True, packet)
        await self.link.send(packet)

    async def turn(self, phase):
        if self.every("ping", 1 if len(self.trips) > 3 else 0.1):
            await self.send(wire.ping(now()))
        if not self.welcomed:
            if self.every("hello", 0.3):
                resume_at = None if self.body is None else self.last_input
                hello = wire.hello(self.attempt, self.ticket, session=self.session, resume_at=resume_at)
                await self.send(hello)
            return
        if self.owes_receipt:
            self.owes_receipt = False
            await self.send(wire.cues_heard(self.cues_heard))
        if not self.trips:
            return
        self.leaving |= self.leaves and phase == Phase.PLAY and now() > self.leave_at
        if self.leaving and not self.unanswered:
            if self.every("leave", 0.2):
                await self.send(wire.leave(self.body))
            return
        acts = phase < Phase.SETTLE and not self.leaving and len(self.unanswered) < 40
        if acts and self.random.random() < self.rate / 30:
            self.act()
            await self.send(wire.inputs(self.body, [e for e, made in self.unanswered.values() if made > now() - 300 * MS]))
        if self.every("resend", 0.5) and self.unanswered:
            await self.send(wire.inputs(self.body, [entry for entry, _ in self.unanswered.values()]))
        if self.every("ask again", 2) and self.answered:
            await self.ask_again()
        if self.every("probe", 0.7):
            await self.probe()
        if self.every("query", 0.7) and self.sights:
            await self.query()

    def act(self):
        """Makes an input whose facing tells it from its neighbours, so that final state shows which one holds."""
        dice, between = self.random.random(), self.random.uniform
        if dice < 0.03:
            age = between(280, 400) * MS
        elif dice < 0.04:
            age = between(0.6, 3) * SECOND
        elif dice < 0.06:
            age = -between(0, 0.8) * SECOND
        elif dice < 0.07:
            age = -between(1.2, 6) * SECOND
        else:
            age = self.delay
        if self.every("goal", 4):
            self.goal = between(self.area[0], self.area[2]) * 128, between(self.area[1], self.area[3]) * 128
        heading = round(math.atan2(self.goal[1] - self.place[1], self.goal[0] - self.place[0]) / math.tau * 256)
        self.last_input += 1
        deeds = self.random.choice([0] * 20 + [1, 4, 8, 0x30])
        intent = bytes([heading % 256, self.last_input * 37 % 256, self.random.randrange(40, 140), deeds])
        tick = max(wire.tick_at(self.terms, self.time() - int(age)), 1)
        self.unanswered[self.last_input] = (self.last_input, tick, intent), now()

    async def ask_again(self):
        """Resends answered numbers, recent and old, with contents that would be accepted if they were new."""
        numbers = {*self.answered[-2:], *self.random.choices(self.answered, k=3)}
        tick = wire.tick_at(self.terms, self.time())
        await self.send(wire.inputs(self.body, [(n, tick, bytes([0, (n * 37 + 128) % 256, 0, 0])) for n in numbers]))

    async def probe(self):
        """Asks for the newest tick that P4 says is final."""
        await self.send(wire.ask_exact(max(wire.tick_at(self.terms, self.time() - 400 * MS), 1), self.body))

    async def query(self):
        """Asks for what was seen up to three seconds ago, perhaps through another gate or before a crash."""
        scene = self.random.choice(self.sights)
        body = self.random.choice(wire.read_views(scene)).body
        # Round ticks make players ask the same questions, and are those of the archive's checkpoints.
        tick = scene.tick - scene.tick % 30 if self.random.random() < 0.7 else scene.tick
        await self.send(wire.ask_exact(tick, body))

    def receive(self, packet):
        self.tape.write(self.number, self.gate, False, packet)
        for kind, contents in wire.split(packet):
            self.hear(kind, contents)

    def believe(self, terms):
        self.terms = max(terms, self.terms or terms)

    def hear(self, kind, contents):
        if kind == wire.FRAME:
            for scene in wire.read_frame(contents):
                if scene.section == wire.FINAL and scene.packed:
                    self.heard, self.served, self.patience = now(), True, PATIENCE
                    self.sights.append(scene)
                    self.place = scene.lead.x, scene.lead.y
        elif kind == wire.ANSWERS:
            body, entries = wire.read_answers(contents)
            self.answered += [n for n, _, _ in entries if body == self.body and self.unanswered.pop(n, None)]
        elif kind in wire.CUE_PAGES:
            self.cues_heard, self.owes_receipt = wire.take_cues(kind, contents, self.cues_heard)[1], True
        elif kind == wire.PONG:
            trip, ahead, terms = wire.read_pong(contents, now())
            self.trips.append((trip, ahead))
            self.believe(terms)
        elif kind == wire.WELCOME:
            welcome = wire.read_welcome(contents)
            self.believe(welcome.terms)
            if welcome.attempt == self.attempt and not self.welcomed:
                self.welcomed, self.heard = True, now()
                if welcome.body != self.body:
                    self.heard += SECOND
                    self.take(welcome.body, welcome.last_input)
        elif kind == wire.LEFT and struct.unpack("<I", contents)[0] == self.body:
            self.take(None, 0)
            self.attempt, self.welcomed, self.heard = self.attempt + 1, False, now()
        elif kind == wire.TURNED_AWAY:
            if struct.unpack_from("<I", contents)[0] == self.attempt and self.body is None:
                self.session = wire.new_session()
            self.rebuffs += self.phase() >= Phase.DOORS
            self.refused = self.rebuffs >= (1 if contents[4] == wire.FULL else 30)
            self.heard = now()
            self.until = 0 if self.refused else self.until
        elif kind in (wire.CLOSE, wire.MOVE):
            self.until = 0
