// This folder follows `crates/client/src/session` file by file, and `conversations.test.ts` holds it to that.
// So all times here are whole microseconds, and are rounded as Rust rounds them.
import { INPUT_WINDOW_MS } from "../wire/time.js";

export const MS = 1000;
/** As soon as there is a connection, which is no promise of any time. */
export const AT_ONCE = 0;
export const NEVER = Infinity;
export const INPUT_WINDOW = INPUT_WINDOW_MS * MS;

export const divide = (number: number, by: number): number => Math.trunc(number / by);
export const clamp = (number: number, least: number, most: number): number =>
  Math.min(most, Math.max(least, number));

/** What a session has to allow for in the program that runs it. */
export interface Platform {
  /** Round trips before a first message can leave. */
  handshakeTrips: number;
  /** How often its owner comes round, or 0 if that is whenever something is due. */
  pumpEvery: number;
}
