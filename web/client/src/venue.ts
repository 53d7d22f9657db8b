import { call } from "./core.js";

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

export type Rect = [x0: number, y0: number, x1: number, y1: number];

export interface Zone {
  rect: Rect;
  name: string;
  admits: ("fan" | "performer" | "spectator")[];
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

/** Throws `Malformed` if it is no description of a venue. */
export function readVenue(description: Uint8Array): Venue {
  return call("venue_of", description);
}
