#!/usr/bin/env python3
"""Measures the wave from outside, with no code of the server's. Needs numpy.

    quayside rehearse scenarios/shove-wave.toml --nodes 4 --players-per-connection 50 --out run
    quayside replay run --export run/bodies.csv --every 6
    tools/crowd/wave.py run/bodies.csv

A real run has no twin in which nobody shoves, and the pit's own sway is as large as the wave. So this takes the mean of
eight shoves, and does the same at moments without one to show what is left of the sway.
"""

import sys

import numpy as np
from measure import Export

SHOVES = range(28, 78, 7)


def surge(export, second, ahead):
    """Centimetres toward the stage in each 0.2 s, less its drift, of 30 people so many metres ahead of the shovers."""
    patch = np.argsort(np.abs(export.at(second) - complex(100, 24 - ahead)))[:30]
    south = lambda after: -100 * export.at(second + after)[patch].imag.mean()
    return [south(after) - south(0) - (south(0) - south(-1)) * after for after in np.arange(0, 2.5, 0.2)]


def main(export):
    print("shovers:", [int(export.inside(second, 95, 24, 105, 28.5).sum()) for second in SHOVES])
    for name, shift, ahead in [("shove", 0, 2), ("shove", 0, 5), ("shove", 0, 8), ("no shove", -2.6, 8)]:
        surges = np.array([surge(export, second + shift, ahead) for second in SHOVES])
        peak = surges[:, surges.mean(axis=0).argmax()]
        error = peak.std(ddof=1) / np.sqrt(len(peak))
        print(f"{name}, {ahead} m ahead: {peak.mean():.0f} cm, give or take {error:.0f}; each {peak.round()}")


if __name__ == "__main__":
    main(Export(sys.argv[1]))
