import { type Sample, TICKS_PER_SECOND } from "quayside-client";
import { closing } from "../maths.js";
import { Gesture } from "./people.js";

/** The left arm and then the right: the shoulder forward and outward, and the elbow. */
const JOINTS = 6;
/** As many as can stream. `figure.vert` has room for so many. */
const MOST = 16;
const SILENT_AFTER_TICKS = TICKS_PER_SECOND;

/** The arms of the performers who stream their poses. */
export class Dancers {
  /** In radians, for the figure's shader. */
  readonly arms = new Float32Array(MOST * JOINTS);
  readonly #wanted = new Float32Array(MOST * JOINTS);
  readonly #places = Array.from({ length: MOST }, () => ({ body: 0, heard: -Infinity }));

  hear({ body, bytes }: Sample, now: number): void {
    const known = this.#placeOf(body, now);
    const place = known >= 0 ? known : this.#places.findIndex((it) => !isHeard(it.heard, now));
    if (place < 0 || bytes.length < JOINTS) return;
    const radians = Array.from(bytes.subarray(0, JOINTS), (it) => it / 64 - 1);
    this.#places[place] = { body, heard: now };
    this.#wanted.set(radians, place * JOINTS);
    if (known < 0) this.arms.set(radians, place * JOINTS);
  }

  /** Moves the arms on, between one sample and the next. */
  advance(seconds: number): void {
    const share = closing(seconds, 0.04);
    this.#wanted.forEach((wanted, nth) => (this.arms[nth]! += (wanted - this.arms[nth]!) * share));
  }

  /** None if the body does not stream. */
  gestureOf(body: number, now: number): number | undefined {
    const place = this.#placeOf(body, now);
    return place < 0 ? undefined : Gesture.streamed + place;
  }

  #placeOf(body: number, now: number): number {
    return this.#places.findIndex((it) => it.body === body && isHeard(it.heard, now));
  }
}

const isHeard = (heard: number, now: number): boolean => Math.abs(now - heard) < SILENT_AFTER_TICKS;
