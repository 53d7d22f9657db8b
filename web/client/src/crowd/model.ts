import { unzigzag } from "../wire/list.js";
import { type Counts, countsFor, NUMBER_CONTEXTS, type RansReader } from "./entropy.js";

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
  /** Cells that it moved in its last period, and in the one before. */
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
const CONTEXTS = MOVE + 10 * 5 * 4 * 8;

const sideOf = (pace: number) => (pace > 2 ? 2 : pace > 0 ? 1 : 0);

/** What is expected of a body from one showing to the next, learnt as a piece is read. */
export class Model {
  readonly #from: RansReader;
  readonly #start: Counts;
  readonly #counts: Counts;
  /** By how much the last move was not the expected one. */
  #miss = 0;

  constructor(from: RansReader, start = countsFor(CONTEXTS)) {
    [this.#from, this.#start, this.#counts] = [from, start, start.slice()];
  }

  /** The counts that a key carries. */
  static readCounts(from: RansReader): Counts | undefined {
    const [counts, used, numbers] = [countsFor(CONTEXTS), countsFor(2), countsFor(2 * NUMBER_CONTEXTS)];
    for (let at = 0, isUsed = 0; at < counts.length; at += 2) {
      if (!(isUsed = from.bit(used, isUsed))) continue;
      counts[at] = from.number(numbers, 0);
      counts[at + 1] = from.number(numbers, NUMBER_CONTEXTS);
    }
    return counts.every((count) => count <= MOST_CARRIED) ? counts : undefined;
  }

  /** What has been counted, for the next delta to start from. */
  carried(): Counts {
    const counts = countsFor(CONTEXTS);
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
  move(member: Member): boolean {
    const { east, north, eastBefore, northBefore } = member;
    const northPace = Math.abs(north) + Math.abs(northBefore);
    member.east = this.#along(east, eastBefore, sideOf(northPace));
    const eastPace = Math.abs(east) + Math.abs(eastBefore) + Math.abs(member.east);
    member.north = this.#along(north, northBefore, this.#miss > 1 ? 3 : sideOf(eastPace));
    member.eastBefore = east;
    member.northBefore = north;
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

  #along(last: number, before: number, side: number): number {
    const sign = (last + before || last) < 0 ? -1 : 1;
    const speed = sign * (last + before);
    const trend = Math.max(-2, Math.min(2, sign * (last - before)));
    const expected = Math.abs(last - before) > 2 ? sign * last : speed >> 1;
    const first = MOVE + 8 * (4 * (5 * Math.min(speed, 8 + (speed & 1)) + trend + 2) + side);
    this.#miss = 0;
    if (!this.#bit(first)) return (sign * expected) | 0;
    const isShort = this.#bit(first + 1);
    let miss = 1;
    while (miss < 2 * MOST_MOVE && this.#bit(first + 2 * Math.min(miss, 3) + isShort)) miss++;
    this.#miss = miss;
    return (sign * (isShort ? expected - miss : expected + miss)) | 0;
  }

  #bit(context: number): number {
    return this.#from.bit(this.#counts, context);
  }
}
