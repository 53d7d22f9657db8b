import type { Sample } from "./clock.js";
import { divide, MS } from "./units.js";

/** A player who is nearer than this, one way, always stamps the tick in which they act. */
export const NEAR = 250 * MS;
/** Assumed of every path, since a few samples can agree by chance. */
export const LEAST_JITTER = 15 * MS;
/** For how long a newcomer's pongs must keep saying otherwise. Those that a hiccup has held up all come at once. */
const FAR_AFTER = 700 * MS;
/** What two idle computers add to the quickest trip. */
const OVERHEAD = MS;
/** A path that is this much longer both ways is another. A busy computer at one end lengthens one way. */
const PLAIN_RISE = 60 * MS;
const PLAIN_AFTER = 8;
/** For so long. Pings then follow each other closely, and those that a stall has held up do not agree. */
const PLAIN_FOR = 350 * MS;
/** So is one that has been this much longer for a whole stretch. */
const LASTING_RISE = 5 * MS;
const STRETCH = 10_000 * MS;
const JITTER_FADES_OVER = 32;
/** Pongs that come closer together than this were let go by one stall, and count as one. */
const TOGETHER = 2 * MS;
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
  /** The least that a trip has taken on this path, and of how many. */
  #way = Infinity;
  #count = 0;
  /** The quickest round trip of one ping on this path. */
  #quickestPing = Infinity;
  /** The present stretch, and the one before it. */
  #stretches: [Stretch, Stretch];
  /** The latest samples, for as long as each was plainly slower both ways. */
  #rise: Stretch | undefined;
  /** The most of late. A few samples in a row often agree by chance, and one such moment would do. */
  #jitter = 0;
  #lastHeard = 0;

  constructor(private readonly firstHeard: number) {
    this.#stretches = [stretchFrom(firstHeard), stretchFrom(firstHeard)];
  }

  /** Whether no one ping has been nearly as quick as the path is taken to be. A step of a clock may be why. */
  get isUnproven(): boolean {
    return this.#way < divide(this.#quickestPing - PLAIN_RISE, 2);
  }

  get isRising(): boolean {
    return this.#rise !== undefined;
  }

  /** Whether more pings may soon show that the player is far. */
  get isInDoubt(): boolean {
    const { count, up, down } = this.#stretches[0];
    const mayBeFar = this.#way >= NEAR && this.#count < PLENTY;
    const mayHaveGrown = count > 1 && divide(up + down, 2) >= Math.max(NEAR, this.#way + LASTING_RISE);
    return !this.isFar && (this.isRising || mayBeFar || mayHaveGrown);
  }

  /** Whether the path has plainly grown, or is growing, to a length at which a few more pings would prove the player far. */
  get mayHaveTurnedFar(): boolean {
    const [way, count] = this.#rise ? [divide(this.#rise.roundTrip, 2), 0] : [this.#way, this.#count];
    return !this.isFar && way >= NEAR && count < PLENTY / 4;
  }

  /** Frames come many times as often as pongs, and so find the gaps between stalls that those miss. */
  onFrame(down: number): void {
    if (!this.#rise) return;
    if (!this.#isPlainlySlower("down", down) || down < this.#rise.down - LEAST_JITTER) this.#rise = undefined;
  }

  /**
   * `busy` is what busy computers may have added to each of the latest samples, one way. `jitterOf` gives the jitter of so
   * many of them. A step from one path to another must not pass for jitter, which would take seconds to fade.
   */
  learn(now: number, sample: Sample, busy: number, jitterOf: (latest: number) => number): void {
    const doubt = (count: number) => this.#luck(8, count) + busy + OVERHEAD;
    const isSlower = this.#isPlainlySlower("up", sample.up) && this.#isPlainlySlower("down", sample.down);
    const rise = (this.#rise = isSlower ? extend(this.#rise ?? stretchFrom(now), sample) : undefined);
    const hasRisen = rise && rise.count >= PLAIN_AFTER && now >= rise.began + PLAIN_FOR;
    const hasFallen = this.#count > 0 && divide(sample.up + sample.down, 2) < this.#way - LEAST_JITTER;
    const faded = this.#jitter - divide(this.#jitter, JITTER_FADES_OVER);
    if (hasRisen) this.#jitter = jitterOf(rise.count);
    else if (!hasFallen) this.#jitter = Math.max(jitterOf(this.#count + 1), faded);
    const present = extend(this.#stretches[0], sample);
    const isApart = this.#count === 0 || now >= this.#lastHeard + TOGETHER;
    this.#lastHeard = now;

    if (hasRisen) {
      this.#beginPath(rise);
    } else if (hasFallen) {
      // Its few samples must not borrow the certainty of the old path's many.
      this.#beginPath(extend(stretchFrom(now), sample));
    } else {
      [this.#way, this.#count] = [Math.min(this.#way, this.#wayOf(present)), this.#count + Number(isApart)];
      this.#stretches[0] = present;
      if (now >= present.began + STRETCH) {
        const hasGrown = this.#wayOf(present) - doubt(present.count) >= this.#way + LASTING_RISE;
        if (hasGrown) this.#beginPath(present);
        this.#stretches = [stretchFrom(now), present];
      }
    }
    this.#quickestPing = Math.min(this.#quickestPing, sample.up + sample.down - sample.skew);
    // It takes more to become far than to stay so.
    const least = this.#way - (this.isFar ? this.#luck(3, this.#count) : doubt(this.#count));
    this.isFar = least >= NEAR && now >= this.firstHeard + FAR_AFTER;
  }

  #beginPath(first: Stretch): void {
    if (this.#wayOf(first) > this.#way) this.#quickestPing = Infinity;
    [this.#way, this.#count] = [this.#wayOf(first), first.count];
    [this.#stretches, this.#rise] = [[first, first], undefined];
  }

  #isPlainlySlower(way: "up" | "down", trip: number): boolean {
    return trip - Math.min(...this.#stretches.map((it) => it[way])) >= PLAIN_RISE;
  }

  /** The two quickest trips need not be one ping's, unless a clock has stepped between them. */
  #wayOf({ up, down, roundTrip }: Stretch): number {
    return Math.max(divide(up + down, 2), divide(roundTrip, 2) - this.#jitter);
  }

  /** By how much the quickest of `count` trips may have missed the quickest possible. */
  #luck(sure: number, count: number): number {
    return Math.min(this.#jitter, divide(sure * this.#jitter, Math.min(count, PLENTY)));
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
