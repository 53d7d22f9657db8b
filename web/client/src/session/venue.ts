import { attempt } from "../wire/bytes.js";
import type { VenuePart } from "../wire/down.js";
import { readVenue, type Venue, venueTag } from "../wire/venue.js";
import { NEVER } from "./units.js";

const PART_BYTES = 1024;
const MOST_BYTES = 16 << 20;
/** So many parts are asked for in each round trip. */
const WINDOW = 4;
/** A description begins with its terrain's tag and length. */
const TERRAIN_NAME_BYTES = 8;

/** Fetches the venue's description, a few parts at a time. A terrain that it has is not fetched again. */
export class VenueFetch {
  due = NEVER;
  #tag: number | undefined;
  /** By offset. */
  #parts = new Map<number, Uint8Array>();
  #total = 0;
  /** How many of those last asked for have yet to come. */
  #awaited = 0;
  /** The last description that came whole. */
  #last = new Uint8Array();

  onTag(tag: number): void {
    if (tag !== this.#tag) [this.#tag, this.#parts, this.#total, this.due] = [tag, new Map(), 0, 0];
  }

  /** The offsets to ask for now. */
  ask(now: number, againAt: number): number[] {
    if (this.due > now) return [];
    const offsets = this.#missing();
    [this.#awaited, this.due] = [offsets.length, againAt];
    return offsets;
  }

  onPart({ tag, total, offset, bytes }: VenuePart): Venue | undefined {
    // Only the terms say which of two venues is the later.
    if (this.due === NEVER || total > MOST_BYTES || tag !== this.#tag) return;
    if (!this.#missing().includes(offset)) return;
    this.#parts.set(offset, Uint8Array.from(bytes));
    this.#total = total;
    if (--this.#awaited <= 0) this.due = 0;
    if (this.#missing().length > 0) return;
    const [description, held] = [new Uint8Array(total), this.#held()];
    this.#parts.forEach((part, at) =>
      description.set(part.subarray(0, Math.max(0, total - at)), Math.min(at, total)),
    );
    if (held.length <= total) description.set(held, total - held.length);
    this.#parts.clear();
    const venue = venueTag(description) === tag ? attempt(() => readVenue(description)) : undefined;
    if (venue) [this.#last, this.due] = [description, NEVER];
    return venue;
  }

  /** Only the first, until that has told how long the rest is. */
  #missing(): number[] {
    const [wanted, offsets] = [Math.max(1, this.#total - this.#held().length), [] as number[]];
    for (let at = 0; at < wanted && offsets.length < WINDOW; at += PART_BYTES) {
      if (!this.#parts.has(at)) offsets.push(at);
    }
    return offsets;
  }

  /** The end of the description, if that is the terrain that it has. */
  #held(): Uint8Array {
    const [start, name] = [this.#parts.get(0), this.#last.subarray(0, TERRAIN_NAME_BYTES)];
    if (name.length === 0 || !name.every((byte, at) => byte === start?.[at])) return new Uint8Array();
    return this.#last.subarray(this.#last.length - new DataView(this.#last.buffer).getUint32(4, true));
  }
}
