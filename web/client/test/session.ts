// The core's session by itself, with no client round it.
import { call, CoreObject } from "../src/core.js";
import type { Showing } from "../src/index.js";
import type { SessionCalls, SessionOptions } from "../src/session.js";
import { message, step, unsigned } from "./bytes.js";

/** As a Rust session is by default. */
const platform = { handshakeTrips: 1, turnEvery: 0, actsAhead: false };

export function bareSession(id: bigint, options: Partial<SessionOptions> = {}): CoreObject<SessionCalls> {
  return new CoreObject(call("session_new", "ticket", id, { platform, ...options }));
}

export interface Fragment {
  tick: number;
  piece: "Key" | "Delta" | "Fine";
  bytes: Uint8Array;
  offset?: number;
  isLast?: boolean;
}

/** Gives a function that takes part of a piece of the whole crowd, as a gate would send it, and gives the showings that come of it. */
export function crowdDecoder(): (fragment: Fragment, newest?: number) => Showing[] {
  const session = bareSession(1n, { wholeCrowd: true });
  return ({ tick, piece, bytes, offset = 0, isLast = true }, newest = tick) => {
    const showings = [];
    for (let at = 0; at < bytes.length; at += 1_000) {
      const [part, ends] = [bytes.subarray(at, at + 1_000), isLast && at + 1_000 >= bytes.length];
      // With an age and an offset of its own.
      const first = ["Key", "Delta", "Fine", "Bends"].indexOf(piece) + (ends ? 0 : 4) + 8 + (7 << 5);
      const head = [0, 0, 0, 0, ...step(newest), first, newest - tick, ...unsigned(2, offset + at)];
      const events = session.call("session_receive", 0, 0, Uint8Array.from(message(141, [...head, ...part])));
      showings.push(...events.flatMap((it) => (it.kind === "crowd" ? [it.showing] : [])));
    }
    return showings;
  };
}
