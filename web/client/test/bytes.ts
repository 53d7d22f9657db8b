// What a test needs to play a gate.

export function unsigned(bytes: number, value: number | bigint): number[] {
  return Array.from({ length: bytes }, (_, nth) => Number((BigInt(value) >> BigInt(8 * nth)) & 0xffn));
}

/** A signed number in 1 to 10 bytes. This takes none below 0. */
export function step(value: number, zigzag = 2 * value): number[] {
  return zigzag < 128 ? [zigzag] : [(zigzag & 127) | 128, ...step(value, zigzag >> 7)];
}

/** One message from a gate. */
export const message = (kind: number, contents: number[]) => [
  kind,
  0,
  0,
  ...unsigned(2, contents.length),
  ...contents,
];

/** FNV-1a. */
export function venueTag(description: Uint8Array): number {
  return description.reduce((hash, byte) => Math.imul(hash ^ byte, 0x0100_0193), 0x811c_9dc5) >>> 0;
}

export class Reader {
  #at = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.#at;
  }

  take(count: number): Uint8Array {
    if (count > this.left) throw new Error("The packet is cut short.");
    return this.bytes.subarray(this.#at, (this.#at += count));
  }

  unsigned(bytes: number): number {
    return this.take(bytes).reduceRight((high, byte) => 256 * high + byte, 0);
  }
}
