"""One plot for each test of crates/world/src/tests/crowd, from the tables that those tests write."""

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.collections import EllipseCollection

RED, BLUE, GREY, GOLD = "#e0563f", "#2b7bd1", "#444a57", "#e0a030"
# Weidmann (1993): metres a second by people a square metre.
WEIDMANN = lambda density: np.maximum(0, 1.34 * (1 - np.exp(-1.913 * (1 / density - 1 / 5.4))))  # noqa: E731


def panels(*titles):
    figure, axes = plt.subplots(1, len(titles), figsize=(10, 3), layout="constrained")
    for one, (title, x, y) in zip(axes, titles):
        one.set_title(title, loc="left")
        one.set(xlabel=x, ylabel=y)
    return figure, axes


def limit(axes, value):
    axes.axhline(value, color=GREY, lw=0.8, ls="--")


def by(table, column):
    return [(value, table[table[column] == value]) for value in np.unique(table[column])]


def discs(axes, bodies, window, **colouring):
    widths, places = 2 * bodies["radius"], np.column_stack([bodies["x"], bodies["y"]])
    drawn = EllipseCollection(widths, widths, 0, units="xy", offsets=places, transOffset=axes.transData, **colouring)
    axes.set(xlim=window[:2], ylim=window[2:], aspect="equal")
    return axes.add_collection(drawn)


def packing(tables):
    figure, (order, effort, easing) = panels(
        (f"Local ψ6: mean {tables['order']['order'].mean():.2f}", "m", ""),
        ("Density by effort", "metres from the stage", "people a square metre"),
        ("The front, after easing off", "seconds", "people a square metre"),
    )
    figure.colorbar(discs(order, tables["order"], (95, 105, 10, 20), array=tables["order"]["order"], clim=(0, 1)))
    for column, label, colour in [("full", "all", RED), ("half", "half", GOLD), ("fifth", "a fifth", BLUE)]:
        effort.plot(tables["effort"]["out"], tables["effort"][column], "o-", color=colour, ms=3, label=label)
    for (_, rows), label, colour in zip(by(tables["easing"], "idle"), ["to a fifth", "to nothing"], [BLUE, GREY]):
        easing.plot(rows["second"], rows["density"], color=colour, label=label)
    for axes in (effort, easing):
        limit(axes, 7.5)
        axes.legend()
    return figure


def getting_through(tables):
    figure, (out, ploughing, corridor) = panels(
        ("Out of the pit: all 60, and the median", "seconds", "metres gained"),
        ("Into it with a run-up: the median", "seconds since the rim", "metres in"),
        ("Walking in a corridor", "people a square metre", "metres a second"),
    )
    for name, label, colour in [("running-out", "running", RED), ("walking-out", "walking", BLUE)]:
        gains, seconds = tables[name]["gain"].reshape(30, -1), np.arange(1, 31)
        out.fill_between(seconds, gains.min(axis=1), gains.max(axis=1), color=colour, alpha=0.15, lw=0)
        out.plot(seconds, np.median(gains, axis=1), color=colour, label=label)
    out.set_ylim(0, 20)
    limit(out, 5)
    for (speed, rows), colour in zip(by(tables["ploughing"], "speed"), [BLUE, GOLD, RED]):
        ploughing.plot(rows["second"], rows["way"], color=colour, label=f"at {speed:.1f} m/s")
    densities = np.linspace(0.3, 5.5)
    corridor.plot(densities, WEIDMANN(densities), color=GREY, label="Weidmann (1993)")
    corridor.plot(tables["corridor"]["density"], tables["corridor"]["speed"], "o", color=RED, label="ours")
    for axes in (out, ploughing, corridor):
        axes.legend()
    return figure


def doors(tables):
    figure, (gate, door) = panels(
        ("A gate of 0.5 m", "width of the lane or pen before it, m", "people a second"),
        ("Wider doors", "width, m", "people a second"),
    )
    gate.axhspan(1, 1.3, color=GREY, alpha=0.1, lw=0)
    gate.set_ylim(0, 1.6)
    door.plot([0, 4], [0, 8], color=GREY, lw=0.8, ls="--", label="2 a second for each metre")
    for mood, colour in [("calm", BLUE), ("keen", RED)]:
        gate.plot(tables["gate"]["pen"], tables["gate"][mood], "o-", color=colour)
        door.plot(tables["doors"]["width"], tables["doors"][mood], "o-", color=colour, label=mood)
    door.legend()
    return figure


def wave(tables):
    figure, (shove, collision, tremble) = panels(
        ("400 shove together", "seconds", "metres that a patch of 30 is moved"),
        ("Two crowds of 2,000 collide", "seconds", "overlap p99, cm"),
        ("The most restless body of 9,000", "seconds", "cm"),
    )
    lines = [("at2", "2 m ahead", GOLD), ("at5", "5 m", BLUE), ("at8", "8 m", RED), ("one", "8 m, one shover", GREY)]
    for column, label, colour in lines:
        shove.plot(tables["wave"]["second"], tables["wave"][column], color=colour, label=label)
    limit(shove, 0.1)
    for (_, rows), label, colour in zip(by(tables["collision"], "depth"), ["packed", "at full speed"], [BLUE, RED]):
        collision.plot(rows["second"], 100 * rows["overlap"], color=colour, lw=0.6, label=label)
    limit(collision, 8)
    for column, label, colour in [("x", "east", BLUE), ("y", "north", RED)]:
        path = tables["tremble"][column]
        tremble.plot(tables["tremble"]["second"], 100 * (path - path[0]), ".", color=colour, ms=2, label=label)
    for axes in (shove, collision, tremble):
        axes.legend()
    return figure


def sway(tables):
    figure, axes = plt.subplot_mosaic("aaabb;aaacd", figsize=(10, 4.2), layout="constrained")
    flow = tables["flow"]
    ways = np.arctan2(flow["north"], flow["east"])
    axes["a"].quiver(flow["x"], flow["y"], flow["east"], flow["north"], ways, cmap="hsv", scale=0.25, scale_units="xy")
    axes["a"].set(aspect="equal", xlabel="m")
    axes["a"].set_title("How the pit moved in 2 s, drawn four times as long", loc="left")
    for (_, rows), colour in zip(by(tables["orbits"], "patch"), [RED, BLUE, GOLD, GREY]):
        axes["b"].plot(rows["x"], color=colour, lw=1)
    axes["b"].set(xlabel="seconds", ylabel="four groups of 150, m east")
    axes["c"].plot(tables["spectrum"]["period"], tables["spectrum"]["power"], color=RED)
    axes["c"].set(xlabel="period, s", ylabel="power", yticks=[])
    axes["d"].plot(tables["correlation"]["apart"], tables["correlation"]["alike"], color=RED)
    axes["d"].set(xlabel="metres apart", ylabel="correlation")
    limit(axes["d"], 0)
    return figure


def rings(tables):
    figure, axes = panels(("A mosh pit, after 45 s", "m", ""), ("A circle pit", "m", ""))
    for one, name in zip(axes, ["mosh", "circle"]):
        discs(one, tables[name], (87, 113, 16, 32), color=np.where(tables[name]["runs"], RED, "#a9b1c6"), lw=0)
    return figure


def surfing(tables):
    figure, axes = panels(
        ("40 surf, and let go at 10 s", "seconds", "metres above the floor"),
        ("40 of 1,800 who all surf to one spot", "seconds", ""),
    )
    for one, name in zip(axes, ["surfers", "a-fifth-surf"]):
        rows = tables[name].reshape(-1, 40)
        one.plot(rows["second"], rows["elevation"], color=BLUE, lw=0.4)
        one.plot(rows["second"], np.where(rows["lean"] >= 0.5, rows["elevation"], np.nan), color=RED, lw=0.6)
    axes[0].legend(axes[0].lines[::40], ["upright", "lying"])
    return figure


ALL = [packing, getting_through, doors, wave, sway, rings, surfing]
