"""A player who keeps a standby and changes gate by it, sending the same inputs through both gates as it does."""

import asyncio
import contextlib

from . import wire
from .links import FAILURES
from .player import PATIENCE, Phase, Player
from .wire import SECOND, now


class Line:
    """A connection to one gate, which is dialled in the background."""

    def __init__(self, player, gate):
        self.player, self.gate, self.link, self.ready, self.heard, self.framed = player, gate, None, False, now(), 0
        self.dialling = asyncio.create_task(self.dial())

    async def dial(self):
        with contextlib.suppress(*FAILURES):
            self.link = await self.player.transport.open(*self.player.venue.public(self.gate), self.receive)

    def ended(self):
        return self.link.closed if self.link else self.dialling.done()

    async def send(self, packet):
        if self.link and not self.link.closed:
            self.player.tape.write(self.player.number, self.gate, True, packet)
            with contextlib.suppress(*FAILURES):
                await self.link.send(packet)

    def receive(self, packet):
        self.player.tape.write(self.player.number, self.gate, False, packet)
        for kind, contents in wire.split(packet):
            self.player.hear_on(self, kind, contents)

    def abort(self):
        self.dialling.cancel()
        if self.link:
            self.link.abort()


class Switcher(Player):
    """One with a `home` stays at that gate when it can, so that every gate has somebody to send `Move` to."""

    def __init__(self, *arguments, home):
        super().__init__(*arguments, leaves=False, latecomer=False)
        self.home, self.line, self.old, self.standby = home, None, None, None
        self.heard, self.until, self.carried, self.failures = 0, 0, None, 0

    async def play(self, phase):
        self.phase, self.patience, self.served = phase, PATIENCE, False
        self.dial(self.gate)
        while phase() < Phase.STOP:
            await self.keep_a_standby()
            if self.old and now() > self.changed + 2 * SECOND:
                self.old.abort()
                self.old = None
            lost = not self.line or self.line.ended() or now() > self.heard + self.patience
            restless = now() > self.until and self.standby.ready
            if self.standby.link and (lost or restless):
                await self.change_gate()
            if self.line and not self.line.ended():
                await self.turn(phase())
            if self.welcomed and self.carried is not None:
                await self.send_through_both()
            await asyncio.sleep(1 / 30)
        for line in filter(None, (self.line, self.old, self.standby)):
            line.abort()

    def at_home(self):
        return self.welcomed and self.served and self.line.gate == self.home and self.standby.ready

    def dial(self, gate):
        if self.standby:
            self.standby.abort()
        gate %= len(self.venue.gates)
        taken = self.line and self.line.gate == gate
        self.standby = Line(self, (gate + 1) % len(self.venue.gates) if taken else gate)

    async def keep_a_standby(self):
        if self.standby.ended() or now() > self.standby.heard + 2 * SECOND + self.patience:
            self.dial(self.standby.gate + 1)
        if self.standby.link and self.every("stand by", 1 if self.standby.ready else 0.3):
            await self.standby.send(wire.stand_by(self.ticket))

    async def change_gate(self):
        self.failures = 0 if self.served else self.failures + 1
        self.patience, self.served = PATIENCE * min(1 + self.failures // 2, 8), False
        if self.old:
            self.old.abort()
        if self.welcomed:
            await self.send(wire.hush(self.attempt) * 2)
        self.old, self.line, self.standby = self.line, self.standby, None
        self.changed = now()
        self.carried = [entry for entry, _ in self.unanswered.values()]
        self.attempt, self.welcomed, self.heard, self.due = self.attempt + 1, False, now(), {}
        self.until = 2**63 if self.line.gate == self.home else now() + self.random.uniform(2, 5) * SECOND
        self.dial(self.line.gate + 1 if self.home is None else self.home)

    async def send_through_both(self):
        """What was in flight, and a new input, race to the log through the hushed gate and the new one."""
        entries, self.carried = self.carried, None
        if self.old and self.trips and self.phase() < Phase.SETTLE:
            self.act()
            packet = wire.inputs(self.body, [*entries, self.unanswered[self.last_input][0]][-60:])
            for line in self.random.sample([self.old, self.line], 2):
                await line.send(packet)

    async def send(self, packet):
        await self.line.send(packet)

    def hear_on(self, line, kind, contents):
        if kind == wire.READY:
            line.ready, line.heard = True, now()
        elif line is self.line or kind == wire.ANSWERS:
            self.hear(kind, contents)

    def hear(self, kind, contents):
        super().hear(kind, contents)
        if kind == wire.MOVE and contents.decode() in (publics := self.venue.publics()):
            if self.standby and self.standby.gate != (named := publics.index(contents.decode())):
                self.dial(named)
