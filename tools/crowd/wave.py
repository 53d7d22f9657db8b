#!/usr/bin/env python3
"""Measures the wave from outside, with no code of the server's. Needs numpy.

    quayside rehearse scenarios/shove-wave.toml --nodes 4 --players-per-connection 50 --out run
    quayside replay run --export run/bodies.csv --every 6
    tools/crowd/wave.py run/bodies.csv

A real run has no twin in which nobody shoves. So a patch's own sway, as it was in the second before, is taken off, and
the same is done at moments without a shove to show what that leaves.
"""

import sys

import numpy as np
from measure import Export


def surge(export, second, ahead):
    """Centimetres toward the stage that 30 people move within 2.4 s, so many metres ahead of the foremost shovers."""
    patch = np.argsort(np.abs(export.at(second) - complex(100, 20 - ahead)))[:30]
    south = lambda after: -export.at(second + after)[patch].imag.mean()
    drift = south(0) - south(-1)
    return round(100 * max(south(after) - south(0) - drift * after for after in np.arange(0, 2.5, 0.2)))


def main(export):
    for second in (30, 42, 54):
        surges = {ahead: surge(export, second, ahead) for ahead in (2, 5, 8)}
        print(f"at {second} s, {export.inside(second, 95, 20, 105, 24.5).sum()} shove; cm by metres ahead: {surges}")
    print("without a shove, 8 m ahead:", [surge(export, second, 8) for second in (22, 24, 26, 36, 38, 48, 50)])


if __name__ == "__main__":
    main(Export(sys.argv[1]))
