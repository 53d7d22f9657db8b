"""Single sessions that are replaced, banned, fall silent or give cues. Each has a tape of its own, and is gone before the doors open."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import struct
import subprocess
import sys

from . import wire
from .crowd import Tape
from .intruder import Caller
from .links import FAILURES, WebSocket
from .player import Phase, Player
from .wire import SECOND, now

# The most bodies that they have at once.
PLACES = 6
# A silent guest asks for its state this many ticks after its last packet.
AFTER_SILENCE = (0, 36, 61, 90)


class Guest(Player):
    """When its session ends it makes one more input, gets all its answers, and stops."""

    def __init__(self, *arguments, role):
        super().__init__(*arguments, leaves=False, latecomer=False)
        self.ticket = self.venue.ticket(self.number, self.area, role=role)
        self.gate, self.ended = self.random.randrange(len(self.venue.gates)), False

    def finish(self):
        self.refused, self.until = True, 0

    async def turn(self, phase):
        if not (self.ended and self.welcomed):
            await super().turn(phase)
        elif not self.unanswered:
            self.finish()
        elif self.every("last resend", 0.3):
            await self.send(wire.inputs(self.body, [entry for entry, _ in self.unanswered.values()]))

    def hear(self, kind, contents):
        # A busy venue may rightly refuse newcomers for longer than the show lasts.
        if kind == wire.LEFT or (kind == wire.TURNED_AWAY and self.body is None and self.phase() > Phase.PLAY):
            self.finish()
        elif kind == wire.CLOSE and contents[4] in (wire.REPLACED, wire.BANNED):
            if self.body and self.trips and not self.ended:
                self.act()
            self.ended, self.welcomed, self.heard = True, True, now()
        else:
            super().hear(kind, contents)


class Sleeper(Guest):
    """It makes only the inputs that it is told to, and can fall silent."""

    mute, last_sent, rate = False, 0, property(lambda _: 0, lambda *_: None)

    async def send(self, packet):
        self.last_sent = now()
        await super().send(packet)

    async def turn(self, phase):
        self.mute &= self.welcomed
        if not self.mute:
            if self.every("be heard", 0.3):
                await self.send(wire.ping(now()))
            await super().turn(phase)


class Performer(Guest):
    """It changes gate every few seconds, and at each one repeats cues that already have their verdict."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.keys, self.undecided = [], set()

    async def turn(self, phase):
        await super().turn(phase)
        if not self.welcomed or not self.trips or self.leaving:
            return
        self.until = min(self.until, now() + 4 * SECOND)
        if not self.undecided and phase <= Phase.PLAY and self.every("cue", 1.5):
            self.keys.append(now())
            self.undecided.add(self.keys[-1])
        again = self.keys[-3:] if self.every("cues again", 3) else []
        for key in again or (list(self.undecided) if self.every("give", 0.15) else []):
            await self.send(wire.give_cue(self.body, key, "band", f"performer {key}"))

    def hear(self, kind, contents):
        super().hear(kind, contents)
        if kind == wire.CUE_VERDICT:
            self.undecided.discard(struct.unpack_from("<Q", contents)[0])


async def until(condition):
    while not condition():
        await asyncio.sleep(0.03)


class Guests:
    def __init__(self, venue, options, phase, first):
        self.venue, self.options, self.phase = venue, options, phase
        self.numbers, self.sessions, self.tapes = itertools.count(first), itertools.count(), []
        self.notes = {"bans": [], "knocks": [], "silences": [], "operator_cues": []}
        self.folder = options.out / "guests"
        self.folder.mkdir()
        self.process = multiprocessing.Process(target=lambda: asyncio.run(self.work()), daemon=True)
        self.process.start()

    def gone(self):
        return not self.process.is_alive()

    def stop(self):
        """Their notes, and whether they ended well."""
        self.process.join(15)
        self.process.kill()
        path = self.folder / "notes.json"
        return json.loads(path.read_text()) if path.exists() else self.notes, self.process.exitcode == 0

    def playing(self):
        return self.phase.value <= Phase.PLAY

    async def work(self):
        await until(lambda: self.phase.value >= Phase.PLAY)
        each = (self.twins, self.stewards, self.first_banned, self.silences, self.band, self.operator)
        tasks = {plot.__name__: asyncio.create_task(plot()) for plot in each}
        plots = asyncio.gather(*tasks.values())
        await until(lambda: plots.done() or self.phase.value == Phase.STOP)
        for tape in self.tapes:
            tape.file.flush()
        (self.folder / "notes.json").write_text(json.dumps(self.notes))
        if not plots.done():
            # That fails the run, as they have not ended well.
            sys.exit(f"The show ended before these guests did: {', '.join(name for name, task in tasks.items() if not task.done())}.")
        plots.result()

    def enter(self, plot, number, kind=Guest, role=None):
        session = next(self.sessions)
        self.tapes.append(Tape(self.folder / f"{plot}-{session}.tape"))
        guest = kind(number, self.venue, self.options.area, WebSocket, self.tapes[-1], f"{self.options.seed} {session}", role=role)
        guest.task = asyncio.create_task(guest.play(lambda: self.phase.value))
        return guest

    async def let_in(self, guest):
        await until(lambda: guest.task.done() or guest.sights)

    async def see_out(self, guest):
        await self.let_in(guest)
        guest.leaving = True
        await guest.task

    async def operate(self, *call):
        """Whether the call was answered. One that was not may still take effect."""
        command = [self.options.program, "operate", "--config", self.venue.config, *map(str, call)]
        return not (await asyncio.to_thread(subprocess.run, command, capture_output=True)).returncode

    async def twins(self):
        """One ticket is used again and again in a new place, and every third time in two at once."""
        number, guests = next(self.numbers), []
        for turn in itertools.takewhile(lambda _: self.playing(), itertools.count()):
            guests += [self.enter("twin", number) for _ in range(2 if turn % 3 == 2 else 1)]
            await self.let_in(guests[-1])
            await asyncio.sleep(guests[-1].random.uniform(1, 3))
        await until(lambda: sum(not guest.task.done() for guest in guests) <= 1)
        for guest in guests:
            await self.see_out(guest)

    async def stewards(self):
        """Bans one player after another. A second later each tries every gate with fresh tickets."""
        while self.playing():
            guest = self.enter("banned", next(self.numbers))
            await self.let_in(guest)
            if guest.task.done():
                return
            await asyncio.sleep(1)
            asked = now()
            while not await self.operate("ban", guest.number):
                await asyncio.sleep(0.3)
            self.notes["bans"].append((guest.number, asked, now()))
            await asyncio.sleep(1)
            await asyncio.gather(guest.task, self.knock_everywhere(guest.number))
            await asyncio.sleep(1)

    async def first_banned(self):
        """It goes on trying, through every fault, and after the last until a gate has answered."""
        while self.playing():
            await asyncio.sleep(3)
            for player, _, _ in self.notes["bans"][:1]:
                await self.knock_everywhere(player)
        over = now()
        for player, _, _ in self.notes["bans"][:1]:
            while not any(who == player and sent > over and any(answers) for who, _, _, sent, _, *answers in self.notes["knocks"]):
                await self.knock_everywhere(player)
                await asyncio.sleep(0.3)

    async def knock_everywhere(self, player):
        ways = itertools.product(range(len(self.venue.gates)), ("join", "standby", "spectator"))
        await asyncio.gather(*(self.knock(player, *way) for way in ways))

    async def knock(self, player, gate, way):
        ticket = self.venue.ticket(player, role="spectator" if way == "spectator" else None)
        with contextlib.suppress(*FAILURES):
            async with Caller(self.venue, gate=gate, patience_s=0.5) as caller:
                sent, packet = now(), wire.stand_by(ticket) if way == "standby" else wire.hello(1, ticket)
                await caller.repeat(packet, {wire.CLOSE, wire.WELCOME, wire.READY}, 1)
                got_in = any(kind in (wire.WELCOME, wire.READY, wire.FRAME) for kind, _ in caller.heard)
                told = any(kind == wire.CLOSE and contents[4] == wire.BANNED for kind, contents in caller.heard)
                self.notes["knocks"].append((player, gate, way, sent, now(), got_in, told))

    async def silences(self):
        """Sets off walking, only pings for 3 s, says nothing for 3 s of final ticks, and asks what became of its intent."""
        guest = self.enter("silent", next(self.numbers), Sleeper)
        await self.let_in(guest)
        while self.playing():
            await until(lambda: guest.welcomed and guest.trips)
            attempt, number, guest.until = guest.attempt, guest.last_input + 1, 2**63
            guest.last_input, tick = number, wire.tick_at(guest.terms, guest.time()) + 20
            guest.unanswered[number] = (number, tick, bytes([number * 128 % 256, number * 37 % 256, 60, 1])), now()
            await until(lambda: not guest.unanswered)
            await asyncio.sleep(3)
            guest.mute, fell_silent = True, guest.last_sent
            tick = wire.tick_at(guest.terms, guest.time() - now() + fell_silent)
            await until(lambda: not guest.mute or guest.sights[-1].tick >= tick + AFTER_SILENCE[-1])
            if guest.mute and guest.attempt == attempt:
                self.notes["silences"].append((guest.body, number, fell_silent, tick))
                with contextlib.suppress(*FAILURES):
                    await guest.send(b"".join(wire.ask_exact(tick + later, guest.body) for later in AFTER_SILENCE))
            guest.mute = False
        await self.see_out(guest)

    async def band(self):
        guest = self.enter("performer", next(self.numbers), Performer, "performer")
        await until(lambda: not self.playing() and not guest.undecided)
        await self.see_out(guest)

    async def operator(self):
        while self.playing():
            asked = now()
            answered = await self.operate("cue", "lights", f"operator {asked}", "--for-s", 1)
            self.notes["operator_cues"].append((f"operator {asked}", asked, answered))
            await asyncio.sleep(3)
