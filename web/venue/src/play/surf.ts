import { type Figure, HEADROOM, TICKS_PER_SECOND } from "quayside-client";

/** Each takes at most 30% of a surfer's weight (`crates/world/src/solver/arms.rs`). */
const FEWEST_BEARERS = 4;
/** Their reach, and the step or two that a surfer takes into them. */
const WITHIN_METRES = 1.5;
const LIFTED_WITHIN_TICKS = 5 * TICKS_PER_SECOND;

export const TOO_FEW_TO_SURF =
  "Too few people are close enough to lift you. Get into the thick of the crowd, and try again.";

export const LET_DOWN =
  "The crowd could not hold you up. Head for where it is thicker, or press Surf to stop trying.";

/** The wish to surf. It lasts only while the crowd lifts the player, or may be about to. */
export class Surf {
  isWanted = false;
  /** Called when the wish is dropped, or not taken up, for want of bearers. */
  onHopeless: () => void = () => {};
  /** Called when the player is back on their feet, though the wish lasts. */
  onLetDown: () => void = () => {};
  #wasUp = false;
  #isPossible = false;
  #tick = 0;
  #givesUpAt = 0;

  toggle(): void {
    this.isWanted = !this.isWanted;
    this.#givesUpAt = this.#tick + LIFTED_WITHIN_TICKS;
    this.#judge();
  }

  see(tick: number, me: Figure, neighbours: Figure[]): void {
    const isOnAnotherFloor = (it: Figure) => Math.abs(it.z - me.z) >= HEADROOM;
    const near = neighbours.filter(
      (it) => Math.hypot(it.x - me.x, it.y - me.y) < WITHIN_METRES && !isOnAnotherFloor(it),
    );
    const isUp = me.surfing || (this.isWanted && me.airborne);
    [this.#tick, this.#isPossible] = [tick, isUp || near.length >= FEWEST_BEARERS];
    if (isUp) this.#givesUpAt = tick + LIFTED_WITHIN_TICKS;
    this.#judge();
    if (this.#wasUp && !isUp && this.isWanted) this.onLetDown();
    this.#wasUp = isUp;
  }

  #judge(): void {
    if (!this.isWanted || (this.#isPossible && this.#tick < this.#givesUpAt)) return;
    this.isWanted = false;
    this.onHopeless();
  }
}
