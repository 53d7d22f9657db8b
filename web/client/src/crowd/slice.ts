import { type Counts, countsFor, crcByte, crcWord, NUMBER_CONTEXTS, RansReader } from "./entropy.js";
import { emptyCounts, type Member, Model, MOST_MEMBERS, SLICES, squareOf } from "./model.js";
import { type Notes, readNotes } from "./notes.js";

export { SLICES };

const CELL_MASK = (1 << 19) - 1;
const FINEST_SIDE = 16;
/** In a piece's first byte, beside its periods: the base is taken to have no history. */
const FORGETS = 128;
/** The first byte of a piece that begins with notes. No key or delta has it. */
const NOTED = 128;
const NOTES_HEADER_BYTES = 7;
/** A body is in a dense crowd if more than so many of its slice are in its square. */
const DENSE_ABOVE = 10;
const NO_MOVES = { hasMoves: false, east: 0, north: 0, eastBefore: 0, northBefore: 0 };

/** The bodies whose number equals `tick`, modulo 30, by number. */
export interface Slice {
  tick: number;
  /** Of a cell, in 128ths of a metre. It is sent in 64ths. */
  side: number;
  members: Member[];
  counts: Counts;
  notes?: Notes;
}

/** How far a body's own grid is shifted along an axis, in 128ths of a metre. */
export function gridOffset(body: number, side: number, axis: number): number {
  const mixed = Math.imul(body, 0x9e37_79b9);
  return (((Math.imul(mixed ^ (mixed >>> 15), 0x85eb_ca6b) >>> (24 - 8 * axis)) & 0xff) * side) >> 8;
}

/** Decodes the key or delta of `tick`. `held` is the last showing of that slice. */
export function decodeSlice(tick: number, piece: Uint8Array, held?: Slice): Slice | "LacksBase" | "Damaged" {
  if (piece[0] !== NOTED || piece.length < NOTES_HEADER_BYTES) return decodeMembers(tick, piece, held);
  const header = new DataView(piece.buffer, piece.byteOffset);
  const end = NOTES_HEADER_BYTES + header.getUint16(1, true);
  const [code, slice] = [
    piece.subarray(NOTES_HEADER_BYTES, end),
    decodeMembers(tick, piece.subarray(end), held),
  ];
  if (typeof slice === "string") return slice;
  if (~code.reduce(crcByte, ~checksumOf(slice)) !== header.getInt32(3, true)) return "Damaged";
  const notes = readNotes(code, tick, slice.members);
  return notes ? { ...slice, notes } : "Damaged";
}

function decodeMembers(tick: number, piece: Uint8Array, held?: Slice): Slice | "LacksBase" | "Damaged" {
  const [first = 0, level = 0] = piece;
  const [periods, side] = [first % FORGETS, 2 * level];
  if (piece.length < 6 || side < FINEST_SIDE || first === FORGETS) return "Damaged";
  if (periods > 0 && held?.tick !== tick - periods * SLICES) return "LacksBase";
  const from = new RansReader(piece.subarray(6));
  const slice = periods > 0 ? readDelta(from, tick, side, held!, first > FORGETS) : readKey(from, tick, side);
  const checksum = new DataView(piece.buffer, piece.byteOffset).getInt32(2, true);
  return slice && checksumOf(slice) === checksum ? slice : "Damaged";
}

/** Which members a piece of the fine layer is for, by index, in the order of its `bytes`. Nothing if it is damaged. */
export function decodeFine(slice: Slice, checked: Uint8Array) {
  const [{ side, members }, piece] = [slice, checked.subarray(0, -4)];
  if (piece.length < 7 || 2 * piece[0]! !== side || piece[1]! > 31) return;
  const checksum = new DataView(checked.buffer, checked.byteOffset).getInt32(piece.length, true);
  if (~piece.reduce(crcByte, ~checksumOf(slice)) !== checksum) return;
  const [shift, radius] = [piece[1]!, piece[6]!];
  const [column, row] = [piece[2]! + 256 * piece[3]!, piece[4]! + 256 * piece[5]!];
  const keys: number[] = [];
  members.forEach((member, index) => {
    const east = (member.column >> shift) - column;
    const north = (member.row >> shift) - row;
    if (east * east + north * north <= radius * (radius + 1))
      keys.push(((north + 256) * 512 + east + 256) * MOST_MEMBERS + index);
  });
  const indices = Uint32Array.from(keys)
    .sort()
    .map((key) => key % MOST_MEMBERS);
  return indices.length === piece.length - 7 ? { indices, bytes: piece.subarray(7) } : undefined;
}

function checksumOf({ tick, side, members }: Slice): number {
  let crc = crcWord(crcWord(-1, tick), side / 2);
  for (const { body, column, row, height, pose, onset } of members)
    crc = crcWord(crcWord(crcWord(crcWord(crc, body), column), row), height | (pose << 8) | (onset << 16));
  return ~crc;
}

function readKey(from: RansReader, tick: number, side: number): Slice | undefined {
  const members = readMembers(from, tick);
  return members && { tick, side, members, counts: emptyCounts() };
}

function readDelta(
  from: RansReader,
  tick: number,
  side: number,
  base: Slice,
  forgets: boolean,
): Slice | undefined {
  const model = new Model(from, forgets ? emptyCounts() : base.counts);
  const [isLeap, members, squares] = [tick > base.tick + SLICES, [] as Member[], new Uint16Array(64 * 64)];
  for (const member of base.members) squares[squareOf(member)]!++;
  const regrid = (body: number, cell: number, axis: number) => {
    const middle = Math.max(0, cell * base.side + (base.side >> 1) - gridOffset(body, base.side, axis));
    return Math.floor((middle + gridOffset(body, side, axis)) / side);
  };
  for (const old of base.members) {
    if (!model.stays()) continue;
    const member = { ...old };
    if (forgets) member.hasMoves = false;
    if (side !== base.side)
      [member.column, member.row] = [regrid(old.body, old.column, 0), regrid(old.body, old.row, 1)];
    if (!model.move(member, squares[squareOf(old)]! > DENSE_ABOVE)) return;
    member.column = (member.column + member.east) & CELL_MASK;
    member.row = (member.row + member.north) & CELL_MASK;
    if (isLeap) Object.assign(member, NO_MOVES);
    model.deeds(member);
    members.push(member);
  }
  const joined = readMembers(from, tick);
  if (!joined || members.push(...joined) > MOST_MEMBERS) return;
  if (joined.length > 0) members.sort((one, other) => one.body - other.body);
  return { tick, side, members, counts: isLeap ? emptyCounts() : model.carried() };
}

/** Bodies that the reader knows nothing of: those of a key, or those who have just joined. */
function readMembers(from: RansReader, tick: number): Member[] | undefined {
  const [count, members] = [from.number(countsFor(NUMBER_CONTEXTS)), [] as Member[]];
  if (count === 0 || count > MOST_MEMBERS) return count === 0 ? members : undefined;
  const highBits = from.even(4);
  const learntBits = Math.min(highBits, 6);
  const evenBits = highBits + 4 - learntBits;
  const [model, gaps, squares] = [new Model(from), countsFor(NUMBER_CONTEXTS), countsFor(4 ** learntBits)];
  for (let least = tick % SLICES; members.length < count;) {
    const body = least + from.number(gaps) * SLICES;
    const square = from.tree(squares, 0, 2 * learntBits);
    let column = 0;
    let row = 0;
    for (let bit = 0; bit < learntBits; bit++) {
      column |= ((square >> (2 * bit + 1)) & 1) << bit;
      row |= ((square >> (2 * bit)) & 1) << bit;
    }
    column = (column << evenBits) | from.even(evenBits);
    row = (row << evenBits) | from.even(evenBits);
    const member = { body, column, row, height: 0, pose: 0, onset: 0, ...NO_MOVES };
    if (body > 0xffff_ffff) return;
    model.deeds(member);
    members.push(member);
    least = body + SLICES;
  }
  return members;
}
