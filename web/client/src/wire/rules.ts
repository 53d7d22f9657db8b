// What a player sees and says of a show's own rules. See docs/rules.md.
import { Malformed, type Reader } from "./bytes.js";
import type { Intent } from "./intent.js";
import type { State } from "./view.js";

const BOARD_BYTES = 256;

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

export function readBoard(from: Reader): Board {
  const [tick, module] = [from.unsigned(8), from.big().toString(16).padStart(16, "0")];
  if (from.left > BOARD_BYTES) throw new Malformed("its board is longer than 256 bytes");
  const bytes = new Uint8Array(BOARD_BYTES);
  bytes.set(from.take(from.left));
  return { tick, module, bytes };
}

/** The badge in a pose, in a show that has rules: from 1 to 7, or 0 for none. An emote hides it while that lasts. */
export const badgeIn = (pose: number): number => Math.max(0, (pose >> 4) - 8);

export function memoOf({ ruled, trail }: State): Memo {
  const bits = ruled ? trail : 0;
  return { own: bits & 0xff_ffff, passes: (bits >> 24) & 15, badge: (bits >> 28) & 7 };
}

export const saying = (word: number): Intent => ({
  heading: word & 255,
  facing: word >> 8,
  pace: 0,
  deeds: 3,
});

/** 0 if the intent is no word. */
export const wordOf = ({ heading, facing, pace, deeds }: Intent): number =>
  pace === 0 && deeds === 3 ? heading + 256 * facing : 0;
