#!/usr/bin/env python3
"""Measures the wave from outside, with no code of the server's. Needs numpy.

    quayside rehearse scenarios/shove-wave.toml --nodes 4 --players-per-connection 50 --out run
    quayside replay run --export run/bodies.csv --every 6
    tools/crowd/wave.py run/bodies.csv

A real run has no twin in which nobody shoves, and the pit's own sway is as large as the wave. So this takes the mean of
eight shoves, and gives how far that moves toward the stage from its hindmost point after the shove.
"""

import sys

import numpy as np
from measure import Export

SHOVES = range(28, 78, 7)


def path(export, second, ahead):
    """Centimetres toward the stage, each 0.2 s for 5 s, of 30 people so many metres ahead of the shovers."""
    patch = np.argsort(np.abs(export.at(second) - complex(100, 24 - ahead)))[:30]
    return [-100 * export.at(second + after)[patch].imag.mean() for after in np.arange(0, 5, 0.2)]


def main(export):
    print("shovers:", [int(export.inside(second, 95, 24, 105, 28.5).sum()) for second in SHOVES])
    for ahead in (2, 5, 8):
        paths = np.array([path(export, second, ahead) for second in SHOVES])
        end = paths.mean(axis=0).argmax()
        start = paths.mean(axis=0)[: end + 1].argmin()
        moved = paths[:, end] - paths[:, start]
        error = moved.std(ddof=1) / np.sqrt(len(moved))
        print(f"{ahead} m ahead, from {start / 5} to {end / 5} s: {moved.mean():.0f} cm, give or take {error:.0f}")


if __name__ == "__main__":
    main(Export(sys.argv[1]))
