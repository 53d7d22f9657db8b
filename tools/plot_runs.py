#!/usr/bin/env python3
"""Draws scaling.png, growth.png and long-night.png in benchmarks/ from the kept runs. Needs matplotlib."""

import csv
import json
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

BENCHMARKS = Path(__file__).parent.parent / "benchmarks"
KINDS = ("gate", "sim", "log")


def sweep(row, reports, along, label):
    reports = sorted(reports, key=along)
    steps = [along(report) for report in reports]

    def draw(axes, name, figure, **style):
        axes.plot(steps, [figure(report) for report in reports], marker="o", label=name, **style)

    lag, cores, network = row
    for at in ("max", "p99", "p50"):
        draw(lag, at, lambda report: report["finality_ms"][at])
    lag.axhline(400, color="red", linewidth=0.8)
    lag.set(title="Finality, ms", ylim=(300, max(420, lag.get_ylim()[1])))
    draw(cores, "all", lambda report: report["cluster"]["server_cores"], color="black")
    for kind in KINDS:
        draw(cores, kind, lambda report: report["cluster"]["costs"][kind]["cores"])
    cores.set(title="Server cores", ylim=0)
    for what, unit, name in (("packets", 1e3, "1,000 packets"), ("bytes", 1e6, "MB")):
        draw(network, name, lambda report: report["cluster"]["network_per_s"][what] / unit)
    network.set(title="Between machines, a second", ylim=0)
    for axes in row:
        axes.set(xlabel=label, xlim=0)
        axes.legend(frameon=False)
        axes.grid(alpha=0.3)


def scaling():
    reports = [json.loads(path.read_text()) for path in BENCHMARKS.glob("runs/scaling/*.json")]
    players, nodes = (lambda it: it["players"]["wanted"]), (lambda it: it["cluster"]["sim_nodes"])
    figure, rows = plt.subplots(2, 3, figsize=(13, 7), layout="constrained")
    sweep(rows[0], [it for it in reports if nodes(it) == 400], players, "players, with 400 nodes")
    sweep(rows[1], [it for it in reports if players(it) == 40_000], nodes, "nodes, with 40,000 players")
    figure.savefig(BENCHMARKS / "scaling.png", dpi=80)


def growth():
    paths = sorted(BENCHMARKS.glob("runs/with-partners/growth/*.json"))
    sixty = [path for path in paths if "60-gates" in path.name]
    in_proportion = [path for path in paths if path not in sixty] + sixty[-1:]
    figure, rows = plt.subplots(2, 3, figsize=(13, 7), layout="constrained")
    for row, paths, label in zip(rows, (sixty, in_proportion), ("60 gates", "a gate for 667")):
        reports = [json.loads(path.read_text()) for path in paths]
        sweep(row, reports, lambda it: it["players"]["wanted"], f"players, with {label}")
    figure.savefig(BENCHMARKS / "growth.png", dpi=80)


def long_night():
    most = {column: defaultdict(lambda: defaultdict(int)) for column in ("memory_bytes", "disk_bytes")}
    for row in csv.DictReader(open(BENCHMARKS / "long-night.csv")):
        kind, minute = row["part"].rstrip("-0123456789"), int(row["seconds"]) / 60
        for column, kinds in most.items():
            if kind != "history" and int(row[column]):
                kinds[kind][minute] = max(kinds[kind][minute], int(row[column]) / 1e6)
    figure, row = plt.subplots(1, 2, figsize=(13, 4), layout="constrained")
    for axes, title, kinds in zip(row, ("Memory", "Live disk"), most.values()):
        for kind, series in kinds.items():
            axes.plot(series.keys(), series.values(), label=kind, linewidth=1)
        axes.set(title=f"{title} of the largest process of each kind, MB", xlabel="minutes", ylim=0)
        axes.legend(frameon=False, ncols=3)
        axes.grid(alpha=0.3)
    figure.savefig(BENCHMARKS / "long-night.png", dpi=80)


scaling()
growth()
long_night()
