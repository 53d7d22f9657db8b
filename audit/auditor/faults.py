"""The faults of a local audit, struck one after another by signals and on the parts' folders."""

import shutil
import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from .waiting import OUTAGE_S
from .watch import wait_for
from .wire import now

# Not a deadline: only how long to wait before calling the venue stuck.
STUCK_S = 90


class Saboteur:
    def __init__(self, cluster, watch, rest_ticks):
        self.cluster, self.watch, self.rest_ticks, self.faults = cluster, watch, rest_ticks, []

    def strike(self, do, parts, begin, end, seconds=2.5, majority_lost=False):
        print(f"  {do}: {' '.join(parts)}", flush=True)
        struck = now()
        begin()
        time.sleep(seconds)
        # On a busy computer the witness may need longer.
        wait_for(lambda: all(self.watch.polls[name][-1][0] > struck for name in parts), 10)
        undone = now()
        end()
        self.faults.append({"do": do, "parts": parts, "struck": struck, "undone": undone, "majority_lost": majority_lost})
        if not self.watch.advances(self.rest_ticks, STUCK_S):
            raise TimeoutError(f"the venue did not go on after {do} of {' '.join(parts)}")

    def kill(self, parts, do="kill", meanwhile=lambda: None, **options):
        def begin():
            self.cluster.kill(parts)
            meanwhile()

        self.strike(do, parts, begin, lambda: self.cluster.start(parts), **options)

    def freeze(self, do, parts, processes, **options):
        signal = self.cluster.signal
        self.strike(do, parts, lambda: signal(processes, SIGSTOP), lambda: signal(processes, SIGCONT), **options)

    def pause(self, parts, **options):
        self.freeze("pause", parts, parts, **options)

    def stall(self, parts):
        """A pause that ends just as clients give up on a gate."""

        def begin():
            self.cluster.signal(parts, SIGSTOP)
            time.sleep(0.9)
            self.cluster.signal(parts, SIGCONT)

        self.strike("stall", parts, begin, lambda: None, seconds=0)

    def restart(self, parts):
        """A kill with a supervisor that starts the part again at once."""
        self.strike("restart", parts, lambda: (self.cluster.kill(parts), self.cluster.start(parts)), lambda: None, seconds=0)

    def cut(self, machine):
        """Players still reach the machine's gate, which can do nothing for them."""
        self.freeze("cut", self.cluster.venue.on_machine(machine), self.cluster.relays(machine), seconds=3.5)

    def wipe(self, parts):
        self.kill(parts, "wipe", lambda: [shutil.rmtree(self.cluster.disk(name)) for name in parts])

    def drain(self, gate):
        """A gate that is asked to leave sends its players `Move`."""

        def begin():
            self.cluster.signal([gate], SIGTERM)
            if not wait_for(lambda: self.cluster.processes[gate].poll() is not None, STUCK_S):
                raise TimeoutError(f"{gate} did not end when it was asked to")

        self.strike("drain", [gate], begin, lambda: self.cluster.start([gate]), seconds=0.5)

    def slow(self, gate):
        """A gate that runs for a tenth of the time has no rest, and sends its players to a named one. If it copes, it gets less."""
        before = self.watch.metric(gate, "quayside_sent_on_total")

        def begin():
            for runs in (0.005, 0.003, 0.002):
                for _ in range(100):
                    self.cluster.signal([gate], SIGSTOP)
                    time.sleep(0.05 - runs)
                    self.cluster.signal([gate], SIGCONT)
                    time.sleep(runs)
                if self.watch.metric(gate, "quayside_sent_on_total") > before:
                    return

        self.strike("slow", [gate], begin, lambda: None, seconds=0)

    def old_disk(self, name):
        """Copies a part's folder while it is paused. Returns what puts the copy back."""
        disk, copy = self.cluster.disk(name), self.cluster.disk(f"{name}.old")

        def begin():
            self.cluster.signal([name], SIGSTOP)
            time.sleep(0.2)
            shutil.copytree(disk, copy)

        def put_back():
            shutil.rmtree(disk)
            copy.rename(disk)

        self.strike("pause", [name], begin, lambda: self.cluster.signal([name], SIGCONT))
        return put_back

    def leader(self, group):
        return self.watch.most(group, "leads")

    def machine_of(self, name):
        return self.cluster.venue.parts[name]["machine"]

    def run(self, crowd, thorough):
        self.break_things(thorough)
        wait_for(lambda: crowd.sitters[1], STUCK_S)
        self.drain(self.cluster.venue.gates[1])
        if thorough:
            self.slow(self.cluster.venue.gates[2])
        for fault in (self.pause, self.kill, self.stall, self.restart) if thorough else (self.pause, self.kill):
            wait_for(lambda: sum(crowd.partnered) >= len(self.cluster.venue.gates), STUCK_S)
            fault([max(zip(crowd.partnered, self.cluster.venue.gates))[1]])

    def stop_finality(self):
        """With no director no tick becomes final, though every group of the log has its majority."""
        self.kill([name for name in self.cluster.venue.parts if name.startswith("director")], seconds=OUTAGE_S)

    def break_things(self, thorough):
        """No group has two old disks at once: only one replica of each ever gets one."""
        venue, owner = self.cluster.venue, lambda: self.watch.most("sim", "bodies")
        control, shard = self.leader("control"), self.leader("shard1" if thorough else "shard0")
        rewind_control, rewind_shard = self.old_disk(control), self.old_disk(shard)
        self.kill(venue.on_machine(self.machine_of(owner())))
        self.cut(self.machine_of(self.leader("shard0") if thorough else "gate-0"))
        self.wipe([self.leader("shard0") if thorough else shard, "archive-0"])
        self.kill([shard], "rewind", rewind_shard)
        self.pause([owner(), self.leader("director"), venue.gates[0]])
        self.kill(list(venue.parts), "power", rewind_control, majority_lost=True)
        if not thorough:
            return
        self.kill([owner()])
        self.kill([self.leader("director")])
        self.kill([venue.gates[1]])
        self.kill([self.leader("control")])
        self.pause(venue.on_machine(self.machine_of(self.leader("control"))))
        self.cut(self.machine_of(self.leader("control")))
        self.wipe([control])
        self.kill([name for name in venue.parts if name.startswith("sim")][1:])
        self.pause(["shard0-0", "shard0-1"], seconds=4, majority_lost=True)
        self.kill(list(venue.parts), "power", majority_lost=True)
