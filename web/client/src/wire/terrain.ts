import { Malformed, Reader } from "./bytes.js";
import { UNITS_PER_METRE } from "./view.js";

export type Point = [x: number, y: number];

/** A convex piece of ground with a flat top, solid down to its underside. */
export interface Slab {
  /** A perch is a floor that is cut off from the rest. Nobody stands on a wall, whose height is only for drawing. */
  footing: "floor" | "perch" | "wall";
  /** Of the top, at the first corner. */
  height: number;
  /** It is level. Without one, the slab is solid all the way down. */
  underside?: number;
  /** Its rise in a metre east, and in a metre north. */
  slope: Point;
  /** Anticlockwise. */
  corners: Point[];
}

/** The part of a venue that does not change during a show. Where there is no slab, the floor is at 0. */
export interface Terrain {
  tag: number;
  /** The name of the glTF file that shows it, if there is one. */
  scenery: string | undefined;
  slabs: Slab[];
}

const GRAINS_PER_METRE = 1024;

export function readTerrain(tag: number, bytes: Uint8Array): Terrain {
  const from = new Reader(bytes);
  const whole = () => {
    for (let value = 0, scale = 1; scale < 2 ** 35; scale *= 128) {
      const byte = from.unsigned(1);
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
    throw new Malformed("a number is over 5 bytes long");
  };
  const step = () => Number(from.step());
  let [x, y] = [0, 0];
  const slab = (): Slab => ({
    footing: from.oneOf(["floor", "perch", "wall"] as const, 0),
    height: step() / GRAINS_PER_METRE,
    slope: [step() / UNITS_PER_METRE, step() / UNITS_PER_METRE],
    corners: from.times(whole(), () => [(x += step()) / GRAINS_PER_METRE, (y += step()) / GRAINS_PER_METRE]),
  });
  const [hash, slabs] = [whole(), from.times(whole(), slab)];
  if (from.left > 0) {
    if (whole() !== slabs.length) throw new Malformed("the undersides are not as many as the slabs");
    for (const it of slabs) it.underside = step() / GRAINS_PER_METRE;
  }
  from.end();
  if (slabs.some((it) => it.corners.length < 3)) throw new Malformed("a slab has under three corners");
  return { tag, scenery: hash ? `${hash.toString(16).padStart(8, "0")}.glb` : undefined, slabs };
}
