"""Our crowd beside the recorded people. Both are measured by the same code, which prints its figures."""

from dataclasses import dataclass

import matplotlib.pyplot as plt
import numpy as np

COLOURS = {"recorded": "#444a57", "ours": "#e0563f"}
STYLE = {"axes.spines.top": False, "axes.spines.right": False, "font.size": 9, "legend.frameon": False}


@dataclass
class Tracks:
    name: str
    rate: int
    x: np.ndarray  # by frame, then person; NaN where someone was not seen
    y: np.ndarray

    @staticmethod
    def recorded(frames, people, x, y):
        grids = np.full((2, frames.max() + 1, people.max() + 1), np.nan)
        grids[:, frames, people] = x, y
        return Tracks("recorded", 25, *grids)

    @property
    def time(self):
        return np.arange(len(self.x)) / self.rate


def row(recording, film):
    frames, people = np.round(recording["time_s"] * 25).astype(int), recording["person"].astype(int)
    theirs = Tracks.recorded(frames, people, recording["forward_m"], recording["sideways_m"])
    figure, axes = plt.subplots(2, 2, figsize=(10, 5.2), sharex=True, sharey="row", layout="constrained")
    for tracks, (above, below) in zip([theirs, Tracks("ours", 30, film["x"], film["y"])], axes.T):
        time, x = tracks.time[tracks.time <= 2.5], tracks.x[tracks.time <= 2.5]
        speed = np.gradient(x, axis=0) * tracks.rate
        first = (speed >= 0.2).argmax(axis=0)
        onsets = [np.interp(0.2, speed[f - 1 : f + 1, i], time[f - 1 : f + 1]) for i, f in enumerate(first) if i]
        wave = (x[0, 4] - x[0, 1]) / (onsets[-1] - onsets[0])
        print(f"row, {tracks.name}: {wave:.1f} m/s, travel {(x - x[0]).max(0).round(2)}, top {speed.max(0).round(2)}")
        for person, colour in enumerate(plt.get_cmap("viridis")(np.linspace(0, 0.85, 5))):
            above.plot(time, x[:, person] - x[0, 0], color=colour)
            below.plot(time, speed[:, person], color=colour, label=["shoved", "2nd", "3rd", "4th", "in front"][person])
        above.set_title(f"{tracks.name}: the shove travels at {wave:.1f} m/s", loc="left")
        below.set_xlabel("seconds")
    axes[0, 0].set_ylabel("place along the row, m")
    axes[1, 0].set_ylabel("forward speed, m/s")
    axes[1, 1].legend()
    return figure


def gate(recording, film):
    frames, people = recording["frame"].astype(int), recording["person"].astype(int)
    theirs = Tracks.recorded(frames, people, recording["x_m"], recording["y_m"])
    figure, axes = plt.subplot_mosaic("aaabbbcccddd;eeeeffffgggg", figsize=(10, 6), layout="constrained")
    for tracks, (paths, moment) in zip([theirs, Tracks("ours", 30, film["x"], film["y"])], ["ac", "bd"]):
        colour, at_20_s = COLOURS[tracks.name], 20 * tracks.rate
        pen(axes[paths], f"{tracks.name}: every path").plot(tracks.x, tracks.y, color=colour, lw=0.4, alpha=0.5)
        pen(axes[moment], f"{tracks.name}: at 20 s").scatter(tracks.x[at_20_s], tracks.y[at_20_s], 38, colour, lw=0)
        passage(tracks, axes["e"], axes["f"], axes["g"])
    axes["e"].set(xlabel="seconds", ylabel="people through the gate")
    axes["f"].set(xlabel="seconds", ylabel="people a square metre, in the box", xlim=(0, 105))
    axes["g"].set(xlabel="speed in the box, 10 to 30 s, m/s", ylabel="share that is slower", xlim=(0, 0.6))
    axes["e"].legend()
    return figure


def pen(axes, title):
    for side in (-1, 1):
        axes.fill(side * np.array([2.8, 0.4, 0.25, 0.25, 2.8]), [0, 0, -0.15, -1.1, -1.1], color="#d5d8df", lw=0)
    axes.add_patch(plt.Rectangle((-1, 0.5), 2, 1, fill=False, color="#2b7bd1", ls="--", zorder=3))
    axes.set(xlim=(-2.8, 2.8), ylim=(-1.1, 6.2), aspect="equal")
    axes.set_title(title, loc="left")
    return axes


def passage(tracks, through, density, speeds):
    style = {"color": COLOURS[tracks.name], "label": tracks.name}
    past = tracks.y < -0.6
    times = np.sort(past.argmax(axis=0)[past.any(axis=0)]) / tracks.rate
    through.step(times, np.arange(len(times)) + 1, where="post", **style)

    in_box = (np.abs(tracks.x) <= 1) & (np.abs(tracks.y - 1) <= 0.5)
    counts, packed = in_box.sum(axis=1) / 2, (tracks.time >= 10) & (tracks.time <= 30)
    density.plot(tracks.time, np.convolve(counts, np.ones(tracks.rate) / tracks.rate, "same"), **style)

    def travel(along):
        return np.roll(along, -tracks.rate // 5, axis=0) - np.roll(along, tracks.rate // 5, axis=0)

    speed = (np.hypot(travel(tracks.x), travel(tracks.y)) / 0.4)[in_box & packed[:, None]]
    speeds.ecdf(speed, **style)
    print(
        f"gate, {tracks.name}: {len(times)} through, {(len(times) - 1) / np.ptp(times):.2f} a second,",
        f"longest wait {np.diff(times).max():.1f} s, {counts[packed].mean():.1f} a square metre,",
        f"speed p50 and p99 {np.quantile(speed, [0.5, 0.99]).round(2)}",
    )
