import { type Build, buildOf, type Figure } from "quayside-client";
import { chance, closing, mix, turnToward } from "../maths.js";

/** What arms do. The first five are also the emotes, and the figure's shader knows them by these numbers. */
export const Gesture = { none: 0, cheer: 1, wave: 2, clap: 3, fist: 4, light: 5, guitar: 6, drums: 7 };
const EMOTES = 5;
const STRIDE_METRES = 1.3;

/** A body as it is drawn: its figure, with the in-betweens that the venue does not send. */
export class Person {
  x = 0;
  y = 0;
  z = 0;
  /** The height of the ground under it. */
  floor = 0;
  facing = 0;
  /** Radians through a pair of steps, and how big the steps are. */
  stride = 0;
  gait = 0;
  recline = 0;
  shove = 0;
  gesture = Gesture.none;
  raise = 0;
  /** From 0, unseen, to 1. */
  presence = 0;
  /** From 0 to 1. It picks clothes and habits, the same on every screen. */
  readonly seed: number;
  readonly build: Build;

  constructor(
    body: number,
    { x, y, z, facing }: Pick<Figure, "x" | "y" | "z" | "facing">,
    build = buildOf(body),
  ) {
    this.build = build;
    this.seed = chance(body);
    [this.x, this.y, this.z, this.facing] = [x, y, z, facing];
  }

  moveTo(x: number, y: number, z: number, seconds: number): void {
    const metres = Math.hypot(x - this.x, y - this.y);
    this.stride += (metres / STRIDE_METRES) * 2 * Math.PI;
    this.gait = mix(this.gait, Math.min(1.3, metres / seconds / 1.8), closing(seconds, 0.15));
    [this.x, this.y, this.z] = [x, y, z];
  }

  /** `habit` is what its arms do when it has no emote. */
  strike(pose: Pick<Figure, "facing" | "surfing" | "shoving" | "emote">, habit: number, seconds: number) {
    this.facing = turnToward(this.facing, pose.facing, closing(seconds, 0.08));
    this.recline = mix(this.recline, Number(pose.surfing), closing(seconds, 0.2));
    this.shove = mix(this.shove, Number(pose.shoving), closing(seconds, pose.shoving ? 0.04 : 0.12));
    const wanted = pose.emote > 0 ? ((pose.emote - 1) % EMOTES) + 1 : habit;
    // Arms come down before they do something else.
    if (this.raise < 0.3 && wanted !== Gesture.none) this.gesture = wanted;
    const isUp = wanted !== Gesture.none && wanted === this.gesture;
    this.raise = mix(this.raise, Number(isUp), closing(seconds, 0.1));
  }
}

/** What someone's arms do of their own accord, for a few bars at a time. `energy` is from 0 to 1. */
export function habitOf(seed: number, beat: number, energy: number): number {
  const spell = Math.floor(beat / 16 + seed * 7) + Math.floor(seed * 1e6);
  return chance(spell) < 0.2 + 0.45 * energy ? 1 + Math.floor(chance(~spell) * EMOTES) : Gesture.none;
}
