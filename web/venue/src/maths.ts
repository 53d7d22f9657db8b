export const TAU = 2 * Math.PI;

export const clamp = (value: number, least: number, most: number) => Math.min(most, Math.max(least, value));
export const mix = (from: number, to: number, share: number) => from + (to - from) * share;

/** The share of a gap that is closed in `seconds`, by something that takes `lag` seconds to follow. */
export const closing = (seconds: number, lag: number) => 1 - Math.exp(-seconds / lag);

/** By the shorter way round. */
export function turnToward(from: number, to: number, share: number): number {
  return from + (to - from - TAU * Math.round((to - from) / TAU)) * share;
}

/** From 0 to 1, and always the same for one whole number. */
export function chance(seed: number): number {
  let hash = Math.imul(seed ^ 0x9e37_79b9, 0x85eb_ca6b);
  hash = Math.imul(hash ^ (hash >>> 15), 0xc2b2_ae35);
  return ((hash ^ (hash >>> 13)) >>> 0) / 2 ** 32;
}

export function range(count: number): number[] {
  return Array.from({ length: count }, (_, nth) => nth);
}

/** `count` numbers spread evenly from -1 to 1. */
export function across(count: number): number[] {
  return range(count).map((nth) => (2 * nth) / (count - 1) - 1);
}
