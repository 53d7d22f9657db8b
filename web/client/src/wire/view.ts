import type { Reader } from "./bytes.js";
import { type Intent, radians } from "./intent.js";

/** A body as a frame shows it, in the protocol's own integers. {@link figureOf} gives it in metres. */
export interface View {
  body: number;
  x: number;
  y: number;
  z: number;
  facing: number;
  pose: number;
  /** How much of its full radius it has, in eighths. Only a small body has this, and only in provisional state. */
  size?: number;
}

/** The size of a grown body. */
export const GROWN = 8;

/** A view in metres and radians. x runs east, y north, and z is the height of the body's lowest point. */
export interface Figure {
  x: number;
  y: number;
  z: number;
  facing: number;
  surfing: boolean;
  airborne: boolean;
  shoving: boolean;
  /** It is a performer's, and so is shown at any distance. */
  performer: boolean;
  emote: number;
  /** How much of its full radius it has, from 0 to 1. Give it to `buildOf`. */
  size: number;
}

export function figureOf({ x, y, z, facing, pose, size = GROWN }: View): Figure {
  return {
    x: x / 128,
    y: y / 128,
    z: z / 50,
    facing: radians(facing),
    surfing: (pose & 1) !== 0,
    airborne: (pose & 2) !== 0,
    shoving: (pose & 4) !== 0,
    performer: (pose & 8) !== 0,
    emote: pose >> 4,
    size: size / GROWN,
  };
}

export const UNITS_PER_METRE = 65_536;

/** All that the world knows of a body. Lengths are in units. The protocol's page explains each field. */
export type State = ReturnType<typeof readState>;

export function readState(from: Reader) {
  const byte = () => from.unsigned(1);
  return {
    id: from.unsigned(4),
    x: from.signed(4),
    y: from.signed(4),
    z: from.signed(4),
    velocity: [from.signed(2), from.signed(2), from.signed(2)] as const,
    squeeze: from.unsigned(2),
    intent: { heading: byte(), facing: byte(), pace: byte(), deeds: byte() } satisfies Intent,
    lastInput: from.unsigned(4),
    trail: from.unsigned(4),
    age: from.unsigned(2),
    aloft: byte(),
    jumpWait: byte(),
    shoveLeft: byte(),
    ...marks(byte()),
    emoteLeft: byte(),
    recline: byte(),
    spine: byte(),
    girth: byte(),
    stature: byte(),
    winded: byte(),
    hemmed: byte(),
    veer: from.signed(1),
    astray: [from.signed(2), from.signed(2)] as const,
    burdens: byte(),
    barred: byte(),
  };
}

function marks(byte: number) {
  return { emote: byte & 15, ruled: (byte & 32) !== 0, performer: byte >= 128 };
}

export function viewOf(state: State): View {
  const across = (units: number) => Math.floor((Math.max(units, 0) + 256) / 512);
  const [surfing, airborne] = [state.recline >= 16, state.aloft > 0 || state.jumpWait > 0];
  return {
    body: state.id,
    x: across(state.x),
    y: across(state.y),
    z: Math.min(4095, Math.max(0, Math.floor((50 * state.z + 32_768) / UNITS_PER_METRE))),
    facing: state.intent.facing,
    pose:
      (surfing ? 1 : 0) +
      (airborne ? 2 : 0) +
      (state.shoveLeft > 0 ? 4 : 0) +
      (state.performer ? 8 : 0) +
      16 * state.emote,
  };
}
