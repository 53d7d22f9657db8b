/** Bytes that the protocol does not allow. */
export class Malformed extends Error {
  override name = "Malformed";
}

/** Gives nothing if the bytes are malformed. */
export function attempt<Value>(read: () => Value): Value | undefined {
  try {
    return read();
  } catch (error) {
    if (!(error instanceof Malformed)) throw error;
  }
}

const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Reads little-endian numbers, and throws {@link Malformed} where it would run past the end. */
export class Reader {
  readonly #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  get left(): number {
    return this.#bytes.length - this.#at;
  }

  take(count: number): Uint8Array {
    if (count > this.left) throw new Malformed("it is cut short");
    return this.#bytes.subarray(this.#at, (this.#at += count));
  }

  /** Exact up to 2^53, which holds every tick, and every time until the year 2255. */
  unsigned(bytes: number): number {
    if (bytes > this.left) throw new Malformed("it is cut short");
    let value = 0;
    for (let nth = bytes - 1; nth >= 0; nth--) value = value * 256 + this.#bytes[this.#at + nth]!;
    this.#at += bytes;
    return value;
  }

  signed(bytes: 1 | 2 | 4): number {
    const spare = 32 - 8 * bytes;
    return (this.unsigned(bytes) << spare) >> spare;
  }

  /** For numbers that use all of their 64 bits. */
  big(): bigint {
    return BigInt(this.unsigned(4)) | (BigInt(this.unsigned(4)) << 32n);
  }

  /** A signed number in 1 to 10 bytes. */
  step(): bigint {
    let zigzag = 0n;
    for (let shift = 0n; shift < 70n; shift += 7n) {
      const byte = this.unsigned(1);
      zigzag |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return (zigzag >> 1n) ^ -(zigzag & 1n);
    }
    throw new Malformed("a step is over 10 bytes long");
  }

  text(bytes = this.left): string {
    const text = this.take(bytes);
    try {
      return utf8.decode(text);
    } catch {
      throw new Malformed("its text is not UTF-8");
    }
  }

  /** One byte that picks a name. The first name has the number `first`. */
  oneOf<Name>(names: readonly Name[], first: number): Name {
    const name = names[this.unsigned(1) - first];
    if (name === undefined) throw new Malformed(`expected one of ${names.join(", ")}`);
    return name;
  }

  times<Item>(count: number, read: () => Item): Item[] {
    const items = [];
    while (items.length < count) items.push(read());
    return items;
  }

  untilEnd<Item>(read: () => Item): Item[] {
    const items = [];
    while (this.left > 0) items.push(read());
    return items;
  }

  end(): void {
    if (this.left > 0) throw new Malformed("it is too long for its kind");
  }
}

export function unsigned(bytes: number, value: number | bigint): number[] {
  return Array.from({ length: bytes }, (_, nth) => Number((BigInt(value) >> BigInt(8 * nth)) & 0xffn));
}
