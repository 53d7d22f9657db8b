import { finite, whole } from "./arguments.js";

/** What a player wants, as it is sent. It holds until the next, but a jump, shove or emote happens once. */
export interface Intent {
  heading: number;
  facing: number;
  pace: number;
  deeds: number;
}

const STANCES = ["walk", "press", "surf"] as const;
export type Stance = (typeof STANCES)[number];

/** An intent in everyday units. Angles are radians, anticlockwise from east. */
export interface Wish {
  stance?: Stance;
  heading?: number;
  /** Which way to look, and so to shove. Without it, the heading. */
  facing?: number;
  /** Metres a second, up to a sprint of 4. When pressing, the effort from 0 to 1. */
  pace?: number;
  jump?: boolean;
  shove?: boolean;
  /** From 1 to 15, or 0 for none. What each looks like is the client's business. */
  emote?: number;
}

/** In metres a second. */
const SPRINT = 4;
const STEPS_PER_RADIAN = 256 / (2 * Math.PI);
const stanceOf = (deeds: number): Stance => STANCES[deeds & 3] ?? "walk";
const paceScale = (stance: Stance) => (stance === "press" ? 255 : 50);

export const radians = (angle: number): number => angle / STEPS_PER_RADIAN;

/** It is judged once it is rounded, so that a stick's 4.0000001 is still a sprint. */
function paceOf(stance: Stance, pace: number): number {
  const [steps, most] = [
    Math.round(finite("A pace", pace) * paceScale(stance)),
    stance === "press" ? 1 : SPRINT,
  ];
  if (steps >= 0 && steps <= most * paceScale(stance)) return Math.abs(steps);
  throw new RangeError(`A pace is from 0 to ${most} in the stance "${stance}", and cannot be ${pace}.`);
}

/** Throws a `RangeError` or a `TypeError` for a value that no intent can hold. */
export function intentOf(wish: Wish): Intent {
  const { stance = "walk", heading = 0, facing = heading, pace = 0, jump, shove, emote = 0 } = wish;
  if (!STANCES.includes(stance)) throw new RangeError(`A stance is one of ${STANCES.join(", ")}.`);
  return {
    heading: Math.round(finite("A heading", heading) * STEPS_PER_RADIAN) & 0xff,
    facing: Math.round(finite("A facing", facing) * STEPS_PER_RADIAN) & 0xff,
    pace: paceOf(stance, pace),
    deeds: STANCES.indexOf(stance) | (jump ? 4 : 0) | (shove ? 8 : 0) | (whole("An emote", emote, 4) << 4),
  };
}

export function wishOf({ heading, facing, pace, deeds }: Intent): Required<Wish> {
  const stance = stanceOf(deeds);
  return {
    stance,
    heading: radians(heading),
    facing: radians(facing),
    pace: pace / paceScale(stance),
    jump: (deeds & 4) !== 0,
    shove: (deeds & 8) !== 0,
    emote: deeds >> 4,
  };
}
