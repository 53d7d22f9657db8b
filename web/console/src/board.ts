// The shapes of crates/quayside/src/console/{board,chronicle}.rs.

export const TICKS_PER_SECOND = 30;
export const WINDOW_MS = 300;
export const FINAL_WITHIN_MS = 400;

/** West, south, east and north, in metres. */
export type Rect = [number, number, number, number];

export interface Board {
  source: Live | { kind: "recording"; first: number; last: number };
  venue: FloorPlan;
  /** By lot: its owner, and then its understudies. */
  cast: string[][];
  parts: Part[];
  past: Past;
}

export interface Live {
  kind: "live";
  /** Null while no part that answers knows. */
  closed: boolean | null;
  overloaded: boolean;
  mayKill: boolean;
  worstLagMs: number | null;
  /** The show's own rules have used too much fuel, and are no longer called. */
  rulesHalted: boolean;
  /** Some of their calls have lately had no effect. */
  rulesTrap: boolean;
}

export interface FloorPlan {
  size: [number, number];
  zones: Record<string, Rect>;
  blocks: Rect[];
  /** Of each block. */
  heights: number[];
  /** 0 for one that stands on the ground. */
  undersides: number[];
}

export interface Part {
  name: string;
  machine: number | null;
  health: "ready" | "starting" | "draining" | "hung" | "down" | "unknown";
  leads: boolean;
  cores: number | null;
  alarm: string | null;
}

export interface Past {
  first: number;
  stages: (number | null)[][];
  rollback: number[];
  handoffs: number[];
  verdicts: [number, { accepted: number; late: number; unfit: number; turned_away: number }][];
  news: [number, string][];
}

/** A block, with where it was when it was picked. By now its number may be another's. */
export interface Picked {
  block: number;
  was: Rect;
}

export type Rebuild =
  | { add: { rect: Rect } }
  | { move: Picked & { rect: Rect } }
  | { remove: Picked }
  | { restore: { block: number; rect: Rect; height: number; underside: number } };

export type Call =
  { drain: string } | { restart: string } | { kill: string } | { closed: boolean } | { rebuild: Rebuild };
