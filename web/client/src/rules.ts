// What a player sees of a show's own rules. See docs/rules.md.
import type { State } from "./body.js";

/** The public part of the rules' board. */
export interface Board {
  /** The final tick at whose end it was so. */
  tick: number;
  /** The id of the module, whose author says what the bytes mean. */
  module: string;
  /** Always 256. */
  bytes: Uint8Array;
}

/** What the rules keep in a body. */
export interface Memo {
  /** 24 bits. */
  own: number;
  /** Bits 0 to 3 are `pass1` to `pass4`. */
  passes: number;
  badge: number;
}

/** The badge in a pose, in a show that has rules: from 1 to 7, or 0 for none. An emote hides it while that lasts. */
export const badgeIn = (pose: number): number => Math.max(0, (pose >> 4) - 8);

export function memoOf({ ruled, trail }: State): Memo {
  const bits = ruled ? trail : 0;
  return { own: bits & 0xff_ffff, passes: (bits >> 24) & 15, badge: (bits >> 28) & 7 };
}
