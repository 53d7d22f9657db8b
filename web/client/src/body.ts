import { call } from "./core.js";
import type { View } from "./frame.js";
import type { Intent } from "./intent.js";
import { UNITS_PER_METRE } from "./units.js";

/** All that the world knows of a body. Lengths are in units. The protocol's page explains each field. */
export interface State {
  id: number;
  x: number;
  y: number;
  z: number;
  velocity: readonly [number, number, number];
  squeeze: number;
  intent: Intent;
  lastInput: number;
  trail: number;
  age: number;
  aloft: number;
  jumpWait: number;
  /** If its ticket gave it any: bits 0 to 3 are `pass1` to `pass4`. */
  ticketPasses?: number;
  shoveLeft: number;
  emote: number;
  ruled: boolean;
  performer: boolean;
  emoteLeft: number;
  recline: number;
  spine: number;
  girth: number;
  stature: number;
  winded: number;
  hemmed: number;
  veer: number;
  astray: readonly [number, number];
  burdens: number;
  barred: number;
}

export function viewOf(state: State): View {
  return call("view_of", state);
}

/** A body's size, in metres. It is an upright capsule, and should be drawn no larger. */
export interface Build {
  radius: number;
  height: number;
}

/** A body's build follows from its number, and from how much of its full radius it has, which is a figure's `size`. */
export function buildOf(body: number, size = 1): Build {
  const [radiusUnits, heightUnits] = call("build_of", body);
  const [radius, height] = [radiusUnits / UNITS_PER_METRE, heightUnits / UNITS_PER_METRE];
  return { radius: radius * size, height: (2 * radius + (height - 2 * radius) * size) * size };
}
