import type { Up } from "../wire/up.js";
import { MS } from "./units.js";

/** A gate answers five questions about exact state a second. */
const EXACT_EVERY = 200 * MS;

/** What a player asks a gate, again and again until it is answered. */
export class Questions {
  #exact: { tick: number; body: number; due: number }[] = [];
  #exactDue = 0;

  get due(): number {
    return Math.max(this.#exactDue, Math.min(...this.#exact.map((it) => it.due)));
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

  takeDue(now: number, againAt: number): Up[] {
    const messages: Up[] = [];
    const exact = this.#exactDue <= now && this.#exact.find((it) => it.due <= now);
    if (exact) {
      [exact.due, this.#exactDue] = [againAt, now + EXACT_EVERY];
      messages.push({ kind: "AskExact", tick: exact.tick, body: exact.body });
    }
    return messages;
  }
}
