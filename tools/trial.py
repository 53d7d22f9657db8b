#!/usr/bin/env python3
"""What 10,000 players cost with each switch of this commit. Each argument is `SWITCH` or `SWITCH:GATES:THREADS`."""
import os, sys
from gate_cost import scenario
from rehearsal import Rehearsal
for variant in sys.argv[1:]:
    switch, *size = variant.split(":")
    os.environ[switch] = "1000"
    options = ["--nodes", "16"] + (["--gates", size[0], "--gate-threads", size[1]] if size else [])
    with Rehearsal("target/release/quayside", scenario(10000, 12, 10), options) as rehearsal:
        report, manifest = rehearsal.results()
    del os.environ[switch]
    gates = sum(part["cores"] for name, part in manifest["parts"].items() if name.startswith("gate"))
    print(f"{variant}: {report['verdict']} gates {gates:.2f} server {manifest['server_cores']:.2f} bots {manifest['bot_cores']:.2f}",
          f"provisional p99 {report['provisional_age_ms']['p99']:.0f}", " ".join(report["reasons"])[:130])
