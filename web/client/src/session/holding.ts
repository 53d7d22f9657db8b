import type { Answer } from "../wire/down.js";
import { held, type Intent, isActive } from "../wire/intent.js";
import type { Input } from "../wire/up.js";
import { MS, NEVER } from "./units.js";

/** An active intent lapses when no gate has heard its player for 2 s. Until then one replies every 500 ms. */
const MAY_LAPSE_AFTER = 1500 * MS;

export const AT_REST: Intent = { heading: 0, facing: 0, pace: 0, deeds: 0 };

/**
 * Whether the venue holds the intent that the player last gave. It does not if that input was refused, or if
 * the player went unheard for so long that their intent lapsed.
 */
export class Holding {
  /** Undefined if it is not known. A player who has given no intent yet is owed none. */
  #held: Intent | undefined = AT_REST;
  #lastReply = NEVER;

  /** The answers up to the `settled` one say nothing more about what is held. */
  constructor(private settled: number) {}

  /** A gate has shown that it hears the player, whose latest input is `last`. */
  onReply(now: number, last: Input): void {
    if (now - this.#lastReply > MAY_LAPSE_AFTER && isActive(last.intent))
      [this.#held, this.settled] = [undefined, last.number];
    this.#lastReply = now;
  }

  /** An intent at rest cannot lapse, so the silence until `now` does not count. */
  onRest(now: number): void {
    this.#lastReply = now;
  }

  onAnswer({ number, intent }: Input, { answer }: Answer): void {
    if (number > this.settled && (answer === "Accepted" || answer === "TooOldToTell"))
      [this.#held, this.settled] = [answer === "Accepted" ? held(intent) : undefined, number];
  }

  holds(intent: Intent): boolean {
    return Object.entries(held(intent)).every(
      ([part, value]) => this.#held?.[part as keyof Intent] === value,
    );
  }
}
