// How the page reads the board of the demo's games, which rules/assemblyscript/games.ts writes.
import { type Board, TICKS_PER_SECOND, UNITS_PER_METRE } from "quayside-client";
import { mix } from "../maths.js";
import type { Place } from "./people.js";

/** The board of any other module means something else. */
const SIGNATURE = { at: 7, is: 0x51 };
const BALL_FALL = 142 / UNITS_PER_METRE;
/** Balls are drawn between two boards, so a bounce is never taken back. A board is final, and comes every 6 ticks. */
const BALLS_BEHIND_TICKS = 18;
const KEPT_BOARDS = 8;
const FORGOTTEN_AFTER_TICKS = 5 * TICKS_PER_SECOND;

export interface GamesState {
  tick: number;
  isDrop: boolean;
  isPadOn: boolean;
  isGlowing: boolean;
  isMatchOn: boolean;
  isVoteOn: boolean;
  /** Each counts up when one opens, and again when it closes. */
  match: number;
  ballot: number;
  middle: Place;
  scores: number[];
  votes: number[];
  /** In metres, and metres a tick. */
  balls: { at: number[]; velocity: number[] }[];
}

export class Games {
  /** Oldest first. */
  #states: GamesState[] = [];

  hear(board: Board): void {
    const isOurs = board.bytes[SIGNATURE.at] === SIGNATURE.is;
    this.#states = isOurs ? [...this.#states, read(board)].slice(-KEPT_BOARDS) : [];
  }

  latest(now: number): GamesState | undefined {
    const state = this.#states.at(-1);
    return state && now < state.tick + FORGOTTEN_AFTER_TICKS ? state : undefined;
  }

  /** `now` is the present tick, less the way from the venue. */
  balls(now: number): Place[] {
    const tick = now - BALLS_BEHIND_TICKS;
    const after = this.#states.find((it) => it.tick >= tick) ?? this.latest(now);
    const before = this.#states.findLast((it) => it.tick <= tick) ?? after;
    if (!before || !after) return [];
    const share = after === before ? 0 : (tick - before.tick) / (after.tick - before.tick);
    return before.balls.map((ball, nth) => {
      const ticks = Math.min(tick - before.tick, BALLS_BEHIND_TICKS);
      const flown = (axis: number): number =>
        ball.at[axis]! + ticks * (ball.velocity[axis]! - (axis === 2 ? (BALL_FALL * ticks) / 2 : 0));
      const next = after === before ? undefined : after.balls[nth];
      const [x, y, z] = [0, 1, 2].map((axis) =>
        next ? mix(ball.at[axis]!, next.at[axis]!, share) : flown(axis),
      );
      return { x: before.middle.x + x!, y: before.middle.y + y!, z: before.middle.z + z! };
    });
  }
}

function read({ tick, bytes }: Board): GamesState {
  const view = new DataView(bytes.buffer, bytes.byteOffset);
  const metres = (at: number): number => view.getInt32(at, true) / UNITS_PER_METRE;
  const count = (at: number): number => view.getUint32(at, true);
  const triple = (at: number, unit: number): number[] =>
    [0, 2, 4].map((it) => view.getInt16(at + it, true) / unit);
  return {
    tick,
    isDrop: bytes[1] === 1,
    isPadOn: bytes[2] === 1,
    isGlowing: bytes[3] === 1,
    isMatchOn: bytes[4]! % 2 === 1,
    isVoteOn: bytes[5]! % 2 === 1,
    match: bytes[4]!,
    ballot: bytes[5]!,
    middle: { x: metres(8), y: metres(12), z: metres(16) },
    scores: [20, 24].map(count),
    votes: [28, 32, 36].map(count),
    balls: Array.from({ length: Math.min(bytes[0]!, 8) }, (_, nth) => ({
      at: triple(40 + 12 * nth, 256),
      velocity: triple(46 + 12 * nth, UNITS_PER_METRE),
    })),
  };
}
