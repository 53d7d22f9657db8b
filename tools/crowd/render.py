"""A small ray caster for capsules on a floor, with a sun that casts shadows."""

from dataclasses import dataclass

import numpy as np

SUN = np.array([-0.45, -0.35, 0.82]) / np.linalg.norm([-0.45, -0.35, 0.82])
NIGHT = np.array([0.055, 0.06, 0.09])
FLOOR = np.array([0.2, 0.21, 0.26])
STAGE = np.array([0.3, 0.3, 0.36])
HALF_SPINE_M = 0.4
SAMPLES = 2


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def capsules(bodies):
    """Each body's two ends and radius. A surfer's upright axis shrinks as its level one grows."""
    trunk = (bodies["height"] / 2 - bodies["radius"]) * (1 - bodies["lean"])
    angle, spine = bodies["feet"] * np.pi / 128, HALF_SPINE_M * bodies["lean"]
    centre = np.stack([bodies["x"], bodies["y"], bodies["z"] + bodies["radius"] + trunk], axis=1)
    half = np.stack([-spine * np.cos(angle), -spine * np.sin(angle), trunk], axis=1)
    return centre - half, centre + half, bodies["radius"]


@dataclass
class Camera:
    eye: tuple
    target: tuple
    degrees: float
    size: tuple

    def __post_init__(self):
        self.eye = np.array(self.eye, float)
        forward = unit(np.array(self.target) - self.eye)
        right = unit(np.cross(forward, [0, 0, 1]))
        self.axes = np.stack([right, np.cross(forward, right), forward])
        self.size = np.array(self.size) * SAMPLES
        self.focal = self.size[0] / 2 / np.tan(np.radians(self.degrees) / 2)

    def rays(self):
        column, row = np.meshgrid(*[np.arange(n) + 0.5 - n / 2 for n in self.size])
        return unit(np.stack([column, row, np.full_like(row, self.focal)], axis=-1) @ self.axes)

    def project(self, points):
        """Each point's pixel, and its distance ahead."""
        seen = (points - self.eye) @ self.axes.T
        return seen[..., :2] / seen[..., 2:] * self.focal + self.size / 2, seen[..., 2]


def meet(eye, rays, a, b, radius):
    """How far along each ray the capsule is, or infinity: the nearest of its tube and its two balls."""
    axis, length = unit(b - a), np.linalg.norm(b - a)

    def round_thing(offset, ways):
        square, half = (ways * ways).sum(-1), ways @ offset
        with np.errstate(invalid="ignore"):
            return (-half - np.sqrt(half**2 - square * (offset @ offset - radius**2))) / square

    along, start = rays @ axis, (eye - a) @ axis
    tube = round_thing(eye - a - start * axis, rays - along[..., None] * axis)
    tube[np.abs(start + tube * along - length / 2) > length / 2] = np.nan
    return np.fmin(np.fmin(tube, round_thing(eye - a, rays)), np.fmin(round_thing(eye - b, rays), np.inf))


def cast(camera, ends_a, ends_b, radii):
    """For each pixel: its ray, the distance to the nearest capsule, and which one that is, or -1."""
    rays = camera.rays()
    depth, who = np.full(rays.shape[:2], np.inf), np.full(rays.shape[:2], -1)
    (pixels_a, ahead_a), (pixels_b, ahead_b) = camera.project(ends_a), camera.project(ends_b)
    ahead = np.minimum(ahead_a, ahead_b)
    pad = (1.3 * radii * camera.focal / np.maximum(ahead, 0.1) + 1)[:, None]
    low = np.clip(np.minimum(pixels_a, pixels_b) - pad, 0, camera.size).astype(int)
    high = np.clip(np.maximum(pixels_a, pixels_b) + pad, 0, camera.size).astype(int)
    for i in np.flatnonzero((ahead > 0.5) & (high > low).all(axis=1)):
        patch = np.s_[low[i, 1] : high[i, 1], low[i, 0] : high[i, 0]]
        distance = meet(camera.eye, rays[patch], ends_a[i], ends_b[i], radii[i])
        who[patch][distance < depth[patch]] = i
        depth[patch] = np.minimum(depth[patch], distance)
    return rays, depth, who


def sunlit(points, ends_a, ends_b, radii):
    """Whether the sun reaches each point, by a depth map taken from far off."""
    middle, reach = ends_a.mean(axis=0), np.ptp(ends_a, axis=0).max() * 0.75 + 3
    sun = Camera(middle + 500 * SUN, middle, np.degrees(2 * reach / 500), (1600, 1600))
    depth = cast(sun, ends_a, ends_b, radii)[1]
    column, row = np.moveaxis(np.clip(sun.project(points)[0], 0, sun.size - 1).astype(int), -1, 0)
    return np.linalg.norm(points - sun.eye, axis=-1) < depth[row, column] + 0.04


def render(camera, bodies, colours, stage=None):
    """An image of the bodies. `stage` is the two far corners of a box."""
    ends_a, ends_b, radii = capsules(bodies)
    rays, depth, who = cast(camera, ends_a, ends_b, radii)
    a, axis = ends_a[who], (ends_b - ends_a)[who]
    offset = camera.eye + rays * np.minimum(depth, 1e4)[..., None] - a
    normal = unit(offset - axis * np.clip((offset * axis).sum(-1) / (axis * axis).sum(-1), 0, 1)[..., None])
    colour = colours[who, :3]

    def cover(distance, its_normal, its_colour):
        nearer = (distance > 0) & (distance < depth)
        depth[nearer], who[nearer] = distance[nearer], -1
        normal[nearer], colour[nearer] = np.broadcast_to(its_normal, normal.shape)[nearer], its_colour

    cover(np.where(rays[..., 2] < -1e-3, -camera.eye[2] / rays[..., 2], 1e4), [0, 0, 1], FLOOR)
    if stage is not None:
        slabs = np.stack([(np.array(corner) - camera.eye) / rays for corner in stage])
        enter, face = slabs.min(0).max(-1), slabs.min(0).argmax(-1)
        cover(np.where(enter < slabs.max(0).min(-1), enter, -1), -np.sign(rays) * np.eye(3)[face], STAGE)

    points = camera.eye + rays * depth[..., None]
    lit = sunlit(points + 0.03 * normal, ends_a, ends_b, radii)
    # Little of the sky is seen from low down in a crowd.
    sky = np.where(who >= 0, 0.25 + 0.75 * np.clip(points[..., 2] / 1.7, 0, 1) ** 2, 1) * (0.4 + 0.15 * normal[..., 2])
    gleam = 0.2 * lit * (who >= 0) * np.clip((normal * unit(SUN - rays)).sum(-1), 0, 1) ** 30
    image = colour * (sky + 0.55 * lit * np.clip(normal @ SUN, 0, 1))[..., None] + gleam[..., None]
    haze = 1 - np.exp(-((depth / (3.5 * np.linalg.norm(camera.eye - camera.target))) ** 2))[..., None]
    image = image * (1 - haze) + NIGHT * haze
    width, height = camera.size // SAMPLES
    return np.clip(image.reshape(height, SAMPLES, width, SAMPLES, 3).mean(axis=(1, 3)), 0, 1) ** 0.85
