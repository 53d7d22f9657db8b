#!/usr/bin/env python3
"""Makes every picture and plot of docs/crowd.md. Needs cargo, numpy and matplotlib."""

import os
import subprocess
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

import animation
import claims
import pictures
import plots

ROOT = Path(__file__).resolve().parents[2]


def table(path):
    return np.genfromtxt(path, delimiter=",", names=True)


def films():
    """For each scene, its bodies by frame and then by person."""
    with tempfile.TemporaryDirectory() as folder:
        command = ["cargo", "run", "-p", "quayside-world", "--example", "snapshots", "--", folder]
        subprocess.run(command, cwd=ROOT, check=True)
        tables = {path.stem: table(path) for path in Path(folder).iterdir()}
    return {name: rows.reshape(int(rows["frame"].max()) + 1, -1) for name, rows in tables.items()}


def figures():
    """The tables that the crowd's tests write."""
    with tempfile.TemporaryDirectory() as folder:
        command = ["cargo", "test", "-p", "quayside-world", "--lib", "tests::crowd"]
        subprocess.run(command, cwd=ROOT, check=True, env=os.environ | {"FIGURES": folder})
        return {path.stem: table(path) for path in Path(folder).iterdir()}


def save(name, figure):
    options = {"quality": 88} if name.endswith(".jpg") else {"optimize": True}
    figure.savefig(ROOT / "docs/images" / name, dpi=150, pil_kwargs=options)


def main():
    plt.rcParams.update(plots.STYLE)
    film, tables = films(), figures()
    for plot in claims.ALL:
        save(f"crowd-{plot.__name__.replace('_', '-')}.png", plot(tables))
    animation.save(film["show"], ROOT / "docs/images/crowd.gif", frames_a_second=10)
    save("shove-through-a-row.png", plots.row(table(ROOT / "crowd-data/push-row-open.csv"), film["row"]))
    save("entrance-gate.png", plots.gate(table(ROOT / "crowd-data/entrance-gate.csv"), film["gate"]))
    save("pit.jpg", pictures.pit(film["pit"]))
    save("pit-by-lot.jpg", pictures.lots(film["pit"]))
    save("surfer.jpg", pictures.surfer(film["surfer"]))


if __name__ == "__main__":
    main()
