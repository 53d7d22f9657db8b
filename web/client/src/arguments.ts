// Each of these refuses, in the caller's own call, a value that would otherwise be sent as another.

export function finite(what: string, value: number): number {
  if (typeof value !== "number")
    throw new TypeError(`${what} must be a number, and is ${value === null ? null : typeof value}.`);
  if (!Number.isFinite(value)) throw new RangeError(`${what} cannot be ${value}.`);
  return value;
}

export function whole(what: string, value: number, bits: number, least = 0): number {
  if (Number.isInteger(finite(what, value)) && value >= least && value < 2 ** bits) return value;
  throw new RangeError(
    `${what} is a whole number from ${least} to ${2 ** bits - 1}, and cannot be ${value}.`,
  );
}

/** The same for one that may have a fraction. A negative one is not rounded up to 0. */
export function rounded(what: string, value: number, bits: number, round = Math.round): number {
  return whole(what, finite(what, value) < 0 ? value : round(value), bits);
}

/** Half of a surrogate pair has no UTF-8. */
export function text(what: string, value: string): string {
  if (typeof value !== "string") throw new TypeError(`${what} must be text.`);
  if (/\p{Surrogate}/u.test(value)) throw new RangeError(`${what} has half of a surrogate pair.`);
  return value;
}

/** A ticket's `sub`. */
export function playerId(id: string): string {
  const bytes =
    typeof id === "string" && !/\p{Surrogate}/u.test(id) ? new TextEncoder().encode(id).length : 0;
  if (bytes >= 1 && bytes <= 255) return id;
  throw new RangeError("A player's id is text of 1 to 255 bytes, and a player's number has 64 bits.");
}

/** Text is an id, which is given back to be looked up. A `number` above 2^53 has already been rounded to another player's. */
export function playerNumberOrId(value: bigint | number | string): bigint | string {
  if (typeof value === "string") return playerId(value);
  const isExact = typeof value === "bigint" || Number.isSafeInteger(value);
  if (isExact && BigInt(value) === BigInt.asUintN(64, BigInt(value))) return BigInt(value);
  throw new RangeError(
    `A player's number has 64 bits, and cannot be "${value}". Give a large one as a bigint.`,
  );
}
