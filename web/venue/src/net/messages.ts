import type { Admission, CueDraft, Update, Wish } from "quayside-client";

export type ToWorker =
  | { kind: "admit"; admission: Admission; delayMs: number; cuesHad?: Uint8Array }
  | { kind: "act"; wish: Wish }
  | { kind: "say"; word: number }
  | { kind: "who"; body: number }
  | { kind: "exact"; tick: number }
  | { kind: "follow"; players: string[] }
  | { kind: "cue"; draft: Partial<CueDraft> & { topic: string } }
  | { kind: "camera"; place: { x: number; y: number } }
  | { kind: "hidden"; isHidden: boolean }
  /** An earlier page may have left a body standing. */
  | { kind: "leave"; mayHaveBody: boolean };

/** Times are on {@link sharedNow}'s clock. */
export interface Timing {
  kind: "timing";
  tickZero: number;
  roundTripMs: number;
}

export type FromWorker =
  | Update
  | Timing
  | { kind: "cuesHad"; bytes: Uint8Array }
  | { kind: "gaveUp" }
  | { kind: "leaving" }
  | { kind: "refused"; why: string }
  | { kind: "reachedGate" }
  /** A word has had its answer. The tick is that in which the rules hear it, if it was accepted. */
  | { kind: "said"; tick?: number }
  | { kind: "cueRefused"; why: string }
  | { kind: "needsAdmission" };

/** A page and its worker count `performance.now()` from different moments. This is the same in both. */
export const sharedNow = (): number => performance.timeOrigin + performance.now();
