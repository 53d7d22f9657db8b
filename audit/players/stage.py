"""A cluster with a process for each part, its players, and the faults. Nothing is judged here."""

import contextlib
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

from auditor.crowd import Crowd
from auditor.launcher import Launcher
from auditor.player import Phase
from auditor.venue import Venue
from auditor.watch import Watch, wait_for
from auditor.wire import now

MACHINES, AREA, STUCK_S = 5, [85, 15, 110, 35], 60
BOTS = """duration_s = 600
[[crowd]]
name = "background"
count = {count}
spawn = {area}
join_s = [0, 1]
retry_s = 1
inputs_per_s = {rate}
link = {{ delay_ms = [15, 250] }}
cues = [{{ at_s = 1, do = "wander" }}, {{ at_s = 2, do = "mosh", share = 0.3 }}]
"""


class Void(Exception):
    """The story could not be played as written, so it proves nothing."""


class Skipped(Exception):
    """This computer does not allow the story."""


class Stuck(Exception):
    """The venue did not go on. That is a breach."""


class Stage(Launcher):
    def __init__(self, options, folder, name):
        super().__init__(options.program, folder, deaths=[])
        self.options = options
        self.random = random.Random(f"{options.seed} {name}")
        self.cuts, self.mounts, self.crowds, self.watch, self.awkward = {}, [], [], None, None
        self.notes = {"story": name, "seed": options.seed, "faults": [], "deaths": self.deaths, "stuck": [], "players": {}, "seen": {}}
        self.seen, self.numbers = self.notes["seen"], iter(range(2**40, 2**41))

    # The cluster

    def layout(self, replicas, machines=MACHINES):
        teams = {"control": (replicas, 0), "shard0": (replicas, 2), "shard1": (replicas, 3), "director": (3, 1), "archive": (3, 2)}
        teams |= {"sim": (machines, 0), "gate": (machines, 0)}
        return {f"{team}-{n}": (first + n) % machines for team, (count, first) in teams.items() for n in range(count)}

    def open(self, replicas=3, threads=2, cuts=None, small_disks=(), wrong_clocks=False, bots=300, bots_rate=10, players=72, awkward=8, bridges=False, zones=(), **lines):
        """`cuts` maps a name to two lists of prefixes of parts, whose links to each other go through a relay.

        With `bridges`, datagram lines run over real WebTransport. `zones` names the failure zone of each machine.
        """
        self.machines, self.cuts, port = self.layout(replicas, len(zones) or MACHINES), cuts or {}, self.options.first_port
        text = f'keys = "keys"\nstore = "history"\nbodies_per_node = 300\n[layout]\nshards = 2\nreplicas = {replicas}\ndirectors = 3\narchives = 3\n'
        for n, (name, machine) in enumerate(self.machines.items()):
            at = lambda k: f'"{self.host(machine)}:{port + 3 * n + k}"'
            text += f"[parts.{name}]\nmachine = {machine}\ninner = {at(0)}\nmonitor = {at(1)}\n"
            text += f'zone = "{zones[machine]}"\n' if zones else ""
            text += f"public = {at(2)}\nthreads = {threads}\n" if name.startswith("gate") else ""
        self.config.write_text(text)
        subprocess.run([self.program, "keys", "--config", self.config], check=True, capture_output=True)
        self.venue = Venue(self.config)
        self.gates = self.venue.gates
        self.load()
        for name in self.parts:
            self.data(name).mkdir(parents=True)
            if wrong_clocks:
                (clock := self.folder / f"{name}.clock").write_bytes(bytes(24))
                self.environment[name] = os.environ | {"LD_PRELOAD": os.environ["AUDIT_WRONG_CLOCK"], "WRONG_CLOCK": str(clock)}
        for disk in map(self.data, self.named(tuple(small_disks))):
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", disk], capture_output=True).returncode:
                raise Skipped("a tmpfs cannot be mounted here")
            self.mounts.append(disk)
        self.start()
        self.watch = Watch(self.venue)
        self.need(lambda: self.watch.advances(1, 1), "the cluster to start")
        if bots:
            self.start_bots(self.folder, BOTS.format(count=bots, rate=bots_rate, area=AREA), "--players-per-connection", 25, "--threads", 1)
        self.awkward = Crowd(self.venue, self.folder, awkward, 0, 0, AREA, self.options.seed, 2**50)
        for n in range(6):
            command = ["node", Path(__file__).with_name("crowd.mjs"), self.folder / f"honest-{n}.tape", str(self.random.getrandbits(32))]
            log = open(self.folder / "logs" / f"honest-{n}.log", "ab")
            command += [self.bridge(n, log) if bridges else ""]
            self.crowds.append(subprocess.Popen(command + self.venue.publics(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True))
        self.admit(players, 1.5, **lines)
        self.need(lambda: not self.count("outside") and self.awkward.decided(), "the players to be let in")
        self.awkward.phase.value = Phase.PLAY
        # So that everyone has reached a partner, and the bots are in.
        time.sleep(5)
        self.notes["began"] = now()

    def bridge(self, n, log):
        process = self.processes[f"relay-to-web-transport-{n}"] = subprocess.Popen([sys.executable, "-m", "players.bridge"], stdout=subprocess.PIPE, stderr=log, text=True)
        return process.stdout.readline().strip()

    def relay_between(self, one, other):
        def leads(start, end, these, those):
            return start.startswith(these) and end.startswith(those) and not end.startswith(these)

        sides = {cut: (tuple(these), tuple(those)) for cut, (these, those) in self.cuts.items()}
        return next((cut for cut in sides if leads(one, other, *sides[cut]) or leads(other, one, *sides[cut])), None)

    def data(self, name):
        return self.folder / "disks" / name

    def leader(self, group):
        return self.watch.most(group, "leads")

    def operate(self, *words):
        return subprocess.run([self.program, "operate", "--config", self.config, *map(str, words)], capture_output=True, text=True)

    def status(self):
        run = subprocess.run([self.program, "status", "--config", self.config], capture_output=True, text=True)
        lines = (run.stdout + run.stderr).splitlines()
        # Its table has a line for each part. What is wrong comes after that, or is said in a part's own line.
        return {"exit": run.returncode, "said": [line for line in lines if not line.startswith(tuple(self.machines)) or "disk" in line or " is " in line]}

    def need(self, condition, what, seconds=STUCK_S):
        if not wait_for(condition, seconds):
            raise Void(f"gave up waiting for {what}")

    # The players

    def admit(self, count, seconds, delay=(15, 285), loss=0.005, one_address=False, budgets=(300,) * 5 + (200,) + (300,) * 6):
        """Delays are spread evenly. With up to 15 ms of jitter they are the promised 15 to 300. Each fifth line is a stream."""
        orders = [[] for _ in self.crowds]
        delays = [delay[0] + (delay[1] - delay[0]) * n / max(count - 1, 1) for n in range(count)]
        self.random.shuffle(delays)
        for n, ms in enumerate(delays):
            number = next(self.numbers)
            line = {"delay": round(ms), "jitter": 15, "loss": loss, "stream": n % 5 == 4, "budget": budgets[n % 12 % len(budgets)]}
            line |= {"whole_crowd": n % 3 == 0, "rate": 30 if n % 7 == 0 else 10, "one_address": one_address}
            self.notes["players"][number] = line
            more = {"number": number, "ticket": self.venue.ticket(number, AREA), "area": AREA, "after_ms": 1000 * seconds * n / count}
            orders[n % len(orders)].append(line | more)
        for crowd, add in zip(self.crowds, orders):
            self.order(crowd, {"add": add})

    def order(self, crowd, order):
        with contextlib.suppress(BrokenPipeError):
            print(json.dumps(order), file=crowd.stdin, flush=True)
        if not (line := crowd.stdout.readline()):
            raise Void("a process of honest players has ended: see logs/honest-*.log")
        return json.loads(line)

    def take_lines_down(self, players, seconds):
        """Nothing passes on their lines for so long, and nobody is told. Halfway, each of them stops and turns."""
        for crowd in self.crowds:
            self.order(crowd, {"down": players, "for_ms": 1000 * seconds})

    def count(self, what):
        return sum(self.order(crowd, {})[what] for crowd in self.crowds)

    # The faults

    @contextlib.contextmanager
    def fault(self, do, parts, waives):
        """`waives` is what docs/promises.md allows: "nothing" (one gate, its machine, a drain), "2 s", or "all" (no majority)."""
        fault = {"do": do, "parts": list(parts), "struck": now(), "undone": None, "waives": waives}
        self.notes["faults"].append(fault)
        try:
            yield fault
        finally:
            fault["undone"] = now()

    def rest(self, seconds):
        """Waits until every part is ready again and ticks are final at every gate."""
        until = time.monotonic() + seconds
        time.sleep(0.7)
        if not self.watch.advances(15, STUCK_S):
            idle = [name for name in self.machines if not self.watch.says(name, "ready")]
            raise Stuck(f"the venue did not go on in {STUCK_S} s after {self.notes['faults'][-1:]}; not ready: {idle}; {self.status()}")
        time.sleep(max(0, until - time.monotonic()))

    def down(self, parts, seconds, waives, meanwhile=lambda: None, do="kill"):
        with self.fault(do, parts, waives):
            self.kill(parts)
            meanwhile()
            time.sleep(seconds)
            self.start(parts)

    def pause(self, parts, seconds, waives, processes=None, do="pause"):
        with self.fault(do, parts, waives):
            self.signal(processes or parts, SIGSTOP)
            time.sleep(seconds)
            self.signal(processes or parts, SIGCONT)

    def cut(self, cut, parts, seconds, waives):
        self.pause(parts, seconds, waives, [cut], "cut")

    def drain(self, parts, waives="nothing"):
        with self.fault("drain", parts, waives):
            self.signal(parts, SIGTERM)
            ending = {name: self.processes[name] for name in parts}
            if not wait_for(lambda: all(p.poll() is not None for p in ending.values()), STUCK_S):
                raise Stuck(f"{parts} did not end when asked to")
            self.notes["deaths"] += [f"{name} was drained and ended with {p.returncode}" for name, p in ending.items() if p.returncode]
            self.start(parts)

    @contextlib.contextmanager
    def slow(self, parts, waives, runs=0.005, of=0.05):
        done = threading.Event()

        def throttle():
            while not done.is_set():
                self.signal(parts, SIGSTOP)
                time.sleep(of - runs)
                self.signal(parts, SIGCONT)
                time.sleep(runs)

        thread = threading.Thread(target=throttle)
        with self.fault("slow", parts, waives):
            thread.start()
            try:
                yield
            finally:
                done.set()
                thread.join()

    def set_clocks(self, parts, seconds):
        for name in parts:
            with open(self.folder / f"{name}.clock", "r+b", buffering=0) as file:
                before = struct.unpack("<qqq", file.read())[1]
                file.seek(0)
                file.write(struct.pack("<qqq", before, int(seconds * 1e9), time.time_ns()))

    def backup(self, names):
        """Copies folders while their parts are paused. Returns what puts the copies back."""
        with self.fault("pause", names, "2 s"):
            self.signal(names, SIGSTOP)
            time.sleep(0.05)
            for name in names:
                shutil.copytree(self.disk(name), self.disk(name).with_name("old"))
            self.signal(names, SIGCONT)

        def put_back():
            for name in names:
                self.wipe([name])
                self.disk(name).with_name("old").rename(self.disk(name))

        return put_back

    def wipe(self, names):
        for name in names:
            shutil.rmtree(self.disk(name), ignore_errors=True)

    # The end

    def settle(self):
        self.notes["ended"] = now()
        self.awkward.phase.value = Phase.STAY
        time.sleep(0.3)
        wait_for(self.awkward.nobody_leaving, 30)
        wait_for(self.awkward.decided, 30)
        self.awkward.phase.value = Phase.SETTLE
        for crowd in self.crowds:
            self.order(crowd, {"settle": True})
        wait_for(lambda: not self.count("waiting") and not any(self.awkward.waiting), 30)
        for crowd in self.crowds:
            self.order(crowd, {"end": True})
        time.sleep(2.2)

    def stop_players(self):
        if self.awkward:
            self.awkward.phase.value = Phase.STOP
        for crowd in self.crowds:
            with contextlib.suppress(BrokenPipeError):
                crowd.stdin.close()
        for crowd in self.crowds:
            with contextlib.suppress(subprocess.TimeoutExpired):
                crowd.wait(20)
            crowd.kill()
            crowd.wait()
        well = (not self.awkward or self.awkward.stop()) and all(crowd.returncode == 0 for crowd in self.crowds)
        self.crowds, self.awkward = [], None
        return well

    def wait_for_the_archive(self):
        last = max(self.watch.says(gate, "tick") for gate in self.gates)
        wait_for(lambda: any(int(f.stem) >= last + 45 for f in self.folder.glob("history/segments/*.bin")), 20)

    def close(self):
        self.stop_players()
        if self.watch:
            self.watch.stopped.set()
            self.notes |= {"polls": dict(self.watch.polls), "gates": self.gates}
        self.kill()
        if self.watch:
            self.watch.stop()
        for disk in self.mounts:
            subprocess.run(["umount", disk])
        shutil.rmtree(self.folder / "disks", ignore_errors=True)
        self.notes.setdefault("ended", now())
        (self.folder / "notes.json").write_text(json.dumps(self.notes))
