"""Runs the tests. Start it by `./test`, which first installs what they need."""

import argparse
import os
import shutil
import signal
import sys

from .report import Report
from .scheduler import Scheduler
from .suite import TARGET, Suite


def main() -> int:
    parser = argparse.ArgumentParser(prog="./test", description="Runs every test, unless it is told which.")
    parser.add_argument(
        "parts",
        nargs="*",
        metavar="quick | PART[:WORD]",
        help="a part of the summary, such as gate, processes, web or audit. With a word, only its jobs whose names have that",
    )
    parser.add_argument("--rounds", type=int, default=1, help="run each test so many times")
    options = parser.parse_args()
    is_quick, chosen = options.parts == ["quick"], dict[str, list[str]]()
    for part, _, word in (it.partition(":") for it in options.parts if not is_quick):
        chosen.setdefault(part, []).append(word)

    logs = TARGET / "test-logs"
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    report = Report(logs)
    scheduler = Scheduler(logs, report.tell)
    print(f"Running on {len(scheduler.cores)} cores.")
    if not scheduler.own_network:
        print("This machine gives no network namespaces, so tests in real time share its ports, and run one at a time.")
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    try:
        scheduler.run(Suite(chosen, is_quick, options.rounds).jobs())
    finally:
        passed = report.close(int(os.environ.get("QUAYSIDE_SET_UP_S", 0)))
    if unknown := set(chosen) - {it.job.part for it in report.jobs}:
        parser.error(f"no test was found in: {', '.join(sorted(unknown))}")
    return int(not passed)


sys.exit(main())
