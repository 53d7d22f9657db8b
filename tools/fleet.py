#!/usr/bin/env python3
"""Rehearses a scenario over many machines. See docs/running.md.

  arrange   once, anywhere: writes the show's folder, to be copied to every machine
  play      on every machine: runs its parts, and the bots of its gates, and then offers its record over HTTP
  gather    on one machine: fetches the records and joins them into a folder for `quayside check`

The machines' clocks must agree within a millisecond or two, as NTP makes them. Records are offered to anyone
who can reach the port, so use a private network.
"""

import argparse
import concurrent.futures
import functools
import http.client
import http.server
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

RECORD_PORT = 7399
# After the script: for the last answers, and for the archive to write the last ticks.
AFTERMATH_S = 12
# Real players take no time from their gate. When its machine turns slow, it must not wait behind its bots.
BOTS_GIVE_WAY = 7
NETWORK = ("bytes", "packets", "messages")


def arrange(args):
    """Gives the log and the gates machines of their own, so that no tick waits behind a busy gate."""
    hosts = args.hosts.split(",")
    command = [args.program, "init", "--hosts", args.hosts, "--scenario", args.scenario, "--out", args.show]
    for option in ("nodes", "gates", "shards"):
        command += [f"--{option}", str(getattr(args, option))]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    shutil.copy(args.scenario, args.show / "scenario.toml")

    first_gate = len(hosts) - args.gate_machines
    pools = {"sim": range(args.log_machines, first_gate), "gate": range(first_gate, len(hosts))}
    turns = {kind: itertools.cycle(pool) for kind, pool in pools.items()}
    log_turn = itertools.cycle(range(args.log_machines))
    ports = [itertools.count(RECORD_PORT + 1) for _ in hosts]

    def place(section):
        machine = next(turns.get(section["kind"], log_turn))
        text = re.sub(r"machine = \d+", f"machine = {machine}", section[0])
        return re.sub(r'"[^"]+:\d+"', lambda _: f'"{hosts[machine]}:{next(ports[machine])}"', text)

    config = args.show / "cluster.toml"
    config.write_text(re.sub(r"\[parts\.(?P<kind>\w+)-\d+\][^\[]*", place, config.read_text()))


def read_show(show):
    return (tomllib.loads((show / name).read_text()) for name in ("cluster.toml", "scenario.toml"))


def sleep_until(seconds):
    time.sleep(max(0, seconds - time.time()))


class Process:
    """A part or a troupe of bots, with what it has cost over all of its lives."""

    def __init__(self, command, log):
        self.command, self.log = command, log
        self.past_cpu_s, self.peak_bytes = 0, 0
        self.start()

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)

    def reap(self):
        """Waits for a process that was killed, and keeps its CPU time."""
        if self.child.returncode is None:
            _, status, used = os.wait4(self.child.pid, 0)
            self.child.returncode = os.waitstatus_to_exitcode(status)
            self.past_cpu_s += used.ru_utime + used.ru_stime

    def cpu_s(self):
        """So far. It also brings `peak_bytes` up to date."""
        if self.child.returncode is not None:
            return self.past_cpu_s
        # A child that has ended unasked still shows its times here, until it is waited for.
        stat, status = (Path(f"/proc/{self.child.pid}/{name}").read_text() for name in ("stat", "status"))
        if peak := re.search(r"VmHWM:\s+(\d+)", status):
            self.peak_bytes = max(self.peak_bytes, int(peak[1]) * 1024)
        return self.past_cpu_s + sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def traffic():
    """Bytes and packets that this machine has sent to others. By its busiest interface, as a tunnel shows them twice."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return max(((int(row[9]), int(row[10])) for row in rows if row[0] != "lo"), default=(0, 0))


class Counter:
    """One metric of some parts, added up from the first answer of each. A part may restart, or fail to answer."""

    def __init__(self, show, posts, name):
        self.token = (show / "keys" / "operator.token").read_text().strip()
        self.posts, self.name, self.last, self.total = posts, name, {}, 0

    def ask(self, monitor):
        request = urllib.request.Request(f"http://{monitor}/metrics", headers={"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.urlopen(request, timeout=1) as metrics:
                return int(re.search(rf"^quayside_{self.name}_total (\d+)", metrics.read().decode(), re.M)[1])
        except (OSError, http.client.HTTPException):
            return None

    def read(self):
        for monitor in (post["monitor"] for post in self.posts):
            if (count := self.ask(monitor)) is not None:
                last, self.last[monitor] = self.last.get(monitor, count), count
                self.total += count - last if count >= last else count
        return self.total

    def restart(self):
        """The parts count from nothing again."""
        self.last = dict.fromkeys(self.last, 0)


def await_handoff(show, parts):
    """Returns within a few milliseconds of a director proposing a plan. The report says whom it involved."""
    plans = Counter(show, [post for name, post in parts.items() if name.startswith("director-")], "plans")
    while not plans.read():
        pass


def play(args):
    config, scenario = read_show(args.show)
    start, parts = args.start / 1e6, config["parts"]
    for folder in ("events", "bots", "logs"):
        (args.out / folder).mkdir(parents=True, exist_ok=True)

    def launch(name, *words, niceness=0):
        command = ["nice", f"-n{niceness}", args.program, *map(str, words), "--config", args.show / "cluster.toml"]
        return Process(command, args.out / "logs" / f"{name}.log")

    mine = [name for name, post in parts.items() if post["machine"] == args.machine]
    if not mine:
        # Nobody would fetch its record, and it would still be on offer to the next show.
        return print(f"machine {args.machine} has no part in this show")

    running = {name: launch(name, "run", name, "--data", args.data, "--record", args.out / "events") for name in mine}
    gates = [name for name in parts if name.startswith("gate-")]
    troupes = args.bots if args.bots is not None else [gates.index(name) for name in mine if name in gates]
    shares = {part: 1 if gates[part] in mine else args.share for part in troupes}
    bots = {}
    for part, share in shares.items():
        words = ["bots", args.show / "scenario.toml", "--out", args.out / "bots", "--start", args.start]
        words += ["--seed", args.seed, "--part", part, "--of", len(gates), "--players-per-connection", share]
        bots[f"bots-{part}"] = launch(f"bots-{part}", *words, niceness=BOTS_GIVE_WAY)

    messages = Counter(args.show, [parts[name] for name in mine], "messages_sent")
    # Held while the processes and their count of messages are read or changed.
    accounts, strikes = threading.Lock(), []

    def sample(at):
        sleep_until(start + at)
        with accounts:
            used = {name: process.cpu_s() for name, process in (running | bots).items()}
            return time.time(), used, [*traffic(), messages.read()]

    def crash(at, lasts):
        # Peaks and counts die with a part. To read them just before the blow would spoil its aim.
        sample(at - 1)
        sleep_until(start + at)
        await_handoff(args.show, parts)
        with accounts:
            struck = time.time()
            for process in running.values():
                process.child.kill()
            for process in running.values():
                process.reap()
            messages.restart()
        sleep_until(struck + lasts)
        with accounts:
            strikes.append({"harm": "Kill", "machine": args.machine, "struck": struck, "undone": time.time(), "aimed": True})
            for process in running.values():
                process.start()

    if args.crash_in_handoff:
        threading.Thread(target=crash, args=args.crash_in_handoff, daemon=True).start()

    (began, before, sent_before), (ended, after, sent) = sample(scenario["warmup_s"]), sample(scenario["duration_s"])
    span = max(ended - began, 1e-3)
    costs = {
        name: {"cores": max(0, after[name] - before[name]) / span, "peak_resident_bytes": process.peak_bytes}
        for name, process in (running | bots).items()
    }
    rates = {what: max(0, now - then) / span for what, now, then in zip(NETWORK, sent, sent_before)}
    mishaps = [f"{name} ended with {it.child.returncode}" for name, it in bots.items() if it.child.wait() != 0]
    sleep_until(start + scenario["duration_s"] + AFTERMATH_S)
    # Never given back: the show is over, and a crash that is still waiting for its handoff must not strike now.
    accounts.acquire()
    if args.crash_in_handoff and not strikes:
        mishaps.append(f"the crash of machine {args.machine} never struck, or was not undone in time")
    deaths = [
        {"part": name, "at": int(time.time() * 1e6), "status": str(process.child.returncode), "excused": False,
         "last_words": process.log.read_text()[-2000:]}
        for name, process in running.items()
        if process.child.poll() is not None
    ]
    for process in running.values():
        process.child.send_signal(signal.SIGINT)
    for process in running.values():
        process.child.wait()

    summary = {"costs": costs, "sent_a_second": rates, "deaths": deaths, "mishaps": mishaps, "strikes": strikes}
    offer(args, summary | {"share": max(shares.values(), default=1)})


def offer(args, summary):
    offered = args.out / "offered"
    offered.mkdir(exist_ok=True)
    (args.out / f"machine-{args.machine}.json").write_text(json.dumps(summary))
    with tarfile.open(offered / "partial", "w") as record:
        for path in [*args.out.iterdir(), args.show / "history"]:
            if path != offered and path.exists():
                record.add(path, path.name)
    (offered / "partial").rename(offered / "record.tar")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=offered)
    with http.server.HTTPServer(("", RECORD_PORT), handler) as server:
        server.handle_request()


def as_strike(blow, start, parts):
    """A fault that hit a whole machine, as a manifest has it."""
    due = {"secs": int(blow["struck"] - start / 1e6), "nanos": 0}
    harm = {"Cut": {"one_way": False}} if blow["harm"] == "Cut" else blow["harm"]
    fault = {"at": due, "harm": harm, "target": "Machine", "count": 1, "pick": "BySeed", "in_handoff": "aimed" in blow}
    victims = [name for name, post in parts.items() if post["machine"] == blow["machine"]]
    return {"fault": fault, "due": due, "victims": victims} | {key: int(blow[key] * 1e6) for key in ("struck", "undone")}


def gather(args):
    config, scenario = read_show(args.show)
    hosts = {post["inner"].rsplit(":", 1)[0] for post in config["parts"].values()}
    for folder in ("events", "bots", "logs", "history/segments", "history/checkpoints"):
        (args.out / folder).mkdir(parents=True, exist_ok=True)

    def fetch(host):
        for _ in range(args.patience):
            try:
                with urllib.request.urlopen(f"http://{host}:{RECORD_PORT}/record.tar", timeout=60) as stream:
                    return tarfile.open(fileobj=stream, mode="r|").extractall(args.out, filter="data")
            except OSError:
                time.sleep(1)
        return f"{host} offered no record"

    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as pool:
        missing = [failure for failure in pool.map(fetch, hosts) if failure]
    machines = [json.loads(path.read_text()) for path in args.out.glob("machine-*.json")]
    if not machines:
        raise SystemExit(f"No machine offered a record on port {RECORD_PORT} in {args.patience} s. Is `play` still running?")
    costs = {name: cost for machine in machines for name, cost in machine["costs"].items()}
    parts = {name: cost for name, cost in costs.items() if name in config["parts"]}
    server_cores = sum(cost["cores"] for cost in parts.values())
    blows = json.loads(args.strikes.read_text()) if args.strikes else []
    blows = sorted(blows + [blow for machine in machines for blow in machine["strikes"]], key=lambda it: it["struck"])
    manifest = {
        "seed": args.seed,
        "players_per_connection": max(machine["share"] for machine in machines),
        "start": args.start,
        "end": args.start + int((scenario["duration_s"] + 1) * 1e6),
        "strikes": [as_strike(blow, args.start, config["parts"]) for blow in blows],
        "deaths": [death for machine in machines for death in machine["deaths"]],
        "mishaps": missing + [mishap for machine in machines for mishap in machine["mishaps"]],
        "server_cores": server_cores,
        "bot_cores": sum(cost["cores"] for cost in costs.values()) - server_cores,
        "parts": parts,
        "network": {what: sum(machine["sent_a_second"][what] for machine in machines) for what in NETWORK},
    }
    (args.out / "manifest.json").write_text(json.dumps(manifest, indent=1))
    for name in ("cluster.toml", "scenario.toml"):
        shutil.copy(args.show / name, args.out)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def command(action):
        options = commands.add_parser(action.__name__)
        options.set_defaults(action=action)
        options.add_argument("--show", type=Path, required=True, help="the show's folder")
        options.add_argument("--program", default="target/release/quayside")
        if action is not arrange:
            options.add_argument("--start", type=int, required=True, help="the script's start, as `date +%%s%%6N`")
            options.add_argument("--seed", type=int, required=True)
            options.add_argument("--out", type=Path, required=True, help="the folder for the record")
        return options

    options = command(arrange)
    options.add_argument("--scenario", required=True)
    options.add_argument("--hosts", required=True, help="the log's machines first and the gates' last, with commas")
    for count in ("nodes", "gates", "shards", "log-machines", "gate-machines"):
        options.add_argument(f"--{count}", type=int, required=True)
    options = command(play)
    options.add_argument("--machine", type=int, required=True, help="its place among the hosts, from 0")
    options.add_argument("--data", type=Path, required=True, help="the folder for the parts' disks")
    options.add_argument("--bots", type=int, nargs="*", help="the gates whose bots run here [default: its own]")
    options.add_argument("--share", type=int, default=1, metavar="K", help="for bots whose gate is on another machine")
    options.add_argument("--crash-in-handoff", type=float, nargs=2, metavar=("AT_S", "FOR_S"), help="kills its parts")
    options = command(gather)
    options.add_argument("--strikes", type=Path, help='your faults: [{"harm", "machine", "struck", "undone"}]')
    options.add_argument("--patience", type=int, default=90, help="seconds to wait for a machine's record")
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
