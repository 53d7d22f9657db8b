import { Reader } from "./bytes.js";
import { type Point, readTerrain, type Terrain } from "./terrain.js";
import { UNITS_PER_METRE } from "./view.js";

export type Rect = [x0: number, y0: number, x1: number, y1: number];

const NO_TOP = (2 ** 31 - 1) / UNITS_PER_METRE;
const ROLES = ["fan", "performer", "spectator"] as const;

export interface Zone {
  rect: Rect;
  name: string;
  admits: (typeof ROLES)[number][];
  /** If passes from the show's rules admit too: a bit for each. */
  passes?: number;
  /** Nobody in it shoves, is shoved or surfs. */
  calm: boolean;
  /** Where its rules hold: a convex polygon, anticlockwise. Empty for all of `rect`. */
  outline: Point[];
  /** Its bottom and top, if it is on only some floors. */
  heights?: [bottom: number, top: number];
}

/** In metres, from the south-west corner. */
export interface Venue {
  size: [width: number, depth: number];
  /** One with no `underside` stands on the ground. */
  blocks: { rect: Rect; height: number; underside?: number }[];
  zones: Zone[];
  terrain: Terrain;
}

export function readVenue(description: Uint8Array): Venue {
  const from = new Reader(description);
  const metres = () => from.signed(4) / UNITS_PER_METRE;
  const point = (): Point => [metres(), metres()];
  const rect = (): Rect => [...point(), ...point()];
  const access = (bits: number): Pick<Zone, "admits" | "passes"> => ({
    admits: ROLES.filter((_, nth) => (bits >> nth) & 1),
    ...(bits >= 16 && { passes: bits >> 4 }),
  });
  const zone = (): Zone => ({
    rect: rect(),
    name: from.text(from.unsigned(4)),
    ...access(from.unsigned(1)),
    calm: from.unsigned(1) !== 0,
    outline: from.times(from.unsigned(4), point),
  });
  const [tag, length] = [from.unsigned(4), from.unsigned(4)];
  const venue: Venue = {
    size: point(),
    blocks: from.times(from.unsigned(4), () => ({ rect: rect(), height: metres() })),
    zones: from.times(from.unsigned(4), zone),
    terrain: readTerrain(tag, from.take(length)),
  };
  if (from.left > 0) {
    for (const block of venue.blocks) block.underside = metres();
    for (const it of venue.zones) {
      const [bottom, top] = point();
      if (bottom > 0 || top < NO_TOP) it.heights = [bottom, top < NO_TOP ? top : Infinity];
    }
  }
  from.end();
  return venue;
}

/** FNV-1a. */
export function venueTag(description: Uint8Array): number {
  return description.reduce((hash, byte) => Math.imul(hash ^ byte, 0x0100_0193), 0x811c_9dc5) >>> 0;
}
