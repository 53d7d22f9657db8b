import { Reader } from "./bytes.js";
import { UNITS_PER_METRE } from "./view.js";

export type Rect = [x0: number, y0: number, x1: number, y1: number];

/** In metres, from the south-west corner. */
export interface Venue {
  size: [width: number, depth: number];
  blocks: { rect: Rect; height: number }[];
  zones: { name: string; rect: Rect }[];
}

export function readVenue(description: Uint8Array): Venue {
  const from = new Reader(description);
  const metres = () => from.signed(4) / UNITS_PER_METRE;
  const rect = (): Rect => [metres(), metres(), metres(), metres()];
  const venue: Venue = {
    size: [metres(), metres()],
    blocks: from.times(from.unsigned(4), () => ({ rect: rect(), height: metres() })),
    zones: from.times(from.unsigned(4), () => ({ rect: rect(), name: from.text(from.unsigned(4)) })),
  };
  from.end();
  return venue;
}

/** FNV-1a. */
export function venueTag(description: Uint8Array): number {
  return description.reduce((hash, byte) => Math.imul(hash ^ byte, 0x0100_0193), 0x811c_9dc5) >>> 0;
}
