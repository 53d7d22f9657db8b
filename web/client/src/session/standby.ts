import { HANDSHAKE_TRIPS, WORD_WITHIN_MS } from "./watch.js";

/** With a longer round trip, a browser that dials at the first doubt may not be playing within 2 s. */
const NEEDED_ABOVE_MS = 220;
/** With a longer one than this there is nothing to spare, and a newcomer does not wait to dial. */
const URGENT_ABOVE_MS = 300;
const NEEDLESS_BELOW_MS = 180;
/** When a path turns long, and up to twice as long again: not in one rush with all who have met the same lag. */
const DIAL_AFTER_MS = 1000;
const ASK_EVERY_MS = 1500;
const ASK_AGAIN_AFTER_MS = 200;
/** Beyond the round trips: for a first `Ready`, which may wait in a busy gate's queue, and for a later one. */
const FIRST_READY_WITHIN_MS = 2500;
const READY_WITHIN_MS = 800;
/** One that was dialled in doubt is kept until the gate has served for this long. */
const KEPT_FOR_MS = 3000;
/** When a crowd dials at once, those who have no gate yet are served before those who want a second. */
const HEAD_START_MS = 150;
const REST_MS = 100;
const MOST_DOUBLINGS = 7;

/** A second connection, to another gate, on which the player has shown their ticket and nothing more. */
export class Standby {
  #call: { dialled: number; askDue: number; isOpen?: true; ready?: number } | undefined;
  /** From when one is wanted however well the gate serves. */
  #farFrom = Infinity;
  /** Dialled since one was last ready. */
  #tries = 0;
  #restsUntil = 0;

  get isDialled(): boolean {
    return this.#call !== undefined;
  }

  get isOpen(): boolean {
    return this.#call?.isOpen ?? false;
  }

  /** When its gate last said so. */
  get ready(): number | undefined {
    return this.#call?.ready;
  }

  onPath(now: number, roundTrip: number): void {
    if (roundTrip < NEEDLESS_BELOW_MS) this.#farFrom = Infinity;
    else if (roundTrip > NEEDED_ABOVE_MS && this.#farFrom === Infinity)
      this.#farFrom = now + DIAL_AFTER_MS * (1 + 2 * Math.random());
  }

  /** The gate may fail at any moment from now, so a far player does not wait. */
  onWelcome(now: number, quickestRoundTrip = 0): void {
    if (quickestRoundTrip > URGENT_ABOVE_MS && this.#farFrom === Infinity) this.#farFrom = now;
  }

  /** `needed` is from when the present gate gives cause. */
  dialDue(needed: number): number {
    return Math.max(Math.min(needed, this.#farFrom), this.#restsUntil);
  }

  giveHeadStart(now: number): void {
    this.#restsUntil = Math.max(this.#restsUntil, now + HEAD_START_MS);
  }

  dial(now: number): void {
    this.#call = { dialled: now, askDue: now };
    this.#restsUntil = now + REST_MS * 2 ** Math.min(this.#tries++, MOST_DOUBLINGS);
  }

  /** `served` is when the present gate last gave no cause to keep it. */
  dropDue(roundTrip: number, served = -Infinity): number {
    const { dialled, ready } = this.#call!;
    if (this.#farFrom === Infinity && served > dialled + KEPT_FOR_MS) return 0;
    if (ready === undefined) return dialled + 4 * roundTrip + FIRST_READY_WITHIN_MS;
    return ready + ASK_EVERY_MS + roundTrip + READY_WITHIN_MS;
  }

  drop(): void {
    this.#call = undefined;
  }

  /** When a sound gate should have replied to something that is sent `now`. */
  wordDue(now: number, roundTrip: number): number {
    const { dialled, isOpen } = this.#call!;
    return (isOpen ? now : dialled + HANDSHAKE_TRIPS * roundTrip) + roundTrip + WORD_WITHIN_MS;
  }

  /**
   * It becomes the player's own connection, and a far player dials the next at once. Not so if it has won a
   * race: gates are then likely to have queues, and the welcome is soon enough.
   */
  take(now: number, hasRaced: boolean): void {
    if (this.#farFrom < Infinity) this.#farFrom = hasRaced ? Infinity : now + HEAD_START_MS;
    this.drop();
  }

  /** Whether it is time to ask, which is then taken to be done. */
  ask(now: number, roundTrip: number): boolean {
    if (!this.#call || now < this.#call.askDue) return false;
    this.#call.askDue = now + (this.ready === undefined ? 0 : roundTrip) + ASK_AGAIN_AFTER_MS;
    return true;
  }

  askAtOnce(): void {
    if (this.#call) this.#call.askDue = 0;
  }

  onOpen(): void {
    if (this.#call) this.#call.isOpen = true;
  }

  onReady(now: number): void {
    if (this.#call) [this.#call.ready, this.#call.askDue, this.#tries] = [now, now + ASK_EVERY_MS, 0];
  }

  /** The player's own program stood still for this long. */
  excuse(pause: number): void {
    if (this.#call?.ready !== undefined) this.#call.ready += pause;
  }
}
