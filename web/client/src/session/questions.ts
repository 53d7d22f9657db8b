import type { VenuePart } from "../wire/down.js";
import type { Up } from "../wire/up.js";
import type { Venue } from "../wire/venue.js";
import { MS } from "./units.js";
import { VenueFetch } from "./venue.js";

/** A gate answers five questions about exact state a second. */
const EXACT_EVERY = 200 * MS;

/** What a player asks a gate, again and again until it is answered. */
export class Questions {
  #exact: { tick: number; body: number; due: number }[] = [];
  #exactDue = 0;
  readonly #venue = new VenueFetch();

  /** Whether to fetch the venue's description, now and whenever it changes. */
  followsVenue = false;

  get due(): number {
    const exact = Math.max(this.#exactDue, Math.min(...this.#exact.map((it) => it.due)));
    return Math.min(exact, this.#venue.due);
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
    if (this.followsVenue) this.#venue.onTag(tag);
  }

  onVenuePart(part: VenuePart): Venue | undefined {
    return this.#venue.onPart(part);
  }

  takeDue(now: number, againAt: number): Up[] {
    const messages: Up[] = [];
    const exact = this.#exactDue <= now && this.#exact.find((it) => it.due <= now);
    if (exact) {
      [exact.due, this.#exactDue] = [againAt, now + EXACT_EVERY];
      messages.push({ kind: "AskExact", tick: exact.tick, body: exact.body });
    }
    for (const offset of this.#venue.ask(now, againAt)) messages.push({ kind: "AskVenue", offset });
    return messages;
  }
}
