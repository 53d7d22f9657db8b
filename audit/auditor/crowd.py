"""The processes that hold the audit's players, and the tapes that they write."""

import asyncio
import gc
import multiprocessing
import struct

from .links import WebSocket, WebTransport
from .partnered import Partnered
from .player import Phase, Player, Standing
from .switcher import Switcher
from .wire import now

PLAYERS_A_PROCESS = 20
HEADER = struct.Struct("<qQH?I")


class Tape:
    """Every packet, with when, whose, through which gate, and whether it was sent or received."""

    def __init__(self, path):
        self.file = open(path, "wb")

    def write(self, player, gate, sent, packet):
        self.file.write(HEADER.pack(now(), player, gate, sent, len(packet)) + packet)


def read_tape(path):
    with open(path, "rb") as file:
        while header := file.read(HEADER.size):
            *fields, length = HEADER.unpack(header)
            yield *fields, file.read(length)


class Crowd:
    def __init__(self, venue, folder, players, latecomers, switchers, area, seed, first):
        self.venue, self.players, self.area, self.seed = venue, players, area, seed
        self.first = first
        everyone = self.first_switcher = players + latecomers
        self.first_partnered = everyone + switchers
        self.phase = multiprocessing.RawValue("i", Phase.ARRIVE)
        self.standings, self.waiting, self.bodies = (multiprocessing.RawArray("q", everyone + 2 * switchers) for _ in range(3))
        self.sitters, self.partnered = (multiprocessing.RawArray("q", len(venue.gates)) for _ in range(2))
        count = -(-players // PLAYERS_A_PROCESS)
        self.processes = [
            multiprocessing.Process(target=self.work, args=(folder / f"{n}.tape", range(n, everyone, count)), daemon=True)
            for n in range(count)
        ]
        for name, start in ("switchers", self.first_switcher), ("partnered", self.first_partnered):
            tape, indices = folder / f"{name}.tape", range(start, start + switchers)
            self.processes.append(multiprocessing.Process(target=self.work, args=(tape, indices), daemon=True))
        for process in self.processes:
            process.start()

    def work(self, path, indices):
        # A collection's pause would count against the venue.
        gc.freeze()
        tape = Tape(path)
        with tape.file:
            asyncio.run(self.play(tape, indices))

    async def play(self, tape, indices):
        players = {}
        for n, index in enumerate(indices):
            transport = WebTransport if n == 0 else WebSocket
            latecomer = index >= self.players
            leaves = n % 7 == 3 and not latecomer
            common = self.first + index, self.venue, self.area, transport, tape, self.seed
            if index < self.first_switcher:
                players[index] = Player(*common, leaves, latecomer)
            elif index < self.first_partnered:
                players[index] = Switcher(*common, home=n // 2 % len(self.venue.gates) if n % 2 else None)
            else:
                players[index] = Partnered(*common)
        playing = asyncio.gather(*(player.play(lambda: self.phase.value) for player in players.values()))
        while not playing.done():
            for index, player in players.items():
                self.standings[index], self.waiting[index] = player.standing(), len(player.unanswered)
                self.bodies[index] = player.body or 0
            if indices[0] == self.first_switcher:
                homes = [player.home for player in players.values() if player.at_home()]
                self.sitters[:] = [homes.count(gate) for gate in range(len(self.sitters))]
            if indices[0] == self.first_partnered:
                gates = [player.gate for player in players.values() if player.is_partnered()]
                self.partnered[:] = [gates.count(gate) for gate in range(len(self.partnered))]
            await asyncio.sleep(0.1)
        await playing

    def decided(self, count=None):
        return set(self.standings[:count] + self.standings[self.first_switcher :]) == {Standing.DECIDED}

    def nobody_leaving(self):
        return Standing.LEAVING not in self.standings

    def stop(self):
        """Whether every process ended well."""
        self.phase.value = Phase.STOP
        for process in self.processes:
            process.join(30)
            process.kill()
        return all(process.exitcode == 0 for process in self.processes)
