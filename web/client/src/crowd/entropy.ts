const PRECISION = 13;
const ONE = 1 << PRECISION;

/** How often a bit has been 0 and 1 in each context, side by side. */
export type Counts = Uint32Array;
export const countsFor = (contexts: number): Counts => new Uint32Array(2 * contexts);
export const NUMBER_CONTEXTS = 32;

/** Decodes adaptive bits from a rANS code. Any bytes decode to something. */
export class RansReader {
  readonly #bytes: Uint8Array;
  #at = 0;
  #state = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
    this.#refill();
    this.#refill();
  }

  bit(counts: Counts, context: number): number {
    const zeros = counts[2 * context]!;
    const zero = Math.floor(((4 * zeros + 1) * ONE) / (4 * (zeros + counts[2 * context + 1]!) + 2));
    const bit = this.#split(zero < 1 ? 1 : zero < ONE ? zero : ONE - 1);
    counts[2 * context + bit]!++;
    return bit;
  }

  /** Bits that are equally likely, highest first. */
  even(bits: number): number {
    let value = 0;
    while (bits-- > 0) value = 2 * value + this.#split(ONE / 2);
    return value;
  }

  /** Each bit's context is the bits before it. */
  tree(counts: Counts, first: number, bits: number): number {
    let node = 1;
    while (node < 1 << bits) node = 2 * node + this.bit(counts, first + node);
    return node - (1 << bits);
  }

  number(counts: Counts, first = 0): number {
    let length = 0;
    while (length < 31 && this.bit(counts, first + length)) length++;
    return 2 ** length + this.even(length) - 1;
  }

  #split(zero: number): number {
    const quantile = this.#state & (ONE - 1);
    const high = this.#state >>> PRECISION;
    this.#state = quantile < zero ? high * zero + quantile : high * (ONE - zero) + quantile - zero;
    this.#refill();
    return quantile < zero ? 0 : 1;
  }

  #refill(): void {
    if (this.#state >= 0x1_0000 || this.#at + 2 > this.#bytes.length) return;
    this.#state = this.#state * 0x1_0000 + this.#bytes[this.#at++]! + 256 * this.#bytes[this.#at++]!;
  }
}

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  for (let bit = 0; bit < 8; bit++) byte = (byte >>> 1) ^ (byte & 1 ? 0xedb8_8320 : 0);
  return byte;
});

export const crcByte = (crc: number, byte: number): number => (crc >>> 8) ^ CRC_TABLE[(crc ^ byte) & 0xff]!;

/** Takes one little-endian word into a CRC-32, which starts at -1 and is inverted at the end. */
export function crcWord(crc: number, word: number): number {
  crc ^= word;
  for (let byte = 0; byte < 4; byte++) crc = (crc >>> 8) ^ CRC_TABLE[crc & 0xff]!;
  return crc;
}
