import { unzigzag } from "../wire/list.js";
import { type Counts, countsFor, type RansReader } from "./entropy.js";

/** How many slices the crowd is dealt into, which is also the ticks between two showings of a body. */
export const SLICES = 30;
export const MOST_MEMBERS = 8192;
/** One body of a slice, as it is sent. */
export interface Member {
  body: number;
  /** Its cell, in a grid of its own. */
  column: number;
  row: number;
  /** In half metres. */
  height: number;
  pose: number;
  onset: number;
  /** Cells that it moved in its last period, and in the one before. Unless it `hasMoves` they are unknown, and zeros. */
  hasMoves: boolean;
  east: number;
  north: number;
  eastBefore: number;
  northBefore: number;
}

export const MOST_MOVE = 31;
const MOST_CARRIED = 63;

/** Where each kind of context starts. */
const STAYS = 0;
const ACTS_ALIKE = 1;
const FLAGS = 9;
const SAME_EMOTE = 41;
const EMOTE = 43;
const ONSET = 59;
const SAME_HEIGHT = 67;
const HEIGHT = 69;
const MOVE = 101;
/** Sets of 16 contexts for a move: of bodies with a history, of those without, and both again for a dense crowd. */
const KNOWN = 40;
const SETS = KNOWN + 4;
const CONTEXTS = MOVE + 2 * SETS * 16;

export const emptyCounts = (): Counts => countsFor(CONTEXTS);

/** What is expected of a body from one showing to the next, learnt as a piece is read. */
export class Model {
  readonly #from: RansReader;
  readonly #start: Counts;
  readonly #counts: Counts;
  /** By how much the last move was not the expected one. */
  #miss = 0;

  constructor(from: RansReader, start = emptyCounts()) {
    [this.#from, this.#start, this.#counts] = [from, start, start.slice()];
  }

  /** What has been counted, for the next delta to start from. */
  carried(): Counts {
    const counts = emptyCounts();
    for (let at = 0; at < counts.length; at += 2) {
      let zeros = this.#counts[at]! - this.#start[at]!;
      let ones = this.#counts[at + 1]! - this.#start[at + 1]!;
      while (zeros + ones > MOST_CARRIED) ((zeros >>= 1), (ones >>= 1));
      counts[at] = zeros;
      counts[at + 1] = ones;
    }
    return counts;
  }

  stays(): boolean {
    return this.#bit(STAYS) === 1;
  }

  /** Makes the next move the member's last. Returns whether it is one that a member can make. */
  move(member: Member, isDense: boolean): boolean {
    const { east, north, eastBefore, northBefore, hasMoves } = member;
    const first = isDense ? SETS : 0;
    if (hasMoves) {
      member.east = this.#along(
        east,
        eastBefore,
        first + (Math.abs(north) + Math.abs(northBefore) > 2 ? 1 : 0),
      );
      const eastPace = Math.abs(east) + Math.abs(eastBefore) + Math.abs(member.east);
      member.north = this.#along(
        north,
        northBefore,
        first + (Math.abs(this.#miss) > 1 || eastPace > 2 ? 1 : 0),
      );
    } else {
      member.east = this.#readMiss(first + KNOWN);
      member.north = this.#readMiss(first + KNOWN + 1 + Math.min(2, Math.abs(member.east)));
    }
    member.eastBefore = hasMoves ? east : member.east;
    member.northBefore = hasMoves ? north : member.north;
    member.hasMoves = true;
    return Math.abs(member.east) <= MOST_MOVE && Math.abs(member.north) <= MOST_MOVE;
  }

  /** Changes the member's height, pose and onset to the next. */
  deeds(member: Member): void {
    const surfed = member.pose & 1;
    const jumped = (member.pose >> 1) & 1;
    const emoted = member.pose > 15 ? 1 : 0;
    member.onset = 0;
    if (this.#bit(ACTS_ALIKE + surfed + 2 * jumped + 4 * emoted)) return;
    member.pose ^= this.#from.tree(this.#counts, FLAGS + 16 * jumped, 4);
    if (!this.#bit(SAME_EMOTE + emoted))
      member.pose = (member.pose & 15) | (this.#from.tree(this.#counts, EMOTE, 4) << 4);
    if (member.pose & 0xf2) member.onset = this.#from.tree(this.#counts, ONSET + 4 * jumped, 2);
    if (!this.#bit(SAME_HEIGHT + surfed))
      member.height = (member.height + unzigzag(this.#from.number(this.#counts, HEIGHT))) & 0xff;
  }

  #along(last: number, before: number, first: number): number {
    const sign = (last + before || last) < 0 ? -1 : 1;
    const speed = sign * (last + before);
    const trend = Math.max(-2, Math.min(2, sign * (last - before)));
    const expected = Math.abs(last - before) > 2 ? sign * last : speed >> 1;
    this.#miss = this.#readMiss(first + 2 * (5 * Math.min(speed, 2 + (speed & 1)) + trend + 2));
    return (sign * (expected + this.#miss)) | 0;
  }

  #readMiss(set: number): number {
    const first = MOVE + 16 * set;
    if (!this.#bit(first)) return 0;
    const isShort = this.#bit(first + 1);
    let miss = 1;
    while (miss < 2 * MOST_MOVE && this.#bit(first + 2 * Math.min(miss, 7) + isShort)) miss++;
    return isShort ? -miss : miss;
  }

  #bit(context: number): number {
    return this.#from.bit(this.#counts, context);
  }
}

/** One of 64 by 64, which repeat across a large venue. */
export const squareOf = ({ column, row }: Member) => ((column >> 4) & 63) + 64 * ((row >> 4) & 63);
