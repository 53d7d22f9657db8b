import type { Welcome } from "../wire/down.js";
import type { Intent } from "../wire/intent.js";
import { INPUT_WINDOW_MS, MAX_LEAD_TICKS } from "../wire/time.js";
import { type Input, MAX_INPUTS } from "../wire/up.js";

/** The least time between an input and its repeat. Sooner, and both would often be lost together. */
export const REPEAT_GAP_MS = 5;
/** An answer that takes this much longer than the round trip has probably been lost, or its input has. */
const OVERDUE_AFTER_MS = 60;
/** After a stall, the round trip is believed to be as long as the stall was. */
const ASK_AT_LEAST_EVERY_MS = 1000;
const MOST_UNANSWERED = 1024;

interface Unanswered {
  input: Input;
  acted: number;
  /** When it may next be sent. Zero until the present gate has been sent it. */
  again: number;
}

/** One body's inputs, from their numbering to their answers. */
export class Inputs {
  readonly body: number;
  readonly since: number;
  /** Whether the latest input asks the body to move. */
  isActive = false;
  #lastNumber: number;
  #lastTick = 0;
  #due = Infinity;
  /** The last moment at which a repeat of the unsent ones would still be in time. */
  #lastChance = Infinity;
  /** Oldest first. */
  readonly #unanswered = new Map<number, Unanswered>();

  constructor(welcome: Welcome) {
    [this.body, this.since, this.#lastNumber] = [welcome.body, welcome.since, welcome.lastInput];
  }

  get lastNumber(): number {
    return this.#lastNumber;
  }

  get isBacklogged(): boolean {
    return this.#unanswered.size >= MOST_UNANSWERED || this.#lastNumber >= 2 ** 32 - 1;
  }

  /** When the oldest input that has no answer was made. */
  get waitingSince(): number | undefined {
    return this.#unanswered.values().next().value?.acted;
  }

  /** When they are worth a packet of their own. */
  get due(): number {
    return this.#unanswered.size > 0 ? this.#due : Infinity;
  }

  /** A new gate has none of what was sent before. */
  resume(now: number): void {
    this.#unanswered.forEach((it) => (it.again = 0));
    this.#due = now;
  }

  /** `lastChance` gives the last moment at which a copy for some tick can be sent and be in time. */
  add(now: number, tick: number, intent: Intent, lastChance: (tick: number) => number): Input {
    // A newer intent must not apply before an older one, unless the older stamp came of a wrong clock.
    this.#lastTick = this.#lastTick <= tick + MAX_LEAD_TICKS ? Math.max(tick, this.#lastTick) : tick;
    const input = { number: ++this.#lastNumber, tick: this.#lastTick, intent };
    this.isActive = intent.pace !== 0 || [1, 2].includes(intent.deeds & 3);
    this.#unanswered.set(input.number, { input, acted: now, again: 0 });
    [this.#due, this.#lastChance] = [now, Math.min(this.#lastChance, lastChance(input.tick))];
    return input;
  }

  /** Gives when the player acted, unless the input has been answered before. */
  crossOff(number: number): number | undefined {
    const acted = this.#unanswered.get(number)?.acted;
    this.#unanswered.delete(number);
    return acted;
  }

  /** Repeats nothing of its own accord before `until`. */
  holdRepeats(until: number): void {
    if (this.#unanswered.get(this.#lastNumber)?.again !== 0) this.#due = Math.max(this.#due, until);
  }

  /**
   * Those that are worth a place in a packet which is going anyway.
   *
   * While a copy could still be in time, an input rides in the next packet, and then whenever its age has
   * doubled. After that only its answer is at stake, and it is asked for once in a round trip, as such
   * repeats count against the player's rate.
   */
  take(now: number, roundTrip: number): Input[] {
    const oldest = this.waitingSince;
    if (oldest === undefined) return [];
    const backoff = Math.min(8 * OVERDUE_AFTER_MS, Math.max(OVERDUE_AFTER_MS, (now - oldest) / 8));
    const all = [...this.#unanswered.values()];
    const sent = all.filter((it) => it.again <= now).slice(0, MAX_INPUTS);
    for (const it of sent) {
      const [age, asksAgain] = [now - it.acted, Math.min(roundTrip + backoff, ASK_AT_LEAST_EVERY_MS)];
      it.again = now + (age < INPUT_WINDOW_MS ? Math.max(age, REPEAT_GAP_MS) : asksAgain);
    }

    // The next input usually comes first and carries these along, so most repeats cost no packet.
    const soonest = Math.min(...all.map((it) => it.again));
    const overdue = Math.max(oldest + roundTrip + OVERDUE_AFTER_MS, now + backoff);
    if (soonest <= now) this.#due = now;
    else [this.#due, this.#lastChance] = [Math.max(Math.min(overdue, this.#lastChance), soonest), Infinity];
    return sent.map((it) => it.input);
  }
}
