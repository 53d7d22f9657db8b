import type { Answer } from "../wire/down.js";
import { held, type Intent, isActive } from "../wire/intent.js";
import type { Input } from "../wire/up.js";
import { MS } from "./units.js";

/** An active intent lapses when the shard has not heard of its player for 1.7 s. */
const MAY_LAPSE_AFTER = 1500 * MS;

export const AT_REST: Intent = { heading: 0, facing: 0, pace: 0, deeds: 0 };

/**
 * Whether the venue is known to hold the intent that the player last gave. It does not if that input was refused. And an
 * active intent may lapse unseen, as gates that are cut off from the player's shard go on replying.
 */
export class Holding {
  /** Undefined if it is not known, as at first: an earlier session may have left the body walking. */
  #held: Intent | undefined;

  /** The answers up to the `settled` one say nothing more about what is held. */
  constructor(private settled: number) {}

  onAnswer({ number, intent }: Input, { answer }: Answer): void {
    if (number > this.settled && (answer === "Accepted" || answer === "TooOldToTell"))
      [this.#held, this.settled] = [answer === "Accepted" ? held(intent) : undefined, number];
  }

  /** The player gave `intent` this long `ago`. */
  holds(intent: Intent, ago: number): boolean {
    if (isActive(intent) && ago > MAY_LAPSE_AFTER) return false;
    return Object.entries(held(intent)).every(
      ([part, value]) => this.#held?.[part as keyof Intent] === value,
    );
  }
}
