import type { Section } from "../wire/frame.js";
import type { Up } from "../wire/up.js";
import { AT_ONCE, MS, NEVER } from "./units.js";

/** One that has only been overtaken comes within this. */
const ASK_AFTER = 70 * MS;
/** The question waits this much longer for a packet to ride in. */
const RIDES_FOR = 100 * MS;
const PATCHY_FROM = 5;
const FRAME_EVERY = 33 * MS;
/** A gate keeps so many ticks. */
const REACH = 256;

/**
 * Which final ticks have come, from any gate, and asking for those that have not. It does not matter why one is
 * lacking: a packet was lost, a queue was full, or it fell between two gates.
 */
export class Finals {
  #lacking: number[] = [];
  #askFrom = NEVER;
  /** When what was last asked for should have come. */
  #awaitedUntil = 0;

  /** The player is to have every tick after this one. */
  constructor(private newest: number) {}

  get due(): number {
    return this.#askFrom === AT_ONCE ? AT_ONCE : this.#askFrom + RIDES_FOR;
  }

  hasReached(tick: number): boolean {
    return tick <= this.newest;
  }

  get areLacking(): boolean {
    return this.#lacking.length > 0;
  }

  /** Whether so many of the last second's have not come that the line must be losing packets. */
  get arePatchy(): boolean {
    return this.#lacking.filter((it) => it >= this.newest - 32).length >= PATCHY_FROM;
  }

  /** Only a frame leads to a question, so a venue that has stopped is not asked over and over. */
  onFrame(now: number, sections: Section[]): void {
    const { newest } = this;
    sections.forEach((it) => it.section === "Final" && this.#receive(it.tick));
    if (this.#lacking.length === 0) [this.#askFrom, this.#awaitedUntil] = [NEVER, 0];
    else if (this.newest > newest)
      this.#askFrom = Math.min(this.#askFrom, Math.max(this.#awaitedUntil, now + ASK_AFTER));
  }

  /** It knows nothing of what an earlier one was asked for. */
  onNewGate(): void {
    if (this.areLacking) this.#askFrom = AT_ONCE;
  }

  /** A reply is due by `repliedBy`, and then two ticks come in each frame. */
  takeDue(now: number, repliedBy: number): Up[] {
    if (now < this.#askFrom) return [];
    [this.#askFrom, this.#awaitedUntil] = [NEVER, repliedBy + FRAME_EVERY * (this.#lacking.length >> 1)];
    const lacks = this.#lacking.reduce((bits, it) => bits | (1n << BigInt(this.newest - 1 - it)), 0n);
    return [{ kind: "Missed", newest: this.newest, lacks }];
  }

  #receive(tick: number): void {
    const passed = Math.min(Math.max(tick - this.newest - 1, 0), REACH);
    this.newest = Math.max(this.newest, tick);
    this.#lacking = this.#lacking.filter((it) => it !== tick && it >= this.newest - REACH);
    this.#lacking.push(...Array.from({ length: passed }, (_, nth) => tick - 1 - nth));
  }
}
