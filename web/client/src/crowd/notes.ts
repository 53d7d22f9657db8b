import { unzigzag } from "../wire/list.js";
import { GROWN } from "../wire/view.js";
import { countsFor, NUMBER_CONTEXTS, RansReader } from "./entropy.js";
import { type Member, MOST_MEMBERS, SLICES, squareOf } from "./model.js";

/** What a showing's members do not say. */
export interface Notes {
  /** For each member, in eighths, or none if all are grown. */
  sizes: number[];
  /** Members who were not in the venue a period before, and members of that showing who have left it. Each is by body. */
  newcomers: Map<number, Passage>;
  leavers: Map<number, Passage>;
}

/** The part of a period for which a newcomer or a leaver was seen. They may have been there for less than a third more. */
export interface Passage {
  thirds: number;
  /** How far they went in it, east and north, in quarters of a metre. */
  way: number[];
}

export function readNotes(code: Uint8Array, tick: number, members: Member[]): Notes | undefined {
  const from = new RansReader(code);
  const sizes = from.even(1) ? readSizes(from, members) : [];
  const [newcomers, leavers] = [readPassages(from, tick), readPassages(from, tick)];
  return newcomers && leavers && { sizes, newcomers, leavers };
}

function readPassages(from: RansReader, tick: number): Map<number, Passage> | undefined {
  const [count, passages] = [from.number(countsFor(NUMBER_CONTEXTS)), new Map<number, Passage>()];
  const [gaps, ways, lengths] = [countsFor(NUMBER_CONTEXTS), countsFor(NUMBER_CONTEXTS), countsFor(4)];
  if (count > MOST_MEMBERS) return;
  for (let least = tick % SLICES; passages.size < count;) {
    const [body, thirds] = [least + from.number(gaps) * SLICES, from.tree(lengths, 0, 2)];
    if (body > 0xffff_ffff || thirds > 2) return;
    passages.set(body, { thirds, way: [0, 1].map(() => (thirds > 0 ? unzigzag(from.number(ways)) : 0)) });
    least = body + SLICES;
  }
  return passages;
}

function readSizes(from: RansReader, members: Member[]): number[] {
  const [smalls, quarters, hasSmall] = [countsFor(2), countsFor(4), new Uint8Array(64 * 64)];
  return members.map((member) => {
    if (!from.bit(smalls, hasSmall[squareOf(member)]!)) return GROWN;
    hasSmall[squareOf(member)] = 1;
    return 2 * from.tree(quarters, 0, 2);
  });
}
