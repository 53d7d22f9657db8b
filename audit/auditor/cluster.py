"""The show's cluster, with relays between its machines."""

import shutil
import subprocess

from .launcher import Launcher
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


class Cluster(Launcher):
    def __init__(self, program, folder, capacity, small):
        super().__init__(program, folder, deaths=[])
        hosts = ",".join(map(self.host, range(MACHINES)))
        sizes = "--nodes 3 --gates 3 --shards 1".split() if small else "--nodes 6 --gates 4 --shards 2".split()
        subprocess.run([program, "init", "--hosts", hosts, *sizes, "--out", folder], check=True, stdout=subprocess.DEVNULL)
        self.config.write_text(f"capacity = {capacity}\n{self.config.read_text()}")
        self.venue = Venue(self.config)
        self.load()
        # Relays are dear, so a small cluster has them only around one machine, which has a gate.
        self.cuttable = {self.venue.parts["gate-0"]["machine"]} if small else set(range(MACHINES))

    def relay_between(self, one, other):
        a, b = sorted(self.parts[name]["machine"] for name in (one, other))
        return f"relay-{a}-{b}" if a != b and self.cuttable & {a, b} else None

    def relays(self, machine):
        return [name for name in self.processes if name.startswith("relay") and str(machine) in name.split("-")]

    def bots(self, count, area):
        self.start_bots(self.folder, BOTS.format(count=count, area=area), "--players-per-connection", 25, "--threads", 2)

    def close(self):
        self.kill()
        shutil.rmtree(self.folder / "parts", ignore_errors=True)
