import type { Sample } from "./clock.js";

/** A player who is nearer than this, one way, always stamps the tick in which they act. */
export const NEAR_MS = 250;
/** Assumed of every path, since a few samples can agree by chance. */
export const LEAST_JITTER_MS = 15;
/** For how long pongs must keep saying otherwise. Those that a hiccup has held up all come at once. */
const FAR_AFTER_MS = 700;
/** What two idle computers add to the quickest trip. */
const OVERHEAD_MS = 1;
/** A path that is this much longer both ways is another. A busy computer at one end lengthens one way. */
const PLAIN_RISE_MS = 60;
const PLAIN_AFTER = 8;
/** So is one that has been this much longer for a whole stretch. */
const LASTING_RISE_MS = 5;
const STRETCH_MS = 10_000;
const JITTER_FADES_OVER = 32;
/** More samples than these show nothing more. */
const PLENTY = 128;

/** The quickest trips of some samples in a row. */
interface Stretch {
  began: number;
  count: number;
  up: number;
  down: number;
  roundTrip: number;
}

/**
 * Whether a player is far, and so may stamp ahead. Whatever is slow at either end only ever adds to a trip,
 * so the quickest trips are remembered until the path has plainly become another.
 */
export class Distance {
  isFar = false;
  /** The least that a trip has taken on this path, since when, and of how many. */
  #way = Infinity;
  #count = 0;
  /** The present stretch, and the one before it. */
  #stretches: [Stretch, Stretch];
  /** The latest samples, for as long as each was plainly slower both ways. */
  #rise: Stretch | undefined;
  /** The most of late. A few samples in a row often agree by chance, and one such moment would do. */
  #jitter = 0;

  constructor(private since: number) {
    this.#stretches = [stretchFrom(since), stretchFrom(since)];
  }

  /** Whether more pings may soon show that the player is far. */
  get isInDoubt(): boolean {
    const { count, up, down } = this.#stretches[0];
    const mayBeFar = this.#way >= NEAR_MS && this.#count < PLENTY;
    const mayHaveGrown = count > 1 && (up + down) / 2 >= Math.max(NEAR_MS, this.#way + LASTING_RISE_MS);
    return !this.isFar && (this.#rise !== undefined || mayBeFar || mayHaveGrown);
  }

  /** Frames come many times as often as pongs, and so find the gaps between stalls that those miss. */
  onFrame(down: number): void {
    if (!this.#rise) return;
    if (!this.#isPlainlySlower("down", down) || down < this.#rise.down - LEAST_JITTER_MS)
      this.#rise = undefined;
  }

  /** `busy` is what busy computers may have added to each of the latest samples, one way. */
  learn(now: number, sample: Sample, jitter: number, busy: number): void {
    this.#jitter = Math.max(jitter, this.#jitter - this.#jitter / JITTER_FADES_OVER);
    const doubt = (count: number) => this.#luck(8, count) + busy + OVERHEAD_MS;
    const isSlower = this.#isPlainlySlower("up", sample.up) && this.#isPlainlySlower("down", sample.down);
    const rise = (this.#rise = isSlower ? extend(this.#rise ?? stretchFrom(now), sample) : undefined);
    const present = extend(this.#stretches[0], sample);

    if (rise && rise.count >= PLAIN_AFTER && now >= rise.began + FAR_AFTER_MS) {
      this.#beginPath(rise, rise.began);
    } else if (this.#count > 0 && (sample.up + sample.down) / 2 < this.#way - LEAST_JITTER_MS) {
      // Its few samples must not borrow the certainty of the old path's many.
      this.#beginPath(extend(stretchFrom(now), sample), this.since);
    } else {
      [this.#way, this.#count] = [Math.min(this.#way, this.#wayOf(present)), this.#count + 1];
      this.#stretches[0] = present;
      if (now >= present.began + STRETCH_MS) {
        const hasRisen = this.#wayOf(present) - doubt(present.count) >= this.#way + LASTING_RISE_MS;
        if (hasRisen) this.#beginPath(present, present.began);
        this.#stretches = [stretchFrom(now), present];
      }
    }
    // It takes more to become far than to stay so.
    const least = this.#way - (this.isFar ? this.#luck(3, this.#count) : doubt(this.#count));
    this.isFar = least >= NEAR_MS && now >= this.since + FAR_AFTER_MS;
  }

  #beginPath(first: Stretch, since: number): void {
    [this.#way, this.since, this.#count] = [this.#wayOf(first), since, first.count];
    [this.#stretches, this.#rise] = [[first, first], undefined];
  }

  #isPlainlySlower(way: "up" | "down", trip: number): boolean {
    return trip - Math.min(...this.#stretches.map((it) => it[way])) >= PLAIN_RISE_MS;
  }

  /** The two quickest trips need not be one ping's, unless a clock has stepped between them. */
  #wayOf({ up, down, roundTrip }: Stretch): number {
    return Math.max((up + down) / 2, roundTrip / 2 - this.#jitter);
  }

  /** By how much the quickest of `count` trips may have missed the quickest possible. */
  #luck(sure: number, count: number): number {
    return this.#jitter * Math.min(1, sure / Math.min(count, PLENTY));
  }
}

function stretchFrom(began: number): Stretch {
  return { began, count: 0, up: Infinity, down: Infinity, roundTrip: Infinity };
}

function extend({ began, count, up, down, roundTrip }: Stretch, sample: Sample): Stretch {
  return {
    began,
    count: count + 1,
    up: Math.min(up, sample.up),
    down: Math.min(down, sample.down),
    roundTrip: Math.min(roundTrip, sample.up + sample.down),
  };
}
