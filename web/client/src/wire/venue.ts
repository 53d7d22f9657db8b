import { Reader } from "./bytes.js";
import { type Point, readTerrain, type Terrain } from "./terrain.js";
import { UNITS_PER_METRE } from "./view.js";

export type Rect = [x0: number, y0: number, x1: number, y1: number];

const ROLES = ["fan", "performer", "spectator"] as const;

export interface Zone {
  rect: Rect;
  name: string;
  admits: (typeof ROLES)[number][];
  /** Nobody in it shoves, is shoved or surfs. */
  calm: boolean;
  /** Where its rules hold: a convex polygon, anticlockwise. Empty for all of `rect`. */
  outline: Point[];
}

/** In metres, from the south-west corner. */
export interface Venue {
  size: [width: number, depth: number];
  blocks: { rect: Rect; height: number }[];
  zones: Zone[];
  terrain: Terrain;
}

export function readVenue(description: Uint8Array): Venue {
  const from = new Reader(description);
  const metres = () => from.signed(4) / UNITS_PER_METRE;
  const point = (): Point => [metres(), metres()];
  const rect = (): Rect => [...point(), ...point()];
  const roles = (bits: number) => ROLES.filter((_, nth) => (bits >> nth) & 1);
  const zone = (): Zone => ({
    rect: rect(),
    name: from.text(from.unsigned(4)),
    admits: roles(from.unsigned(1)),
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
  from.end();
  return venue;
}

/** FNV-1a. */
export function venueTag(description: Uint8Array): number {
  return description.reduce((hash, byte) => Math.imul(hash ^ byte, 0x0100_0193), 0x811c_9dc5) >>> 0;
}
