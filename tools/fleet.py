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
import time
import tomllib
import urllib.request
from pathlib import Path

RECORD_PORT = 7399
# After the script: for the last answers, and for the archive to write the last ticks.
AFTERMATH_S = 12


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
    """Bytes and packets that this machine has sent to others, by interface."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {row[0]: (int(row[9]), int(row[10])) for row in rows if row[0] != "lo"}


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
    running = {name: launch(name, "run", name, "--data", args.data, "--record", args.out / "events") for name in mine}
    gates = [name for name in parts if name.startswith("gate-")]
    bots = {}
    for part in args.bots if args.bots is not None else [gates.index(name) for name in mine if name in gates]:
        words = ["bots", args.show / "scenario.toml", "--out", args.out / "bots", "--start", args.start]
        words += ["--seed", args.seed, "--part", part, "--of", len(gates)]
        bots[f"bots-{part}"] = launch(f"bots-{part}", *words)

    def sample(at):
        sleep_until(start + at)
        return time.time(), {name: usage(child.pid) for name, child in (running | bots).items()}, traffic()

    (began, before, sent_before), (ended, after, sent) = sample(scenario["warmup_s"]), sample(scenario["duration_s"])
    span = max(ended - began, 1e-3)
    costs = {
        name: {"cores": (after[name][0] - before[name][0]) / span, "peak_resident_bytes": after[name][1]}
        for name in after
        if before[name] and after[name]
    }
    rates = {link: [(now - then) / span for now, then in zip(sent[link], sent_before[link])] for link in sent}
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

    summary = {"costs": costs, "sent_a_second": rates, "deaths": deaths, "mishaps": mishaps}
    offer(args, summary)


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
    manifest = {
        "seed": args.seed,
        "players_per_connection": 1,
        "start": args.start,
        "end": args.start + int((scenario["duration_s"] + 1) * 1e6),
        "strikes": json.loads(args.strikes.read_text()) if args.strikes else [],
        "deaths": [death for machine in machines for death in machine["deaths"]],
        "mishaps": missing + [mishap for machine in machines for mishap in machine["mishaps"]],
        "server_cores": server_cores,
        "bot_cores": sum(cost["cores"] for cost in costs.values()) - server_cores,
        "parts": parts,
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
    options = command(gather)
    options.add_argument("--strikes", type=Path, help="the faults that you caused, as in a manifest.json")
    options.add_argument("--patience", type=int, default=90, help="seconds to wait for a machine's record")
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
