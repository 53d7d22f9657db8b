import type { VenuePart } from "../wire/down.js";
import type { Up } from "../wire/up.js";
import { readVenue, type Venue, venueTag } from "../wire/venue.js";
import { MS, NEVER } from "./units.js";

/** A gate answers five questions about exact state a second. */
const EXACT_EVERY = 200 * MS;

/** What a player asks a gate, again and again until it is answered. */
export class Questions {
  #exact: { tick: number; body: number; due: number }[] = [];
  #exactDue = 0;
  /** The description that is being fetched, if one is. */
  #draft: { bytes: number[]; due: number } | undefined;
  #tag: number | undefined;

  /** Whether to fetch the venue's description, now and whenever it changes. */
  followsVenue = false;

  get due(): number {
    const exact = Math.max(this.#exactDue, Math.min(...this.#exact.map((it) => it.due)));
    return Math.min(exact, this.#draft?.due ?? NEVER);
  }

  askExact(tick: number, body: number): void {
    this.#exact.push({ tick, body, due: 0 });
  }

  /** Whether it was asked for. */
  onExact(tick: number, body: number): boolean {
    const open = this.#exact.length;
    this.#exact = this.#exact.filter((it) => it.tick !== tick || it.body !== body);
    return this.#exact.length < open;
  }

  onVenueTag(tag: number): void {
    if (this.followsVenue && tag !== this.#tag) [this.#tag, this.#draft] = [tag, { bytes: [], due: 0 }];
  }

  onVenuePart(part: VenuePart): Venue | undefined {
    if (part.tag !== this.#tag || part.offset !== this.#draft?.bytes.length) return;
    const bytes = [...this.#draft.bytes, ...part.bytes];
    this.#draft = { bytes: bytes.length < part.total ? bytes : [], due: 0 };
    const description = Uint8Array.from(bytes);
    if (bytes.length < part.total || venueTag(description) !== part.tag) return;
    this.#draft = undefined;
    return readVenue(description);
  }

  takeDue(now: number, againAt: number): Up[] {
    const messages: Up[] = [];
    const exact = this.#exactDue <= now && this.#exact.find((it) => it.due <= now);
    if (exact) {
      [exact.due, this.#exactDue] = [againAt, now + EXACT_EVERY];
      messages.push({ kind: "AskExact", tick: exact.tick, body: exact.body });
    }
    if (this.#draft && this.#draft.due <= now) {
      this.#draft.due = againAt;
      messages.push({ kind: "AskVenue", offset: this.#draft.bytes.length });
    }
    return messages;
  }
}
