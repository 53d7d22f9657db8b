import type { View } from "./view.js";

/** Fields of up to 32 bits, lowest bit first. Bits beyond the end are zeros. */
class BitReader {
  readonly #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  take(count: number): number {
    let value = 0;
    for (let bit = 0; bit < count;) {
      const some = Math.min(count - bit, 8 - (this.#at & 7));
      value |= (((this.#bytes[this.#at >> 3] ?? 0) >> (this.#at & 7)) & ((1 << some) - 1)) << bit;
      bit += some;
      this.#at += some;
    }
    return value >>> 0;
  }

  /** How many ones come before the next zero. */
  ones(): number {
    let ones = 0;
    while (this.take(1)) ones++;
    return ones;
  }

  /** So many values: the lowest eight bits of each, then the next eight of each, and so on. */
  column(count: number, bits: number): number[] {
    const values = Array<number>(count).fill(0);
    for (let shift = 0; shift < bits; shift += 8) {
      const width = Math.min(8, bits - shift);
      for (let nth = 0; nth < count; nth++) values[nth]! |= this.take(width) << shift;
    }
    return values;
  }

  /** A column that says how wide it is, and may leave out its zeros. */
  field(count: number, widthBits: number): number[] {
    const bits = this.take(widthBits);
    if (bits === 0 || !this.take(1)) return this.column(count, bits);
    const flags = this.column(count, 1);
    const given = this.column(flags.filter(Boolean).length, bits).reverse();
    return flags.map((flag) => (flag ? given.pop()! : 0));
  }
}

export const unzigzag = (value: number) => (value >>> 1) ^ -(value & 1);
export const PLACE_MASK = 0xff_ffff;

const AIRBORNE = 2;

/** How many low bits of a stranger's place, and of its facing, are left off. */
type Shifts = [number, number];

/** Strangers come with their `shifts`. */
function changed(from: BitReader, olds: View[], shifts?: Shifts): View[] {
  if (olds.length === 0) return [];
  const [ground, [placeShift, facingShift]] = [from.take(from.take(4)), shifts ?? [0, 0]];
  const field = (widthBits: number) => from.field(olds.length, widthBits);
  const [x, y, facing, low, high, pose] = [field(5), field(5), field(4), field(3), field(4), field(4)];
  return olds.map((old, nth) => {
    const up = low[nth]! + high[nth]!;
    const z = (shifts ? ground + up : old.z + unzigzag(up)) & 0xffff;
    return {
      body: old.body,
      x: (old.x + (unzigzag(x[nth]!) << placeShift)) & PLACE_MASK,
      y: (old.y + (unzigzag(y[nth]!) << placeShift)) & PLACE_MASK,
      z,
      facing: (old.facing + (unzigzag(facing[nth]!) << facingShift)) & 0xff,
      pose: (((old.pose & ~AIRBORNE) | (z > ground ? AIRBORNE : 0)) ^ pose[nth]!) & 0xff,
    };
  });
}

function numbers(from: BitReader, count: number): number[] {
  const [stride, turn] = from.take(1) ? [6, from.take(3)] : [1, 0];
  const lowBits = from.take(5);
  let high = from.take(from.take(5) + 1);
  return from.column(count, lowBits).map((low, nth) => {
    if (nth > 0) high += from.ones();
    return (Math.imul((high << lowBits) | low, stride) + turn) >>> 0;
  });
}

/** The views that follow a scene's lead: first changes to those of `base`, and then strangers. */
export function readList(
  bytes: Uint8Array,
  count: number,
  lead: View,
  base: View[],
  isCoarse: boolean,
): View[] {
  const from = new BitReader(bytes);
  const kept = base.filter(() => from.take(1)).slice(0, count);
  const views = changed(from, kept);
  if (views.length === count) return views;

  const shifts: Shifts = isCoarse ? [3, 4] : [0, 0];
  const [x, y] = [(lead.x >> shifts[0]) << shifts[0], (lead.y >> shifts[0]) << shifts[0]];
  const facing = (lead.facing >> shifts[1]) << shifts[1];
  const strangers = numbers(from, count - views.length).map((body) => ({
    body,
    x,
    y,
    z: 0,
    facing,
    pose: 0,
  }));
  return [...views, ...changed(from, strangers, shifts)];
}
