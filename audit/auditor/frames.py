"""The lists of a frame, from docs/protocol.md."""

from collections import namedtuple
from typing import Any

View = namedtuple("View", "body x y z facing pose")
Lane = namedtuple("Lane", "body x y z facing pose vx vy")
# By lane. One that has not been read holds None.
Lanes = dict[int, Any]
ALONE, EARLIER, KEPT = range(3)


def signed(value: int) -> int:
    return value >> 1 ^ -(value & 1)


class Bits:
    def __init__(self, contents: bytes) -> None:
        self.bits = int.from_bytes(contents, "little")

    def take(self, count: int) -> int:
        value, self.bits = self.bits & (1 << count) - 1, self.bits >> count
        return value

    def maybe(self, count: int) -> int:
        return self.take(count) if self.take(1) else 0

    def ones(self) -> int:
        """How many come before the next 0."""
        return self.take((self.bits ^ self.bits + 1).bit_length()).bit_length()

    def source(self) -> tuple[int, int]:
        """Which list is the base and, if it is a kept one, of how many ticks before."""
        if self.take(1):
            return KEPT, signed(self.take(6))
        return EARLIER if self.take(1) else ALONE, 0


def unpack(bits: Bits, base: Lanes, ticks: int, most: int) -> Lanes:
    """The lanes that are taken in a list of the nearest, in order. Those from `most` on are not read."""
    take, extent = bits.take, max(base, default=-1) + 1
    named = take(3) if base else 0
    if named == 7:
        leavers = {lane for lane in range(extent) if take(1)}
    else:
        leavers = {take((extent - 1).bit_length()) for _ in range(named)}
    stayers = {lane: it for lane, it in base.items() if lane not in leavers}
    count = take(6) if take(1) else len(base) - len(stayers)
    strangers = _strangers(bits, stayers, [lane for lane in range(63) if lane not in stayers][:count], most)

    has_flags, from_ground, is_dense, least = take(1), take(1), take(1), take(4) - 1
    rise_bits, turn_bits, pose_bits, ground = take(4), take(4), bits.maybe(4), bits.maybe(12)
    lanes: Lanes = dict.fromkeys(sorted(stayers | strangers))
    ticks = ticks if abs(ticks) <= 31 else 0
    inverse = int(4096 / ticks) if ticks else 0

    def moved(at: int, velocity: int, error: int) -> tuple[int, int]:
        way = (velocity * ticks + 8 >> 4) + signed(error)
        return at + way, max(-512, min(way * inverse + 128 >> 8, 511)) if ticks else velocity

    for lane in (lane for lane in lanes if lane < most):
        stays, east, north, rise, turn, deeds = lane in stayers, 0, 0, 0, 0, 0
        if not has_flags or take(1):
            if stays and least >= 0:
                width = least
                while not take(1) and width < 11:
                    width += 1
                east, north = take(width), take(width)
            rise = bits.maybe(rise_bits) if rise_bits else 0
            if (turn_bits or pose_bits) and (is_dense or take(1)):
                turn, deeds = (take(turn_bits), take(pose_bits)) if is_dense or take(1) else (take(2) + 1, 0)
        old = stayers[lane] if stays else strangers[lane]
        z, pose = (old.z + signed(rise >> 1), old.pose) if stays and not from_ground else (ground + (rise >> 1), old.pose & ~2)
        (x, vx), (y, vy) = moved(old.x, old.vx, east), moved(old.y, old.vy, north)
        lanes[lane] = Lane(old.body, x, y, z % 4096, (old.facing + signed(turn)) % 256, pose ^ deeds ^ 2 * (rise & 1), vx, vy)
    return lanes


def _strangers(bits: Bits, stayers: Lanes, free: list[int], most: int) -> Lanes:
    if not free:
        return {}
    take = bits.take
    strangers: Lanes = {}
    if not stayers:
        body_bits, place_bits = take(5) + 1, take(5)
        strangers[free.pop(0)] = Lane(take(body_bits), take(place_bits), take(place_bits), 0, take(8), 0, 0, 0)
    lead = stayers[min(stayers)] if stayers else strangers[0]
    if not free:
        return strangers
    body_bits, place_bits = take(5) + 1, take(5)
    body = lead.body ^ take(body_bits)
    stride, gap_bits = (6 if take(1) else 1, take(5)) if len(free) > 1 else (1, 0)
    for lane in free:
        if lane != free[0]:
            body += stride * (bits.ones() << gap_bits | take(gap_bits))
        if lane < most:
            x, y = lead.x + signed(take(place_bits)), lead.y + signed(take(place_bits))
            strangers[lane] = Lane(body, x, y, 0, lead.facing, 0, 0, 0)
        else:
            take(2 * place_bits)
    return dict.fromkeys(free) | strangers


class Scene:
    """`note` is the last input of an Own section, and the digest of a Final one. It is written against `base`."""

    def __init__(self, section: int, note: int | None, tick: int, packed: bytes, base: "Scene | None") -> None:
        self.section, self.note, self.tick, self.packed, self.base = section, note, tick, packed, base
        self.whole: Lanes | None = None if packed else {}

    def lanes(self, most: int = 63) -> Lanes:
        """Of an Own or a Final scene."""
        if self.whole is not None:
            return self.whole
        bits = Bits(self.packed)
        if bits.source()[0] != ALONE and not self.base:
            raise ValueError("a scene is written against one that has not come")
        lanes = unpack(bits, self.base.lanes(most) if self.base else {}, self.tick - (self.base or self).tick, most)
        if most == 63:
            self.whole, self.base = lanes, None
        return lanes

    @property
    def lead(self) -> View:
        return View(*self.lanes(1)[0][:6])
