"""A cluster on this computer, one process for each part, with relays between its machines."""

import itertools
import random
import shutil
import subprocess
import sys
from pathlib import Path

from .venue import Venue

MACHINES = 4
BOTS = """duration_s = 3600
[[crowd]]
name = "background"
count = {count}
spawn = {area}
join_s = [0, 2]
retry_s = 1
inputs_per_s = 10
link = {{ delay_ms = [15, 250] }}
cues = [{{ at_s = 2, do = "wander" }}, {{ at_s = 3, do = "mosh", share = 0.3 }}]
"""


class Cluster:
    def __init__(self, program, folder, capacity, small):
        self.program, self.folder, self.config = program, folder, folder / "cluster.toml"
        self.processes, self.deaths = {}, []
        # Loopback addresses of its own, so that no port is taken.
        self.network = f"127.{random.randrange(2, 255)}.{random.randrange(256)}"
        hosts = ",".join(f"{self.network}.{machine + 1}" for machine in range(MACHINES))
        sizes = "--nodes 3 --gates 3 --shards 1".split() if small else "--nodes 6 --gates 4 --shards 2".split()
        subprocess.run([program, "init", "--hosts", hosts, *sizes, "--out", folder], check=True, stdout=subprocess.DEVNULL)
        self.config.write_text(f"capacity = {capacity}\n{self.config.read_text()}")
        self.venue = Venue(self.config)
        (folder / "logs").mkdir()
        # Relays are dear, so a small cluster has them only around one machine, which has a gate.
        self.cuttable = {self.venue.parts["gate-0"]["machine"]} if small else set(range(MACHINES))

    def open(self):
        routes = {pair: [] for pair in itertools.combinations(range(MACHINES), 2) if self.cuttable & set(pair)}
        for machine in range(MACHINES):
            text = self.config.read_text()
            for part in self.venue.parts.values():
                if (other := part["machine"]) != machine and self.cuttable & {machine, other}:
                    relayed = f"{self.network}.{100 + 10 * machine + other}:{part['inner'].split(':')[1]}"
                    text = text.replace(f'"{part["inner"]}"', f'"{relayed}"')
                    routes[min(machine, other), max(machine, other)].append(f"{relayed}={part['inner']}")
            (self.folder / f"machine-{machine}.toml").write_text(text)
        for (a, b), wires in routes.items():
            self.spawn(f"relay-{a}-{b}", [sys.executable, Path(__file__).with_name("relay.py"), *wires])
        self.start(self.venue.parts)

    def relays(self, machine):
        return [name for name in self.processes if name.startswith("relay") and str(machine) in name.split("-")]

    def spawn(self, name, command):
        with open(self.folder / "logs" / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start(self, names):
        for name in names:
            config = self.folder / f"machine-{self.venue.parts[name]['machine']}.toml"
            self.spawn(name, [self.program, "run", "--config", config, "--data", self.folder, name])

    def start_bots(self, count, area):
        scenario = self.folder / "bots.toml"
        scenario.write_text(BOTS.format(count=count, area=area))
        files = [scenario, "--config", self.config, "--out", self.folder / "bots"]
        self.spawn("bots", [self.program, "bots", *files, "--players-per-connection", "25", "--threads", "2"])

    def signal(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, names):
        victims = {name: self.processes.pop(name) for name in list(names)}
        self.deaths += [f"{name} ended with {p.returncode}" for name, p in victims.items() if p.poll() is not None]
        for process in victims.values():
            process.kill()
        for process in victims.values():
            process.wait()

    def disk(self, name):
        return self.folder / "parts" / name

    def close(self):
        self.kill(self.processes)
        shutil.rmtree(self.folder / "parts", ignore_errors=True)
