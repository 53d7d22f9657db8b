import { type Cue, Programme, TICKS_PER_SECOND } from "quayside-client";
import { clamp } from "../maths.js";
import { fieldsOf, wordsOf } from "./topics.js";

/** Between songs the lights drift at this tempo. */
export const IDLE_BPM = 50;
/** Lights flash on the beat, and may do so three times a second. */
export const MOST_BPM = 180;
/** The lights repeat after this many beats, which keeps the number small enough for a shader. */
export const MOST_BEATS = 1024;
const COUNT_DOWN_TICKS = 60;
const CALL_LINGERS_TICKS = 40;
/** More than a gate has at once. */
const MOST_CALLED = 256;
const HOUSE_LIGHTS: Lights = { colour: "#ff9a4d", second: "#3a6bff", drive: 0 };

export interface Song {
  /** Of its cue. */
  number: number;
  title: string;
  bpm: number;
  /** A recording's address, or the number from which the page composes it. */
  source: string | number;
  /** The tick of its first beat. It is heard from `from` until `until`. */
  first: number;
  from: number;
  until: number;
}

export interface Lights {
  colour: string;
  second: string;
  /** From 0 in a verse to 1 in a chorus. */
  drive: number;
}

/** The show at one moment. It follows from cues and the tick alone, so it is the same for everybody. */
export interface Moment {
  song: Song | undefined;
  /** With the fraction of it that has passed. */
  beat: number;
  lights: Lights;
}

/** What the page makes of cues. Their data is anybody's text, so each value is checked. */
export class Show {
  #programme = new Programme();
  #jumps: Cue[] = [];
  /** The numbers of the last jumps that were called. One that a restore moves is not called again. */
  #called: number[] = [];

  forget(): void {
    [this.#programme, this.#jumps, this.#called] = [new Programme(), [], []];
  }

  /** `passed` is the last tick that is over for good. The clock's runs on while the venue waits. */
  add(cue: Cue, now: number, passed = now): void {
    if (isForged(cue)) return;
    this.#programme.add(cue, passed);
    this.#noteJump(cue, passed);
  }

  move(cue: Cue, now: number, passed = now): void {
    if (isForged(cue)) return;
    this.#programme.move(cue, passed);
    if (cue.tick > now && !this.#called.includes(cue.number)) this.#noteJump(cue, passed);
  }

  #noteJump(cue: Cue, now: number): void {
    if (cue.topic === "jump") this.#jumps = [...this.#jumps.filter((it) => it.tick > now), cue];
  }

  at(tick: number): Moment {
    const song = this.song(tick);
    const beats = ((tick - (song?.first ?? 0)) * (song?.bpm ?? IDLE_BPM)) / (60 * TICKS_PER_SECOND);
    const data = fieldsOf(this.#programme.holding("lights", tick)?.data);
    const colour = (it: unknown) => (typeof it === "string" && /^#[0-9a-f]{6}$/i.test(it) ? it : undefined);
    const lights = {
      colour: colour(data.colour) ?? HOUSE_LIGHTS.colour,
      second: colour(data.second) ?? HOUSE_LIGHTS.second,
      drive: clamp(Number(data.drive) || 0, 0, 1),
    };
    return { song, beat: beats % MOST_BEATS, lights };
  }

  song(tick: number): Song | undefined {
    const cue = this.#programme.holding("song", tick);
    const { title, bpm, url, tune } = fieldsOf(cue?.data);
    if (!cue?.data) return;
    return {
      number: cue.number,
      title: typeof title === "string" ? title : "",
      bpm: clamp(Number(bpm) || 120, 40, MOST_BPM),
      // A performer must not be able to make every player fetch an address.
      source: typeof url === "string" && cue.by === 0 ? url : Math.abs(Number(tune) | 0),
      first: cue.tick - cue.elapsed,
      from: cue.tick,
      until: cue.tick + cue.lasts,
    };
  }

  /** Words for the middle of the screen. */
  banner(tick: number): string {
    const jump = this.#jumps.find(
      (it) => tick >= it.tick - COUNT_DOWN_TICKS && tick < it.tick + CALL_LINGERS_TICKS,
    );
    if (jump && tick < jump.tick)
      return `Everybody jump in ${Math.ceil((3 * (jump.tick - tick)) / COUNT_DOWN_TICKS)}`;
    if (jump) {
      if (!this.#called.includes(jump.number))
        this.#called = [...this.#called, jump.number].slice(-MOST_CALLED);
      return "JUMP!";
    }
    return wordsOf(this.#programme.holding("announcement", tick)?.data);
  }

  /** The operator's own words. Nothing else in the show covers or replaces them. */
  notice(tick: number): string {
    return wordsOf(this.#programme.holding("operator.notice", tick)?.data);
  }
}

/** A performer may use any topic, but must not speak for the operator. */
const isForged = (cue: Cue): boolean => cue.topic === "operator.notice" && cue.by !== 0;
