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


def usage(pid):
    """CPU seconds so far and peak resident bytes, or None if the process has gone."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        peak = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak[1]) * 1024
    except (OSError, TypeError):
        return None


def traffic():
    """Bytes and packets that this machine has sent to others. By its busiest interface, as a tunnel shows them twice."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return max(((int(row[9]), int(row[10])) for row in rows if row[0] != "lo"), default=(0, 0))


def counter(show, post, name):
    """One of a part's metrics, or 0 if the part does not answer."""
    token = (show / "keys" / "operator.token").read_text().strip()
    request = urllib.request.Request(f"http://{post['monitor']}/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=1) as metrics:
            return int(re.search(rf"^quayside_{name}_total (\d+)", metrics.read().decode(), re.M)[1])
    except OSError:
        return 0


def await_handoff(show, parts):
    """Returns within a few milliseconds of a director proposing a plan. The report says whom it involved."""
    directors = [post for name, post in parts.items() if name.startswith("director-")]
    plans = (sum(counter(show, post, "plans") for post in directors) for _ in itertools.count())
    before = next(plans)
    next(now for now in plans if now > before)


def play(args):
    config, scenario = read_show(args.show)
    start, parts = args.start / 1e6, config["parts"]
    for folder in ("events", "bots", "logs"):
        (args.out / folder).mkdir(parents=True, exist_ok=True)

    def launch(name, *words):
        log = open(args.out / "logs" / f"{name}.log", "a")
        command = [args.program, *map(str, words), "--config", args.show / "cluster.toml"]
        return subprocess.Popen(command, stdout=log, stderr=log)

    mine = [name for name, post in parts.items() if post["machine"] == args.machine]
    if not mine:
        # Nobody would fetch its record, and it would still be on offer to the next show.
        return print(f"machine {args.machine} has no part in this show")

    def launch_parts():
        return {name: launch(name, "run", name, "--data", args.data, "--record", args.out / "events") for name in mine}

    running, strikes = launch_parts(), []
    gates = [name for name in parts if name.startswith("gate-")]
    bots = {}
    for part in args.bots if args.bots is not None else [gates.index(name) for name in mine if name in gates]:
        words = ["bots", args.show / "scenario.toml", "--out", args.out / "bots", "--start", args.start]
        words += ["--seed", args.seed, "--part", part, "--of", len(gates), "--players-per-connection", 1 if gates[part] in mine else args.share]
        bots[f"bots-{part}"] = launch(f"bots-{part}", *words)

    def crash(at, lasts):
        sleep_until(start + at)
        await_handoff(args.show, parts)
        struck = time.time()
        for child in running.values():
            child.kill()
        sleep_until(struck + lasts)
        strikes.append({"harm": "Kill", "machine": args.machine, "struck": struck, "undone": time.time(), "aimed": True})
        running.update(launch_parts())

    if args.crash_in_handoff:
        threading.Thread(target=crash, args=args.crash_in_handoff, daemon=True).start()

    def sample(at):
        sleep_until(start + at)
        used = {name: usage(child.pid) for name, child in (running | bots).items()}
        return time.time(), used, [*traffic(), sum(counter(args.show, parts[name], "messages_sent") for name in mine)]

    (began, before, sent_before), (ended, after, sent) = sample(scenario["warmup_s"]), sample(scenario["duration_s"])
    span = max(ended - began, 1e-3)
    costs = {
        name: {"cores": max(0, after[name][0] - before[name][0]) / span, "peak_resident_bytes": after[name][1]}
        for name in after
        if before[name] and after[name]
    }
    rates = {what: max(0, now - then) / span for what, now, then in zip(NETWORK, sent, sent_before)}
    mishaps = [f"{name} ended with {child.returncode}" for name, child in bots.items() if child.wait() != 0]
    sleep_until(start + scenario["duration_s"] + AFTERMATH_S)
    deaths = [
        {"part": name, "at": int(time.time() * 1e6), "status": str(child.returncode), "excused": False,
         "last_words": (args.out / "logs" / f"{name}.log").read_text()[-2000:]}
        for name, child in running.items()
        if child.poll() is not None
    ]
    for child in running.values():
        child.send_signal(signal.SIGINT)
    for child in running.values():
        child.wait()

    summary = {"costs": costs, "sent_a_second": rates, "deaths": deaths, "mishaps": mishaps, "strikes": strikes}
    offer(args, summary | {"share": args.share})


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
