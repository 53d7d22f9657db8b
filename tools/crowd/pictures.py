"""Pictures of our crowd, as the solver has it: capsules."""

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.cm import ScalarMappable
from matplotlib.colors import LinearSegmentedColormap, Normalize

from render import Camera, render

HEAT = LinearSegmentedColormap.from_list("heat", ["#5a74b8", "#9a6cc4", "#ee6a7c", "#ffab4d", "#fff3a8"])
SIZE = (1500, 760)


def framed(image, scale=None, label=None):
    figure = plt.figure(figsize=(image.shape[1] / 150, image.shape[0] / 150))
    figure.add_axes((0, 0, 1, 1)).imshow(image, aspect="auto")
    figure.axes[0].set_axis_off()
    if scale:
        bar = figure.colorbar(scale, cax=figure.add_axes((0.025, 0.925, 0.18, 0.018)), orientation="horizontal")
        bar.ax.set_title(label, color="white", size=9, loc="left")
        bar.ax.tick_params(colors="white", labelsize=8)
        bar.outline.set_visible(False)
    return figure


def pit(film):
    bodies, scale = film[-1], ScalarMappable(Normalize(0, 1200), HEAT)
    colours = scale.to_rgba(bodies["squeeze"])
    colours[bodies["lean"] > 0.5] = (0.35, 1, 0.9, 1)
    camera = Camera((-27, -9, 22), (0, 13, -2), 68, SIZE)
    return framed(render(camera, bodies, colours, stage=((-40, -10, 0), (40, 0, 2))), scale, "squeeze, newtons")


def lots(film):
    bodies = film[-1]
    palette = np.array(plt.get_cmap("tab20").colors + plt.get_cmap("Set2").colors)
    camera = Camera((0, -26, 52), (0, 17.5, 0), 62, SIZE)
    return framed(render(camera, bodies, palette[bodies["piece"].astype(int)], stage=((-40, -10, 0), (40, 0, 2))))


def surfer(film):
    """The crowd of one moment, and the surfer of every one and a half seconds."""
    crowd, path = film[len(film) // 2, 1:], film[20::45, 0]
    path = path[np.abs(np.diff(path["x"], prepend=-9)) + np.abs(np.diff(path["z"], prepend=-9)) > 0.5]
    colours = np.concatenate([HEAT(np.zeros(len(crowd))), HEAT(np.linspace(0.45, 1, len(path)))])
    camera = Camera((9.5, -13, 6.5), (7, 2.5, 1), 52, (1500, 560))
    return framed(render(camera, np.concatenate([crowd, path]), colours))
