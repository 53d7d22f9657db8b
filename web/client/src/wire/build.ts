/** A body's size, in metres. It is an upright capsule, and should be drawn no larger. */
export interface Build {
  radius: number;
  height: number;
}

/** A body's build follows from its number, and from how much of its full radius it has, which is a figure's `size`. */
export function buildOf(body: number, size = 1): Build {
  const hash = Number(splitMix(BigInt(body)) & 0xffffffn);
  const [girth, stature] = [hash & 255, (((hash >> 8) & 255) + (hash >> 16)) >> 1];
  const [radius, height] = [(9175 + 17 * girth) / 65_536, (99_615 + 107 * stature) / 65_536];
  return { radius: radius * size, height: (2 * radius + (height - 2 * radius) * size) * size };
}

function splitMix(seed: bigint): bigint {
  let word = seed + 0x9e3779b97f4a7c15n;
  word = BigInt.asUintN(64, (word ^ (word >> 30n)) * 0xbf58476d1ce4e5b9n);
  word = BigInt.asUintN(64, (word ^ (word >> 27n)) * 0x94d049bb133111ebn);
  return word ^ (word >> 31n);
}
