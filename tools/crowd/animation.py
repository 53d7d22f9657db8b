"""A pit from above, as a GIF. Few flat colours keep it small."""

import numpy as np
from PIL import Image, ImageDraw

PIXELS_A_METRE = 16
WINDOW_M = (-19, -1.5, 19, 17.5)
FLOOR, STAGE, SURFER, SPEEDS = 0, 1, 2, 3
PALETTE = "0e0f17 4d4d5c 59ffe6 5a74b8 9a6cc4 ee6a7c ffab4d"
# Metres a second at which a body takes the next colour.
STEPS = [0.2, 0.45, 0.9]


def pixel(x, y):
    return (x - WINDOW_M[0]) * PIXELS_A_METRE, (WINDOW_M[3] - y) * PIXELS_A_METRE


def frame(bodies):
    image = Image.new("P", [int(side) for side in pixel(WINDOW_M[2], WINDOW_M[1])], FLOOR)
    image.putpalette(bytes.fromhex(PALETTE))
    draw = ImageDraw.Draw(image)
    draw.rectangle([pixel(WINDOW_M[0], 0), image.size], STAGE)
    for body in np.sort(bodies, order="z"):
        colour = SURFER if body["z"] > 1 else SPEEDS + int(np.searchsorted(STEPS, body["speed"]))
        spine = 0.4 * body["lean"] * np.exp(1j * np.pi * body["feet"] / 128)
        for along in np.linspace(-1, 1, 9) * spine if spine else [0j]:
            x, y = np.round(pixel(body["x"] + along.real, body["y"] + along.imag))
            radius = round(body["radius"] * PIXELS_A_METRE - 0.7)
            draw.ellipse([x - radius, y - radius, x + radius, y + radius], colour)
    return image


def save(film, path, frames_a_second):
    first, *rest = map(frame, film)
    first.save(path, save_all=True, append_images=rest, duration=1000 / frames_a_second, loop=0, optimize=True)
