import type { Rect } from "./board";

const HEADER_BYTES = 16;
const DOT_BYTES = 20;

/** The crowd in one tick. Each array has an entry for each body, in the order of their ids. */
export interface Overview {
  tick: number;
  /** The replay's digest is not the one in the log. */
  differs: boolean;
  ids: Uint32Array;
  /** East and north by turns, in metres. */
  places: Float32Array;
  /** The index of the body that stands for its island. */
  islands: Uint32Array;
  /** For a body that stands for an island, its size. */
  sizes: Uint32Array;
  lots: Uint16Array;
  newtons: Uint16Array;
  /** Pairs of indices: bodies that touch across a cut. */
  cuts: Uint32Array;
}

/** As crates/quayside/src/console/overview.rs writes it. */
export function readOverview(bytes: ArrayBuffer): Overview {
  const data = new DataView(bytes);
  const length = data.getUint32(8, true);
  const overview = {
    tick: Number(data.getBigUint64(0, true)),
    differs: data.getUint32(12, true) !== 0,
    ids: new Uint32Array(length),
    places: new Float32Array(2 * length),
    islands: new Uint32Array(length),
    sizes: new Uint32Array(length),
    lots: new Uint16Array(length),
    newtons: new Uint16Array(length),
    cuts: new Uint32Array(bytes, HEADER_BYTES + length * DOT_BYTES),
  };
  for (let body = 0, at = HEADER_BYTES; body < length; body++, at += DOT_BYTES) {
    overview.ids[body] = data.getUint32(at, true);
    overview.places[2 * body] = data.getFloat32(at + 4, true);
    overview.places[2 * body + 1] = data.getFloat32(at + 8, true);
    overview.islands[body] = data.getUint32(at + 12, true);
    overview.lots[body] = data.getUint16(at + 16, true);
    overview.newtons[body] = data.getUint16(at + 18, true);
    overview.sizes[overview.islands[body]!]!++;
  }
  return overview;
}

export const NOBODY = readOverview(new ArrayBuffer(HEADER_BYTES));

/** For each body of `now`, its index in `before`, or -1. */
export function match(before: Overview, now: Overview): Int32Array {
  let at = 0;
  return Int32Array.from(now.ids, (id) => {
    while (at < before.ids.length && before.ids[at]! < id) at++;
    return before.ids[at] === id ? at : -1;
  });
}

/** The index of the place that is nearest to a point, if any is within reach. */
export function nearest(places: Float32Array, [x, y]: [number, number], reach: number): number | undefined {
  let found: number | undefined;
  for (let body = 0; 2 * body < places.length; body++) {
    const distance = Math.hypot(places[2 * body]! - x, places[2 * body + 1]! - y);
    if (distance <= reach) [found, reach] = [body, distance];
  }
  return found;
}

/** Around all but the stragglers. */
export function extent({ places, ids }: Overview): Rect | undefined {
  if (ids.length === 0) return undefined;
  const spare = Math.floor(ids.length / 100);
  const [xs, ys] = [0, 1].map((axis) => places.filter((_, at) => at % 2 === axis).sort());
  return [xs![spare]!, ys![spare]!, xs!.at(-1 - spare)!, ys!.at(-1 - spare)!];
}

export interface Lot {
  bodies: number;
  middle: [number, number];
}

export function lotsOf({ lots, places }: Overview): Map<number, Lot> {
  const found = new Map<number, Lot>();
  lots.forEach((number, body) => {
    const lot = found.get(number) ?? { bodies: 0, middle: [0, 0] };
    if (lot.bodies++ === 0) found.set(number, lot);
    lot.middle[0] += (places[2 * body]! - lot.middle[0]) / lot.bodies;
    lot.middle[1] += (places[2 * body + 1]! - lot.middle[1]) / lot.bodies;
  });
  return found;
}
