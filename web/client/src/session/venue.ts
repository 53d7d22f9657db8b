import { attempt, Reader } from "../wire/bytes.js";
import type { VenuePart, VenueRoot } from "../wire/down.js";
import type { Terms } from "../wire/time.js";
import type { Up } from "../wire/up.js";
import { readVenue, type Venue, venueTag } from "../wire/venue.js";
import { MS, NEVER } from "./units.js";

/** No part has this name. It asks for the present root. */
const ROOT = 0n;
/** A list of more parts is refused: 32 MiB at the most. */
const MOST_PARTS = 32 << 10;
/** About 110 kbit/s, however far the player is. A gate has no room for parts that are asked for all at once. */
const ASK_EVERY = 60 * MS;

/** How far down one version's tree the fetch has got. */
interface Layer {
  tag: number;
  depth: number;
  bytes: Uint8Array;
  /** The parts that these bytes name, and that have yet to come, each with when to ask for it, soonest first. */
  missing: Map<bigint, number>;
  /** All that the tree has named so far. */
  named: Set<bigint>;
}

/**
 * Fetches the venue's description, part by part. Parts are named by their contents, so those that a change
 * leaves alone are not fetched again. A version that has been begun is finished before the next is asked for.
 */
export class VenueFetch {
  /** Whether to fetch the venue, now and whenever it changes. */
  isWanted = false;
  #terms: Terms | undefined;
  /** Of the newest root that has come. */
  #version = -1;
  #layer: Layer | undefined;
  #parts = new Map<bigint, Uint8Array>();
  /** The tag of the last venue that came whole. */
  #told: number | undefined;
  #due = 0;

  get due(): number {
    const isBehind = this.#terms && this.#told !== this.#terms.venue && this.#version < this.#terms.version;
    const [partDue = 0] = this.#layer?.missing.values() ?? [];
    return this.isWanted && (this.#layer || isBehind) ? Math.max(partDue, this.#due) : NEVER;
  }

  onTerms(terms: Terms): void {
    this.#terms = terms;
  }

  takeDue(now: number, againAt: number): Up[] {
    if (this.due > now) return [];
    const [part = ROOT] = this.#layer?.missing.keys() ?? [];
    this.#layer?.missing.delete(part);
    this.#layer?.missing.set(part, againAt);
    this.#due = this.#layer ? now + ASK_EVERY : againAt;
    return [{ kind: "AskVenue", part }];
  }

  /** Gives the venue, if all of it is here. No root is taken after a newer one or newer terms, so venues are told in order. */
  onRoot({ version, tag, depth, bytes }: VenueRoot): Venue | undefined {
    const isOvertaken = this.#terms && version < this.#terms.version && tag !== this.#terms.venue;
    if (!this.isWanted || isOvertaken || version <= this.#version) return;
    [this.#version, this.#layer] = [version, undefined];
    return this.#descend({ tag, depth, bytes: Uint8Array.from(bytes), missing: new Map(), named: new Set() });
  }

  /** Gives the venue, once all of it has come. */
  onPart({ part, bytes }: VenuePart): Venue | undefined {
    const layer = this.#layer;
    if (!layer?.missing.delete(part)) return;
    this.#parts.set(part, Uint8Array.from(bytes));
    if (layer.missing.size > 0) return;
    this.#layer = undefined;
    return this.#descend(layer);
  }

  #descend(layer: Layer): Venue | undefined {
    this.#due = 0;
    for (; layer.depth > 0; layer.depth--) {
      const [list, count] = [new Reader(layer.bytes), layer.bytes.length >> 3];
      if (count > MOST_PARTS) return;
      const names = list.times(count, () => list.big());
      for (const name of names) {
        layer.named.add(name);
        if (!this.#parts.has(name)) layer.missing.set(name, 0);
      }
      if (layer.missing.size > 0) {
        this.#layer = layer;
        return;
      }
      layer.bytes = joined(names.map((name) => this.#parts.get(name)!));
    }
    for (const name of this.#parts.keys()) if (!layer.named.has(name)) this.#parts.delete(name);
    if (layer.tag === this.#told || venueTag(layer.bytes) !== layer.tag) return;
    const venue = attempt(() => readVenue(layer.bytes));
    if (venue) this.#told = layer.tag;
    return venue;
  }
}

function joined(parts: Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}
