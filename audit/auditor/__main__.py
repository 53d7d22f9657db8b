"""Audits Quayside from outside, against every promise that a client can see. See docs/audit.md."""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from . import add_program, need_program, record, show, verdict

STORIES = "The stories have options of their own: `audit/run players --help`, `audit/run operators --help`, `audit/run quick --help`."


def parse():
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__, epilog=STORIES)
    add = parser.add_argument
    add_program(parser)
    # Gains a run of about 110 s, not six minutes, that a busy computer can pass. Off, because it holds no deadline. Turn it
    # on in CI. The journal has no page on it.
    add("--safety", action="store_true", help="a short, light run that asserts no deadline")
    # Gains a check of the wait and the catching up. Off, because it needs a quiet computer. Turn it on after a change to
    # those. No gain was measured, and the journal has no page on it.
    add("--outage", action="store_true", help="with --safety: begin with 30 s in which no tick can become final")
    add("--out", type=Path, help="keep the record in this new folder (by default it is kept only on failure)")
    add("--players", type=int, help="the audit's own (240, or 20 with --safety)")
    add("--bots", type=int, help="background load in a local run (1,000, or none with --safety)")
    add("--area", type=json.loads, default=[80, 15, 120, 40], help="where players walk: [x0,y0,x1,y1]")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--attach", type=Path, metavar="CONFIG", help="play against a cluster that is already running")
    add("--seconds", type=float, default=120, help="with --attach: how long to play once faults may begin")
    # Gains an audit beside players who come and go. Off, because it drops the count of heads, which finds a lost body. Turn
    # it on only beside such players. No gain was measured, and the journal has no page on it.
    add("--others-vary", action="store_true", help="with --attach: others come or go, so do not count heads")
    add("--check", type=Path, metavar="DIR", help="only check a kept record")
    add("--faults", type=Path, metavar="FILE", help="the faults that were caused from outside, as JSON lines")
    add("--history", metavar="DIR", help="the archives' store, gathered in one folder")
    options = parser.parse_args()
    need_program(parser, options)
    if options.outage and (options.attach or not options.safety):
        parser.error("--outage is for a local run with --safety")
    if options.attach and not options.out:
        parser.error("--attach needs --out")
    if options.out and options.out.exists() and any(options.out.iterdir()):
        parser.error(f"{options.out} is not empty")
    options.players = options.players or (20 if options.safety else 240)
    options.switchers = 6 if options.safety else 16
    options.bots = (0 if options.safety else 1000) if options.bots is None else options.bots
    return options


def main():
    options = parse()
    keep = options.check or options.out
    options.out = (keep or Path(tempfile.mkdtemp(prefix="quayside-audit-"))).resolve()
    if not options.check:
        options.out.mkdir(parents=True, exist_ok=True)
        print(f"Recording in {options.out}, with seed {options.seed}.", flush=True)
        # So that the cluster is stopped too. The checker's workers must not inherit this, or they may hang at their end.
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        (show.attached if options.attach else show.local)(options)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if options.attach and not (options.faults and options.history):
        print(f"Recorded, not checked. Now: audit/run --check {options.out} --faults FILE --history DIR")
        return 0
    history = Path(options.history or options.out / "cluster/history").resolve()
    passed = verdict.judge(record.load(options.out, options.faults, options.program, history), options.out)
    if passed and not keep:
        shutil.rmtree(options.out)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
