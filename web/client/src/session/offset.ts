import type { Sample } from "./clock.js";
import { LEAST_JITTER } from "./distance.js";
import { clamp, divide } from "./units.js";

/** For how many samples in a row a step is doubted. */
const STEP_AFTER = 6;
/** More than any two clocks drift apart: 500 parts in a million. */
const MOST_DRIFT_ONE_IN = 2_000;

/** The quickest of the latest trips each way, read across the two clocks as in a {@link Sample}. */
export interface Trips {
  up: number;
  down: number;
  /** The quickest of one ping, if both clocks have borne it out. Otherwise `Infinity`. */
  roundTrip: number;
  /** Like `up + down`, but not too short if the player's clock has stopped between those two. */
  backAndThere: number | undefined;
  /** So many of the others met a queue that these may be the best of only a few. */
  areFew: boolean;
}

/**
 * The venue's clock less the player's, kept true while queues come and go on either way.
 *
 * A queue lengthens one way and so the round trip, whereas a change of a clock adds to one way what it takes
 * from the other. So the offset is measured only while the round trip is at its shortest. Otherwise it is held,
 * and follows drift by a way that has stayed as it was.
 */
export class Offset {
  micros = 0;
  /** The shortest round trip so far. */
  #floor = 0;
  /** What the way up and the way down really took when they were last known. */
  #ways: [number, number] = [0, 0];
  /** What they took at the last sample, with any queue. */
  #queued: [number, number] = [0, 0];
  #followed = 0;
  /** How many samples in a row have put the clock a step away from where it is held. */
  #stepsDoubted = 0;

  get isInDoubt(): boolean {
    return this.#stepsDoubted > 0;
  }

  /** Starts afresh, and takes the two ways to be equal. */
  measure(now: number, { up, down, roundTrip }: Trips): void {
    const way = divide(up + down, 2);
    [this.micros, this.#floor, this.#ways] = [up - way, roundTrip, [way, way]];
    this.#queued = [way, way];
    [this.#followed, this.#stepsDoubted] = [now, 0];
  }

  /** By how much its way up was longer than its way down, if a queue of over `least` is the reason. Otherwise 0. */
  skew({ up, down }: Sample, least: number): number {
    const skew = up - this.micros - (down + this.micros);
    return Math.min(Math.abs(skew), up + down - this.#floor) > least ? skew : 0;
  }

  follow(now: number, trips: Trips): void {
    const { up, down, roundTrip, backAndThere, areFew } = trips;
    // No trip takes less than no time.
    if (this.micros < -down || this.micros > up) return this.measure(now, trips);
    this.#floor = Math.min(this.#floor, roundTrip);
    const mostDrift = divide(Math.max(0, now - this.#followed), MOST_DRIFT_ONE_IN);
    const doubted = this.#stepsDoubted;
    [this.#followed, this.#stepsDoubted] = [now, 0];
    // The quickest ways lie on either side of a stop, or a queue has only just emptied. Later samples will tell.
    if (backAndThere !== undefined && backAndThere > up + down + LEAST_JITTER) return;
    const [isEmpty, half] = [up + down <= this.#floor + LEAST_JITTER, divide(up + down, 2)];
    const ways: [number, number] = isEmpty ? [half, half] : this.#ways;
    // How far each way says that the clock has moved, if that way is as long as it was.
    const [byUp, byDown] = [up - ways[0] - this.micros, ways[1] - down - this.micros];
    const [both, nearest] = [divide(byUp + byDown, 2), Math.abs(byUp) <= Math.abs(byDown) ? byUp : byDown];
    const [longerUp, shorterDown] = [
      up - this.#queued[0] - this.micros,
      this.#queued[1] - down - this.micros,
    ];
    // A step shows through a steady queue, as what one way has gained the other has lost.
    const isStep = Math.abs(longerUp) > LEAST_JITTER && Math.abs(longerUp - shorterDown) <= LEAST_JITTER;

    if (Math.abs(byUp - byDown) > LEAST_JITTER) {
      if (Math.abs(nearest) <= LEAST_JITTER) this.micros += clamp(nearest, -mostDrift, mostDrift);
      else if (isStep && doubted < STEP_AFTER) this.#stepsDoubted = doubted + 1;
      else if (isStep) this.micros += divide(longerUp + shorterDown, 2);
      else this.#ways = [up - this.micros, down + this.micros];
    } else if (Math.abs(both) > LEAST_JITTER && doubted < STEP_AFTER) {
      // A ping that is under way when the path changes is slow one way and quick the other, as after a step.
      this.#stepsDoubted = doubted + 1;
    } else if (Math.abs(both) > LEAST_JITTER || !(isEmpty && areFew)) {
      [this.micros, this.#ways] = [this.micros + both, ways];
    }
    if (!this.isInDoubt) this.#queued = [up - this.micros, down + this.micros];
  }
}
