// All that cues do to the picture's brightness passes through here, as more than three flashes a second can cause a fit.
import { clamp, closing, mix } from "../maths.js";
import { IDLE_BPM, type Moment, MOST_BEATS, MOST_BPM } from "./show.js";

const FLASHES_PER_SECOND = 3;
const FADE_SECONDS = 0.12;
/** From dark to full, with reduced motion. What rises and falls within a second then does so by under a tenth. */
const CALM_FADE_SECONDS = 6;
/** A flash that is later than this would look out of time, and is left out. */
const LATEST_BEATS = 0.25;
/** By so much the show's clock and the pictures' may differ, without that being a leap. */
const SLACK_BEATS = 0.5;
const STEADY_PULSE = 0.4;

/**
 * A beat's flash, a change of levels and a leap of the beat each take one of three turns, and share it if they come
 * together. A turn is free again a second later. Until one is, the light stays as it was, and then the newest is shown.
 */
export class Limiter {
  /** Each from 0 to 1. */
  levels: number[] = [];
  /** That which moves the lamps, and the screens' patterns. */
  beat = 0;
  /** Whether the lights flash on the beat. */
  isBeating = false;
  #now = 0;
  /** When each turn is free. */
  readonly #turns: number[] = Array(FLASHES_PER_SECOND).fill(0);
  #targets: number[] = [];
  /** What `beat` counts by. Empty once it is out of step, as to catch up is a leap. */
  #metre = "";
  /** The last beat that flashed, and the last of those that began two bars. */
  #struck = { beat: NaN, phrase: NaN };

  /** 1 on a beat, and fading until the next. */
  get pulse(): number {
    return this.isBeating ? this.#fadedSince(this.#struck.beat, 3.5) : STEADY_PULSE;
  }

  /** The same for every eighth beat. */
  get blinder(): number {
    return this.isBeating ? this.#fadedSince(this.#struck.phrase, 1.2) : 0;
  }

  advance(moment: Moment, wanted: number[], seconds: number, isCalm: boolean): void {
    if (this.levels.length === 0) this.levels = wanted;
    this.#now += seconds;
    if (isCalm) this.#drift(wanted, seconds);
    else this.#follow(moment, wanted, seconds);
  }

  #drift(wanted: number[], seconds: number): void {
    const most = seconds / CALM_FADE_SECONDS;
    this.#targets = this.levels = this.levels.map((it, nth) => clamp(wanted[nth]!, it - most, it + most));
    this.beat = (this.beat + (seconds * IDLE_BPM) / 60) % MOST_BEATS;
    [this.isBeating, this.#metre] = [false, ""];
  }

  #follow({ song, beat }: Moment, wanted: number[], seconds: number): void {
    const [metre, whole] = [`${song?.first} ${song?.bpm}`, Math.floor(beat)];
    const leaps =
      metre !== this.#metre || Math.abs(beat - this.beat) > (seconds * MOST_BPM) / 60 + SLACK_BEATS;
    const strikes = song !== undefined && whole !== this.#struck.beat && beat - whole < LATEST_BEATS;
    const fades = wanted.some((it, nth) => it !== this.#targets[nth]);
    // A fade is seen a little after it begins, so its second counts from then.
    const hasTurn = (leaps || strikes || fades) && this.#takeTurn(1 + (fades ? 2 * FADE_SECONDS : 0));
    if (hasTurn) {
      [this.#targets, this.#metre, this.isBeating] = [wanted, metre, song !== undefined];
      if (leaps || strikes) this.#struck.beat = whole;
      if (leaps || (strikes && whole % 8 === 0)) this.#struck.phrase = whole - (whole % 8);
    }
    if (hasTurn || !leaps) this.beat = beat;
    else this.#metre = "";
    this.levels = this.levels.map((it, nth) => mix(it, this.#targets[nth]!, closing(seconds, FADE_SECONDS)));
  }

  #takeTurn(seconds: number): boolean {
    const free = this.#turns.findIndex((it) => it <= this.#now);
    if (free >= 0) this.#turns[free] = this.#now + seconds;
    return free >= 0;
  }

  #fadedSince(beat: number, rate: number): number {
    return Math.exp(-rate * Math.max(0, this.beat - beat));
  }
}
