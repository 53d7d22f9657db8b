import { GROWN } from "../wire/view.js";
import { countsFor, RansReader } from "./entropy.js";
import { type Member, squareOf } from "./model.js";

/** What a showing's members do not say. */
export interface Notes {
  /** For each member, in eighths, or none if all are grown. */
  sizes: number[];
}

export function readNotes(code: Uint8Array, members: Member[]): Notes {
  const from = new RansReader(code);
  return { sizes: from.even(1) ? readSizes(from, members) : [] };
}

function readSizes(from: RansReader, members: Member[]): number[] {
  const [smalls, quarters, hasSmall] = [countsFor(2), countsFor(4), new Uint8Array(64 * 64)];
  return members.map((member) => {
    if (!from.bit(smalls, hasSmall[squareOf(member)]!)) return GROWN;
    hasSmall[squareOf(member)] = 1;
    return 2 * from.tree(quarters, 0, 2);
  });
}
