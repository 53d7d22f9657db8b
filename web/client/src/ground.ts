import type { Point, Slab } from "./venue.js";
import type { Rect, Venue, Zone } from "./venue.js";

/** A body steps up onto anything this low, in metres. */
export const STEP = 0.28;
/** And passes under anything that is this far above its feet. */
export const HEADROOM = 1.85;
/** Squares are this wide, or as much wider as lists no more solids than this over all of them, whatever a gate has sent. */
const SQUARE = 2;
const MOST_LISTED = 1 << 21;
/** Further than any body's radius. */
const MARGIN = 0.3;
const SEAM = 0.002;
/** No venue reaches further, in metres. */
const FURTHEST = 2 ** 15;

type Solid = Slab & { admits?: Zone["admits"] };
type Role = Zone["admits"][number];

/** A venue's floors and walls, for drawing and predicting. It is near to the world's own, not the same to the bit. */
export class Ground {
  readonly #size: Venue["size"];
  readonly #side: number;
  readonly #squares = new Map<number, Solid[]>();

  constructor({ size, blocks, zones, terrain }: Venue) {
    const level = { slope: [0, 0] as Point, height: 0 };
    const solids: Solid[] = [...terrain.slabs];
    for (const { rect, height, underside = 0 } of blocks)
      solids.push({ ...level, footing: "perch", height, underside, corners: cornersOf(rect) });
    // No view says who has a pass, so a zone that admits one is left to the venue.
    for (const { rect, outline, admits, heights } of zones.filter(
      (zone) => zone.admits.length < 3 && !zone.passes,
    )) {
      const [underside, height] = heights ?? [0, Infinity];
      solids.push({
        ...level,
        footing: height < Infinity ? "perch" : "wall",
        height,
        underside,
        corners: outline.length ? outline : cornersOf(rect),
        admits,
      });
    }
    const listed = (side: number) =>
      solids.reduce((sum, solid) => {
        const [[west, east], [south, north]] = [span(solid, 0, side), span(solid, 1, side)];
        return sum + (east - west + 1) * (north - south + 1);
      }, 0);
    let side = Math.max(SQUARE, Math.sqrt(Math.abs(size[0] * size[1])) / 256);
    while (listed(side) > MOST_LISTED + 4 * solids.length) side *= 2;
    [this.#size, this.#side] = [size, side];
    solids.forEach((solid) => this.#add(solid));
  }

  /** The height at which one stands at a place, if anyone can. With a role, if someone of that role can. Of several, the highest. */
  floorAt(x: number, y: number, role?: Role): number | undefined {
    let highest: number | undefined;
    for (const z of [0, ...this.#at(x, y, role).map((solid) => top(solid, x, y))]) {
      if (this.floorUnder(x, y, z, role) === z) highest = Math.max(z, highest ?? 0);
    }
    return highest;
  }

  /** The lowest underside over the head of someone whose feet are at `z`, or `Infinity`. */
  ceilingOver(x: number, y: number, z: number): number {
    return Math.min(...this.#at(x, y).map((solid) => (isOver(solid, z) ? solid.underside! : Infinity)));
  }

  /** The floor of someone whose feet are at about `z`. */
  floorUnder(x: number, y: number, z: number, role?: Role): number | undefined {
    if (x < 0 || y < 0 || x > this.#size[0] || y > this.#size[1]) return;
    let floor = 0;
    for (const solid of this.#near(x, y, role)) {
      if (!isOver(solid, z) && nearest(solid, x, y).distance <= SEAM)
        floor = Math.max(floor, top(solid, x, y));
    }
    return floor < Infinity ? floor : undefined;
  }

  /** Where a disc gets to, and the floor there, if it goes straight toward a place and slides along what it meets. */
  walk(from: { x: number; y: number; z: number }, to: Point, radius: number, role: Role = "fan") {
    let { x, y } = from;
    let floor = this.floorUnder(x, y, from.z) ?? from.z;
    const strides = Math.min(100, Math.ceil(Math.hypot(to[0] - x, to[1] - y) / (radius / 2)));
    const stride = [(to[0] - x) / strides, (to[1] - y) / strides] as const;
    for (let nth = 0; nth < strides; nth++) {
      [x, y] = [x + stride[0], y + stride[1]];
      for (const solid of this.#near(x, y, role)) {
        if (isOver(solid, Math.max(floor, from.z))) continue;
        const { distance, out } = nearest(solid, x, y);
        const isWall =
          top(solid, x - out[0] * distance, y - out[1] * distance) > Math.max(floor, from.z) + STEP;
        if (distance > 0 && distance < radius && isWall) {
          [x, y] = [x + out[0] * (radius - distance), y + out[1] * (radius - distance)];
        }
      }
      x = Math.min(this.#size[0] - radius, Math.max(radius, x));
      y = Math.min(this.#size[1] - radius, Math.max(radius, y));
      floor = this.floorUnder(x, y, Math.max(floor, from.z)) ?? floor;
    }
    return { x, y, floor };
  }

  #add(solid: Solid): void {
    const [[west, east], [south, north]] = [span(solid, 0, this.#side), span(solid, 1, this.#side)];
    for (let row = south; row <= north; row++) {
      for (let column = west; column <= east; column++) {
        const key = row * 65_536 + column;
        this.#squares.get(key)?.push(solid) ?? this.#squares.set(key, [solid]);
      }
    }
  }

  #at(x: number, y: number, role?: Role): Solid[] {
    return this.#near(x, y, role).filter((solid) => nearest(solid, x, y).distance <= SEAM);
  }

  #near(x: number, y: number, role?: Role): Solid[] {
    const solids = this.#squares.get(Math.floor(y / this.#side) * 65_536 + Math.floor(x / this.#side)) ?? [];
    return solids.filter(({ admits }) => !admits || (role && !admits.includes(role)));
  }
}

function isOver({ underside = 0 }: Solid, z: number): boolean {
  return underside > 0 && underside >= z + HEADROOM;
}

/** The first and last square that a solid is near, along one axis. */
function span({ corners }: Solid, axis: 0 | 1, side: number): Point {
  let [least, most] = [Infinity, -Infinity];
  for (const corner of corners) [least, most] = [Math.min(least, corner[axis]), Math.max(most, corner[axis])];
  const square = (at: number) => Math.floor(Math.max(-FURTHEST, Math.min(FURTHEST, at)) / side);
  return [square(least - MARGIN), square(most + MARGIN)];
}

function cornersOf([x0, y0, x1, y1]: Rect): Point[] {
  return [
    [x0, y0],
    [x1, y0],
    [x1, y1],
    [x0, y1],
  ];
}

function top({ footing, height, slope, corners }: Slab, x: number, y: number): number {
  const [fromX, fromY] = corners[0]!;
  return footing === "wall" ? Infinity : height + slope[0] * (x - fromX) + slope[1] * (y - fromY);
}

/** How far a place is from a slab, which is 0 inside it, and the direction away. */
function nearest({ corners }: Slab, x: number, y: number): { distance: number; out: Point } {
  let [distance, out]: [number, Point] = [Infinity, [0, 0]];
  corners.forEach(([fromX, fromY], nth) => {
    const [toX, toY] = corners[(nth + 1) % corners.length]!;
    const [alongX, alongY, awayX, awayY] = [toX - fromX, toY - fromY, x - fromX, y - fromY];
    if (awayX * alongY - awayY * alongX <= 0) return;
    const share = Math.min(1, Math.max(0, (awayX * alongX + awayY * alongY) / (alongX ** 2 + alongY ** 2)));
    const [offX, offY] = [awayX - share * alongX, awayY - share * alongY];
    const length = Math.hypot(offX, offY);
    if (length > 0 && length < distance) [distance, out] = [length, [offX / length, offY / length]];
  });
  return { distance: distance < Infinity ? distance : 0, out };
}
