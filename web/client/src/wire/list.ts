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
    for (let bit = 0; bit < count; bit++, this.#at++) {
      value |= (((this.#bytes[this.#at >> 3] ?? 0) >> (this.#at & 7)) & 1) << bit;
    }
    return value >>> 0;
  }

  rice(lowBits: number): number {
    let ones = 0;
    while (this.take(1)) ones++;
    return ((ones << lowBits) | this.take(lowBits)) >>> 0;
  }
}

export const unzigzag = (value: number) => (value >>> 1) ^ -(value & 1);
export const PLACE_MASK = 0xff_ffff;

/** Reads the widths of a list's fields, and gives a reader of one view's. */
function fieldReader(from: BitReader, flagsTurns: boolean) {
  const [wide, deep, high, turn] = [from.take(5), from.take(5), from.take(4), from.take(4)];
  return () => {
    const [x, y] = [unzigzag(from.take(wide)), unzigzag(from.take(deep))];
    const facing = !flagsTurns || from.take(1) ? from.take(turn) : 0;
    if (!from.take(1)) return { x, y, z: 0, facing, pose: 0 };
    const [z, airborne, more] = [from.take(high), from.take(1), from.take(1)];
    return { x, y, z, facing, pose: more ? from.take(8) : 2 * airborne };
  };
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
  const views: View[] = [];
  if (kept.length > 0) {
    const next = fieldReader(from, true);
    for (const old of kept) {
      const { x, y, z, facing, pose } = next();
      views.push({
        body: old.body,
        x: (old.x + x) & PLACE_MASK,
        y: (old.y + y) & PLACE_MASK,
        z: (old.z + unzigzag(z)) & 0xffff,
        facing: (old.facing + unzigzag(facing)) & 0xff,
        pose: old.pose ^ pose,
      });
    }
  }
  if (views.length === count) return views;

  const [placeShift, facingShift] = isCoarse ? [3, 4] : [0, 0];
  const place = (near: number, offset: number) =>
    (((near >> placeShift) + offset) << placeShift) & PLACE_MASK;
  const next = fieldReader(from, false);
  const [ground, stride, gapBits] = [from.take(from.take(4)), from.take(1) ? 6 : 1, from.take(5)];
  for (let body = from.take(from.take(5) + 1); ; body = (body + stride * from.rice(gapBits)) >>> 0) {
    const { x, y, z, facing, pose } = next();
    views.push({
      body,
      x: place(lead.x, x),
      y: place(lead.y, y),
      z: (ground + z) & 0xffff,
      facing: (facing << facingShift) & 0xff,
      pose,
    });
    if (views.length === count) return views;
  }
}
