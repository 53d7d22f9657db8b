"""A player who keeps a partner, as docs/protocol.md says, and so is owed every final tick when one gate fails."""

import asyncio
import itertools
import struct

from . import wire
from .player import PATIENCE, Phase, Player
from .switcher import Line
from .wire import MS, SECOND, now

KEPT_AFTER_COVERING = 400 * MS


class Partnered(Player):
    def __init__(self, *arguments):
        super().__init__(*arguments, leaves=False, latecomer=False)
        self.line = self.old = self.partner = self.earlier_partner = self.sent_to = self.offer = None
        self.attempts, self.serial, self.state, self.copied = itertools.count(1), 0, wire.DIALLING, set()
        self.heard, self.until, self.failures, self.served = 0, 0, 0, True

    async def play(self, phase):
        self.phase = phase
        while phase() < Phase.STOP:
            if not self.line or self.line.ended() or now() > min(self.until, self.heard + self.patience):
                await self.change_gate()
            if self.welcomed and self.old:
                self.old.abort()
                self.old = None
            if self.line.link:
                await self.turn(phase())
            if self.offer:
                await self.change_partner()
            if self.welcomed and self.partner:
                await self.keep_the_partner()
            await asyncio.sleep(1 / 30)
        for line in filter(None, (self.line, self.old, self.partner, self.earlier_partner)):
            line.abort()

    def is_partnered(self):
        return self.welcomed and self.served and self.state == wire.WELCOMED

    async def change_gate(self):
        """It goes where a `Move` says, and otherwise resumes on the partner's connection if it can."""
        self.failures = 0 if self.served else self.failures + 1
        self.patience, self.served = PATIENCE * min(1 + self.failures // 2, 8), False
        if self.welcomed:
            await self.send(wire.hush(self.attempt))
        promoted = self.state == wire.WELCOMED and not self.partner.ended() and self.sent_to in (None, self.partner.gate)
        gate = (self.gate + 1) % len(self.venue.gates) if self.sent_to is None else self.sent_to
        for line in filter(None, (self.old, self.earlier_partner)):
            line.abort()
        self.old, self.line = self.line, self.partner if promoted else Line(self, gate)
        self.earlier_partner, self.sent_to, self.offer = None if promoted else self.partner, None, None
        self.gate, self.partner, self.serial, self.state = self.line.gate, None, 0, wire.DIALLING
        self.attempt, self.welcomed, self.heard, self.until, self.due = next(self.attempts), False, now(), 2**63, {}

    def stands(self, state):
        if state != self.state:
            self.state, self.due["report"] = state, 0

    async def keep_the_partner(self):
        if self.partner.ended() or now() > self.partner.heard + 3 * SECOND:
            self.stands(wire.GIVEN_UP)
        if not self.offer and self.every("report", 0.5):
            await self.send(wire.roles(self.attempt, self.serial, self.state))
        if self.state == wire.DIALLING and self.partner.link and self.every("greet", 0.3):
            await self.partner.send(wire.hello(self.partner_attempt, self.ticket, session=self.session, partner_of=self.named))
        if self.state == wire.WELCOMED and self.every("ping the partner", 1):
            await self.partner.send(wire.ping(now()))
        if self.state == wire.WELCOMED and self.trips:
            await self.copy_inputs()

    async def copy_inputs(self):
        """In the last turn of their window, at once while an answer is overdue, and one in four just to race."""
        self.copied &= self.unanswered.keys()
        overdue = any(made < now() - 100 * MS for _, made in self.unanswered.values())
        closing = wire.tick_at(self.terms, self.time() - 240 * MS)
        due = [e for n, (e, _) in self.unanswered.items() if n not in self.copied and (overdue or e[1] <= closing or n % 4 == 0)]
        if due:
            self.copied.update(number for number, _, _ in due)
            await self.partner.send(wire.inputs(self.body, due))

    async def send(self, packet):
        await self.line.send(packet)

    def hear_on(self, line, kind, contents):
        if kind == wire.FRAME:
            line.framed = now()
        if line is self.line and kind == wire.PARTNER:
            self.be_given(*struct.unpack_from("<IIH", contents), contents[10:].decode())
        elif line is self.line and kind == wire.MOVE:
            self.sent_to, self.until = self.venue.publics().index(contents.decode()) if contents else None, 0
        elif line is self.line or kind in (wire.ANSWERS, *wire.CUE_PAGES):
            self.hear(kind, contents)
        elif line is self.partner and self.state != wire.GIVEN_UP:
            line.heard = now()
            if kind in (wire.WELCOME, wire.CLOSE):
                self.stands(wire.WELCOMED if kind == wire.WELCOME else wire.GIVEN_UP)

    def be_given(self, attempt, serial, named, address):
        if attempt == self.attempt and serial > self.serial:
            self.serial, self.offer, self.due["report"] = serial, (named, address), 0

    async def change_partner(self):
        """One that is covering stays until it has sent no frame for 400 ms: the gate that named another may be failing."""
        earlier = [line for line in (self.partner, self.earlier_partner) if line]
        if any(not line.ended() and now() < line.framed + KEPT_AFTER_COVERING for line in earlier):
            if self.every("report", 0.5):
                await self.send(wire.roles(self.attempt, self.serial, wire.WELCOMED, has_former=True))
            return
        for line in earlier:
            line.abort()
        (self.named, address), self.offer, self.earlier_partner = self.offer, None, None
        self.partner_attempt, self.state = next(self.attempts), wire.DIALLING
        self.partner = Line(self, self.venue.publics().index(address)) if address else None
        self.due["report"] = self.due["greet"] = 0
