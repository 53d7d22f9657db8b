/** A grown body's size, in metres. It is an upright capsule, and should be drawn no larger. */
export interface Build {
  radius: number;
  height: number;
}

/** A body's build follows from its number, so no view carries it. */
export function buildOf(body: number): Build {
  const hash = Number(splitMix(BigInt(body)) & 0xffffffn);
  const [girth, stature] = [hash & 255, (((hash >> 8) & 255) + (hash >> 16)) >> 1];
  return { radius: (9175 + 17 * girth) / 65_536, height: (99_615 + 107 * stature) / 65_536 };
}

function splitMix(seed: bigint): bigint {
  let word = seed + 0x9e3779b97f4a7c15n;
  word = BigInt.asUintN(64, (word ^ (word >> 30n)) * 0xbf58476d1ce4e5b9n);
  word = BigInt.asUintN(64, (word ^ (word >> 27n)) * 0x94d049bb133111ebn);
  return word ^ (word >> 31n);
}
