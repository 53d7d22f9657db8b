#!/usr/bin/env python3
"""Rewrites the tables of journal/runs/rehearsals.md from the reports in benchmarks/runs/."""

import json
import re
from pathlib import Path

BENCHMARKS = Path(__file__).parent.parent / "benchmarks"
HEAD = """| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
"""


def misses(report):
    def shorten(reason):
        return re.sub(r"^guard missed: | *\(at (most|least).*|, by \d+ ms at p99.*|(?<=\d\)):.*", "", reason)

    distinct = list(dict.fromkeys(map(shorten, report["reasons"])))
    return "; ".join(distinct if len(distinct) <= 4 else [*distinct[:3], f"{len(distinct) - 3} more"])


def row(path):
    report = json.loads(path.read_text())
    lag, ticks = report["finality_ms"], report["ticks"]
    cells = [
        f"[{path.stem}](../../benchmarks/{path.relative_to(BENCHMARKS)})",
        report["verdict"],
        " / ".join(f"{lag[at]:.0f}" for at in ("p50", "p99", "max")),
        f"{ticks['late']} ({ticks['late_outside_faults']})",
        f"{report['cluster']['server_cores']:.1f}",
        misses(report),
    ]
    return f"| {' | '.join(cells)} |\n"


def table(marker):
    return marker[1] + HEAD + "".join(map(row, sorted((BENCHMARKS / marker[2]).glob("*.json"))))


page = BENCHMARKS.parent / "journal/runs/rehearsals.md"
page.write_text(re.sub(r"(<!-- (runs/\S+) -->\n)(\|.*\n)*", table, page.read_text()))
