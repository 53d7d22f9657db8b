import { type Figure, HEADROOM, type Input, STEP, TICKS_PER_SECOND, wishOf } from "quayside-client";
import { clamp, closing, mix } from "../maths.js";
import { type Legs, placeAt, standing, type Step, walk } from "./legs.js";

/** A correction fades in about this long. One that is longer than `TOO_FAR` metres is a leap. */
const CORRECTION_SECONDS = 0.15;
const TOO_FAR = 4;
/** How long an input is replayed for. By then the venue has it or has refused it. */
const KEPT_TICKS = 60;
/** With no word from the venue for this long, the body stops rather than walks off alone. */
const MOST_TICKS_AHEAD = 36;
/** A neighbour counts as 1 at no distance, and as 0 from this one on. This many of them halve a step. */
const IN_THE_WAY_WITHIN = 1.5;
const CROWDING_THAT_HALVES = 3;
const JUMP_SHOWN_TICKS = 20;

export interface Place {
  x: number;
  y: number;
  z: number;
}

interface OwnView {
  tick: number;
  lastInput: number;
  figure: Figure;
  neighbours: Place[];
}

/**
 * Where to draw one's own body, now.
 *
 * The venue's word is a round trip old. To it is added what one's legs have done that it does not show yet:
 * their path with every input up to now, less their path with the inputs that it had, up to its tick. So
 * pushes from others come from the venue alone, and one's own steps need no answer.
 */
export class Prediction {
  #legs: Legs | undefined;
  #steps: Step[] = [];
  #seen: OwnView | undefined;

  /** The share of what legs would do on empty ground that the crowd around will let them do. */
  #freedom = 1;
  /** A far player's inputs are stamped this many ticks ahead, so their body is drawn as far ahead. */
  #lead = 0;
  #floor = 0;
  #drawn: { tick: number; place: Place } | undefined;
  readonly #error = { x: 0, y: 0, z: 0 };

  get figure(): Figure | undefined {
    return this.#seen?.figure;
  }

  onInput({ number, tick, intent }: Input, now: number): void {
    this.#steps.push({ number, tick, wish: wishOf(intent) });
    this.#lead = mix(this.#lead, clamp(tick - Math.floor(now), 0, 12), 0.5);
  }

  onRefusal(number: number): void {
    this.#steps = this.#steps.filter((step) => step.number !== number);
  }

  onProvisional(seen: OwnView): void {
    if (this.#seen && seen.tick < this.#seen.tick) return;
    this.#seen = seen;
    const nearness = ({ x, y }: Place) =>
      1 - Math.hypot(x - seen.figure.x, y - seen.figure.y) / IN_THE_WAY_WITHIN;
    const level = seen.neighbours.filter(({ z }) => Math.abs(z - seen.figure.z) < HEADROOM + STEP);
    const crowding = level.reduce((sum, it) => sum + Math.max(0, nearness(it)), 0);
    this.#freedom = 1 / (1 + crowding / CROWDING_THAT_HALVES);
    if (!seen.figure.airborne) this.#floor = seen.figure.z;
    const oldest = seen.tick - KEPT_TICKS;
    // A tab that has slept has nothing to replay.
    const from = this.#legs ?? standing(oldest);
    this.#legs = walk({ ...from, tick: Math.max(from.tick, oldest - 10 * KEPT_TICKS) }, this.#steps, oldest);
    this.#steps = this.#steps.filter((step) => step.tick > oldest);
  }

  /** Call it for each picture, with a tick that has its fraction. */
  place(now: number): Place | undefined {
    if (!this.#seen) return;
    const [error, drawn, place] = [this.#error, this.#drawn, this.#reckon(now)];
    if (drawn) {
      // What has been learnt since the last picture would have moved that one by this much.
      const revised = this.#reckon(drawn.tick);
      const kept = 1 - closing(Math.max(0, now - drawn.tick) / TICKS_PER_SECOND, CORRECTION_SECONDS);
      for (const axis of AXES) error[axis] = (error[axis] + drawn.place[axis] - revised[axis]) * kept;
      if (Math.hypot(error.x, error.y) > TOO_FAR) error.x = error.y = error.z = 0;
    }
    this.#drawn = { tick: now, place };
    return { x: place.x + error.x, y: place.y + error.y, z: Math.max(0, place.z + error.z) };
  }

  #reckon(now: number): Place {
    const [legs, { tick, lastInput, figure }] = [this.#legs!, this.#seen!];
    const known = this.#steps.filter((step) => step.number <= lastInput);
    const shown = placeAt(legs, known, tick);
    const meant = placeAt(legs, this.#steps, Math.min(now + this.#lead, tick + MOST_TICKS_AHEAD));
    const isOwnJump = tick < meant.jumpedAt + JUMP_SHOWN_TICKS && Math.abs(figure.z - this.#floor) < 0.4;
    return {
      x: figure.x + (meant.x - shown.x) * this.#freedom,
      y: figure.y + (meant.y - shown.y) * this.#freedom,
      z: isOwnJump ? this.#floor + meant.z : figure.z,
    };
  }
}

const AXES = ["x", "y", "z"] as const;
