#!/usr/bin/env python3
"""Rehearses a scenario on this computer, and says in a few lines what each kind of part cost.

    tools/cost.py target/release/quayside scenarios/short-peak.toml --nodes 400 --players-per-connection 200

Options that it does not know go to `quayside rehearse`.
"""

import argparse
import collections
import os
import re
import resource
import subprocess
import time
from pathlib import Path

from rehearsal import Rehearsal, children

# A sim node that takes less of a core than this is a spare.
SPARE_CORES = 0.01
SPREADS = ["finality_ms", "ack_extra_ms", "provisional_age_ms", "final_age_ms"]


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of every crowd")
    parser.add_argument("--server-cores", type=int, help="confines the cluster to so many, and the bots to the rest")
    parser.add_argument("--profile", nargs="+", default=[], metavar="PART", help="such as bots or sim; needs perf")
    parser.add_argument("--functions", type=int, default=12, help="how many of each profile to print")
    return parser.parse_known_args()


def ticks_by_state():
    return [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]


def kind_of(name):
    return re.match("[a-z]+", name)[0]


def kinds_by_process(rehearsal):
    return {process: kind_of(name) for process, name in children(rehearsal.process).items()}


def confine(rehearsal, server_cores):
    cores = sorted(os.sched_getaffinity(0))
    for process, kind in kinds_by_process(rehearsal).items():
        for thread in os.listdir(f"/proc/{process}/task"):
            os.sched_setaffinity(int(thread), cores[server_cores:] if kind == "bots" else cores[:server_cores])


def profile(rehearsal):
    """Samples every core for four seconds, and counts each kind of part's functions."""
    data = str(rehearsal.folder / "perf.data")
    subprocess.run(["perf", "record", "-q", "-a", "-F", "499", "-o", data, "sleep", "4"], check=True)
    kinds = kinds_by_process(rehearsal)
    rehearsal.process.wait()
    counts = collections.defaultdict(collections.Counter)
    for line in subprocess.check_output(["perf", "script", "-i", data, "-F", "pid,ip,sym"], text=True).splitlines():
        pid, address, function = line.split(maxsplit=2)
        function = re.sub(r"::(__Fearless.*|\{\{closure}})|[<>]", "", function).split("::")[-2:]
        counts[kinds.get(pid)]["::".join(function)[-24:]] += 1
        counts[kinds.get(pid)]["KERNEL"] += address.startswith("ffff")
    return counts


def print_costs(manifest):
    costs = collections.defaultdict(list)
    for name, cost in manifest["parts"].items():
        is_spare = kind_of(name) == "sim" and cost["cores"] < SPARE_CORES
        costs["spare" if is_spare else kind_of(name)].append(cost)
    for kind, parts in costs.items():
        cores, megabytes = [it["cores"] for it in parts], max(it["peak_resident_bytes"] for it in parts) / 1e6
        print(f"{len(parts)} {kind} {sum(cores):.2f} (most {max(cores):.2f}, {megabytes:.0f} MB)", end="; ")
    print(f"server {manifest['server_cores']:.2f}; bots {manifest['bot_cores']:.2f}")


def print_outcome(report, log):
    print(report["verdict"], f"joined {report['players']['joined']}, late {report['ticks']['late']};", end=" ")
    print("; ".join(f"{name[:-3]} {report[name]['p99']:.0f}/{report[name]['max']:.0f}" for name in SPREADS), end="; ")
    print(f"kbit {report['kbit_per_player']['p99']:.0f}/{report['kbit_per_player']['max']:.1f}")
    complaints = re.findall(r"(?:overload |guard missed: |bots fell |^  P[0-9]+ )(.*)", log, re.MULTILINE)
    print("; ".join(re.sub(r" \(at .*", "", it) for it in complaints)[:420])


def main():
    given, others = options()
    script = given.scenario.read_text()
    script = re.sub(r"(?m)^count = (\d+)", lambda count: f"count = {round(int(count[1]) * given.scale)}", script)
    warm_s, end_s = (float(re.search(rf"{key}_s = (\S+)", script)[1]) for key in ["warmup", "duration"])
    with Rehearsal(given.program, script, others) as rehearsal:
        while not (rehearsal.out / "logs/bots-0.log").exists():
            if rehearsal.process.poll() is not None:
                raise SystemExit(rehearsal.log.read_text())
            time.sleep(0.1)

        # The script starts up to three seconds after the bots do.
        started = time.monotonic()
        time.sleep(2)
        if given.server_cores:
            confine(rehearsal, given.server_cores)
        time.sleep(warm_s + 1)
        before = ticks_by_state()
        time.sleep(max(end_s - warm_s - (8 if given.profile else 3), 1))
        spent = [after - before for before, after in zip(before, ticks_by_state())]
        counts = profile(rehearsal) if given.profile else {}
        report, manifest = rehearsal.results()

        print_costs(manifest)
        print_outcome(report, rehearsal.log.read_text())
        idle, stolen = (spent[3] + spent[4]) / sum(spent), spent[7] / sum(spent)
        gigabytes = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1e6
        after_s = time.monotonic() - started - end_s
        print(f"idle {idle:.0%}, stolen {stolen:.0%}; {after_s:.0f} s after the script; largest process {gigabytes:.1f} GB")
        for kind in given.profile:
            total = counts[kind].total() - counts[kind]["KERNEL"]
            shares = (f"{name} {100 * count / total:.1f}" for name, count in counts[kind].most_common(given.functions))
            print(f"{kind}:", ", ".join(shares))


if __name__ == "__main__":
    main()
