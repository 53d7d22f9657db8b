#!/usr/bin/env python3
"""Measures the crowd from outside, with no code of the server's. Needs numpy.

    quayside rehearse scenarios/living-pit.toml --nodes 4 --players-per-connection 50 --out run
    quayside replay run --export run/bodies.csv --every 6
    tools/crowd/measure.py run/bodies.csv
"""

import sys

import numpy as np

FRAMES_A_SECOND = 5


class Export:
    """Arrays by frame and body. The script's time starts with the first join."""

    def __init__(self, path):
        ticks, bodies, x, y, z, surfing = np.loadtxt(path, delimiter=",", skiprows=1, unpack=True)
        frames, people = (np.unique(column, return_inverse=True)[1] for column in (ticks, bodies))
        grid = np.full((4, frames.max() + 1, people.max() + 1), np.nan)
        grid[:, frames, people] = x, y, z, surfing
        self.places, self.z, self.surfing = grid[0] + 1j * grid[1], grid[2], grid[3] == 1

    def at(self, second):
        return self.places[round(second * FRAMES_A_SECOND)]

    def inside(self, second, west, south, east, north):
        at = self.at(second)
        return (west <= at.real) & (at.real <= east) & (south <= at.imag) & (at.imag <= north)

    def density(self, seconds, *area):
        people = np.mean([self.inside(second, *area).sum() for second in seconds])
        return people / np.prod(np.subtract(area[2:], area[:2]))


def hexagonal_order(export):
    at = export.at(60)
    ways = at[np.isfinite(at)][None] - at[export.inside(60, 92, 11, 108, 21)][:, None]
    nearest = np.take_along_axis(ways, np.abs(ways).argsort(axis=1)[:, 1:7], axis=1)
    return np.abs(np.exp(6j * np.angle(nearest)).mean(axis=1)).mean()


def sway(export):
    """Of the 150 or so who are in each of three squares, less their drift: metres rms, and the strongest period.

    A fixed group would not do: it slowly disperses, which reads as one long swing.
    """

    def moved(second, x):
        return (export.at(second + 1) - export.at(second))[export.inside(second, x, 13, x + 4, 17)].mean()

    seconds = np.arange(20, 75)
    paths = np.cumsum([[moved(second, x) for x in (91, 98, 105)] for second in seconds], axis=0)
    paths -= np.vander(seconds, 2) @ np.polyfit(seconds, paths, 1)
    periods = np.arange(4, 45)
    power = np.abs(np.exp(2j * np.pi * seconds / periods[:, None]) @ np.hstack([paths.real, paths.imag])) ** 2
    return np.sqrt(np.mean(np.abs(paths) ** 2)), periods[power.sum(axis=1).argmax()]


def flow(export, x):
    through = export.places[:, export.inside(9, x - 3, 120, x + 3, 135)].imag < 119.4
    times = np.sort(through.argmax(axis=0)[through.any(axis=0)]) / FRAMES_A_SECOND
    return f"{len(times)} through, at {(len(times) - 1) / np.ptp(times):.2f} a second"


def main(export):
    print(f"mean local psi6: {hexagonal_order(export):.2f}")
    bands = [export.density(range(55, 75), 95, y, 105, y + 3) for y in range(10, 25, 3)]
    print("density, in bands of 3 m from the stage:", np.round(bands, 1))
    print(f"the front, 30 s after easing off: {export.density([135], 95, 11, 105, 16):.1f}")
    # Well inside the cue's rectangle, as bots go by where they last saw themselves.
    gains = (export.at(55) - export.at(25))[export.inside(25, 99.25, 10, 100.75, 11.75)].imag
    print(f"{len(gains)} who walk out from the barrier gain {gains.min():.1f} to {gains.max():.1f} m in 30 s")
    print("sway: {:.2f} m rms, with a period of {} s".format(*sway(export)))
    for name, x, y in [("circle", 94, 17), ("mosh", 106, 16)]:
        print(f"density in the {name} pit: {export.density(range(90, 105), x - 2, y - 2, x + 2, y + 2):.1f}")
    down = np.flatnonzero((export.z > 0.05).any(axis=1))[-1] / FRAMES_A_SECOND - 90
    print(f"{export.surfing.any(axis=0).sum()} surfed; all were down {down:.1f} s after letting go")
    print(f"calm at the gate: {flow(export, 20)}; keen: {flow(export, 40)}")


if __name__ == "__main__":
    main(Export(sys.argv[1]))
