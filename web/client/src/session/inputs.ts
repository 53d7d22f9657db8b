import type { Welcome } from "../wire/down.js";
import type { Intent } from "../wire/intent.js";
import { INPUT_WINDOW_MS, MAX_LEAD_TICKS } from "../wire/time.js";
import { type Input, MAX_INPUTS } from "../wire/up.js";

/** Between an input and its repeats, while one could still be in time. */
export const REPEAT_GAP_MS = 25;
const OVERDUE_AFTER_MS = 60;
const MOST_UNANSWERED = 1024;

interface Unanswered {
  input: Input;
  acted: number;
  /** When it is next to be sent. */
  due: number;
}

/** One body's inputs, from their numbering to their answers. */
export class Inputs {
  readonly body: number;
  readonly since: number;
  #lastNumber: number;
  #lastTick = 0;
  /** Oldest first. */
  readonly #unanswered = new Map<number, Unanswered>();

  constructor(welcome: Welcome) {
    [this.body, this.since, this.#lastNumber] = [welcome.body, welcome.since, welcome.lastInput];
  }

  get isBacklogged(): boolean {
    return this.#unanswered.size >= MOST_UNANSWERED;
  }

  /** When the oldest input that has no answer was made. */
  get waitingSince(): number | undefined {
    return this.#unanswered.values().next().value?.acted;
  }

  /** A new gate has none of what was sent before. */
  resume(now: number, welcome: Welcome): void {
    this.#lastNumber = Math.max(this.#lastNumber, welcome.lastInput);
    this.#unanswered.forEach((it) => (it.due = now));
  }

  add(now: number, tick: number, intent: Intent): Input {
    // A newer intent must not apply before an older one, unless the older stamp came of a wrong clock.
    this.#lastTick = this.#lastTick <= tick + MAX_LEAD_TICKS ? Math.max(tick, this.#lastTick) : tick;
    const input = { number: ++this.#lastNumber, tick: this.#lastTick, intent };
    this.#unanswered.set(input.number, { input, acted: now, due: now });
    return input;
  }

  /** Whether this is the first answer to that input. */
  crossOff(number: number): boolean {
    return this.#unanswered.delete(number);
  }

  holdRepeats(until: number): void {
    this.#unanswered.forEach((it) => (it.due = Math.max(it.due, until)));
  }

  /**
   * While a copy could still be in time, an input is repeated often. After that only its answer is at
   * stake, and it is asked for once in a round trip, as such repeats count against the player's rate.
   */
  takeDue(now: number, roundTrip: number): Input[] {
    const backoff = Math.min(8 * OVERDUE_AFTER_MS, (now - (this.waitingSince ?? now)) / 8);
    const isFresh = (it: Unanswered) => now < it.acted + INPUT_WINDOW_MS;
    const all = [...this.#unanswered.values()];
    if (!all.some((it) => it.due <= now)) return [];
    const sent = all.filter((it) => it.due <= now || isFresh(it)).slice(0, MAX_INPUTS);
    for (const it of sent) {
      it.due = now + (isFresh(it) ? REPEAT_GAP_MS : roundTrip + Math.max(OVERDUE_AFTER_MS, backoff));
    }
    return sent.map((it) => it.input);
  }
}
