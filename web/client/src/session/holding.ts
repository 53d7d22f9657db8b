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
  /** Undefined if it is not known, as at first: an earlier session may have left the body walking. */
  #held: Intent | undefined;
  /** The latest input that asked the body to move. */
  #lastActive = 0;
  #lastReply = NEVER;
  /** By the venue's clock. */
  #lastPingHeard: number | undefined;

  /** The answers up to the `settled` one say nothing more about what is held. */
  constructor(private settled: number) {}

  /** Whether an active intent is believed to hold, or may yet be. */
  get #mayLapse(): boolean {
    return isActive(this.#held ?? AT_REST) || this.#lastActive > this.settled;
  }

  /** A gate has shown that it hears the player. */
  onReply(now: number): void {
    this.#onSilence(now - this.#lastReply);
    this.#lastReply = now;
  }

  /** Replies that were queued on the way down go on coming while no gate hears the player. So its own word counts too. */
  onPingHeard(heard: number): void {
    const last = this.#lastPingHeard ?? heard;
    this.#lastPingHeard = Math.max(last, heard);
    this.#onSilence(heard - last);
  }

  #onSilence(silence: number): void {
    if (silence > MAY_LAPSE_AFTER && this.#mayLapse)
      [this.#held, this.settled] = [undefined, Math.max(this.settled, this.#lastActive)];
  }

  /** If nothing could lapse, the silence until `now` does not count. */
  onAct(now: number, { number, intent }: Input): void {
    if (!this.#mayLapse) this.#lastReply = now;
    if (isActive(intent)) this.#lastActive = number;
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
