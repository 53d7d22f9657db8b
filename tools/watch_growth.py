#!/usr/bin/env python3
"""Runs a rehearsal, and notes every half minute how much memory and disk each of its parts holds.

  tools/watch_growth.py growth.csv target/release/quayside rehearse scenarios/long-night.toml --out runs/night
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from rehearsal import children

EVERY_S = 30


def parts_of(rehearsal):
    """The name and resident bytes of each part that the rehearsal has started."""
    for process, name in children(rehearsal).items():
        try:
            resident = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process}/status").read_text())
        except OSError:
            continue
        if resident and name != "bots":
            yield name, int(resident[1]) * 1024


def bytes_under(folder):
    total = 0
    for parent, _, files in os.walk(folder):
        for name in files:
            try:
                total += os.stat(os.path.join(parent, name)).st_blocks * 512
            except FileNotFoundError:
                pass
    return total


def main():
    table, command = open(sys.argv[1], "w", buffering=1), sys.argv[2:]
    out = Path(command[command.index("--out") + 1])
    rehearsal, began = subprocess.Popen(command), time.monotonic()
    print("seconds,part,memory_bytes,disk_bytes", file=table)
    while True:
        try:
            sys.exit(rehearsal.wait(EVERY_S))
        except subprocess.TimeoutExpired:
            now = round(time.monotonic() - began)
        for part, memory in sorted(parts_of(rehearsal)):
            print(now, part, memory, sum(map(bytes_under, out.glob(f"*/{part}"))), sep=",", file=table)
        print(now, "history", 0, bytes_under(out / "history"), sep=",", file=table)


if __name__ == "__main__":
    main()
