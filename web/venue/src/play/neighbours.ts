import { type Figure, figureOf, type Ground, TICKS_PER_SECOND, type View } from "quayside-client";
import { closing, mix } from "../maths.js";
import { HOP_SECONDS, hopHeight } from "./legs.js";
import { Gesture, habitOf, Person } from "./person.js";
import type { Place } from "./prediction.js";

/** Nothing says that a body has gone out of sight. */
const FORGET_AFTER_TICKS = 24;
const FADE_SECONDS = 0.3;
const MOST_GUESSED_SECONDS = 0.25;
const TOP_SPEED = 5;
/** A frame shows at least this many, if the venue holds them. */
const ALWAYS_SHOWN = 215;
const CARRIES_WITHIN = 1;

interface Neighbour {
  person: Person;
  figure: Figure;
  tick: number;
  vx: number;
  vy: number;
  /** Shown five times a second, which is too seldom to trace a jump. */
  isSparse: boolean;
  hoppedAt: number;
}

/** The bodies that frames show one by one. */
export class Neighbours {
  /** The share of them that is jumping, more or less. The far crowd does as they do. */
  energy = 0;
  readonly #known = new Map<number, Neighbour>();
  #newest = 0;
  /** By how many ticks frames are behind the clock. */
  #behind = 0;

  get people(): Person[] {
    return Array.from(this.#known.values(), (it) => it.person);
  }

  see(tick: number, views: View[], now: number): void {
    if (tick > this.#newest) [this.#newest, this.#behind] = [tick, mix(this.#behind, now - tick, 0.1)];
    for (const view of views) {
      const [figure, known] = [figureOf(view), this.#known.get(view.body)];
      if (known) update(known, tick, figure);
      else this.#known.set(view.body, meet(view.body, tick, figure));
    }
    // A hidden page draws nothing, and must forget all the same.
    this.#known.forEach(
      (it, body) => this.#newest > it.tick + 3 * FORGET_AFTER_TICKS && this.#known.delete(body),
    );
  }

  /** Within this distance of `me`, everybody is known. `total` is how many the venue holds. */
  sight(me: Place, total: number): number {
    if (total <= ALWAYS_SHOWN) return Infinity;
    const distances = Array.from(this.#known.values(), ({ figure }) => distance(figure, me));
    return distances.sort((a, b) => a - b)[Math.min(ALWAYS_SHOWN, distances.length - 1)] ?? 0;
  }

  advance(now: number, beat: number, seconds: number, me: Person, ground?: Ground): void {
    const all = [...this.#known.values()];
    const tick = now - this.#behind;
    const aloft = [me, ...all.map((it) => it.person)].filter((person) => person.z > person.floor + 0.8);
    const jumping = all.filter((it) => tick < it.hoppedAt + TICKS_PER_SECOND).length;
    this.energy = mix(this.energy, jumping / Math.max(1, all.length), closing(seconds, 0.7));
    for (const neighbour of all) {
      const { person, figure } = neighbour;
      const carries = aloft.some((it) => it !== person && distance(it, person) < CARRIES_WITHIN);
      const ownHabit = person.gait > 0.5 ? Gesture.none : habitOf(person.seed, beat, this.energy);
      person.floor = ground?.floorAt(figure.x, figure.y) ?? 0;
      follow(neighbour, tick, seconds);
      person.strike(figure, carries ? Gesture.cheer : ownHabit, seconds);
      const fade = this.#newest > neighbour.tick + FORGET_AFTER_TICKS ? -1 : 1;
      person.presence = Math.min(1, Math.max(0, person.presence + (fade * seconds) / FADE_SECONDS));
    }
  }
}

const distance = (a: Place, b: Place) => Math.hypot(a.x - b.x, a.y - b.y);

function meet(body: number, tick: number, figure: Figure): Neighbour {
  return {
    person: new Person(body, figure),
    figure,
    tick,
    vx: 0,
    vy: 0,
    isSparse: true,
    hoppedAt: -Infinity,
  };
}

function update(known: Neighbour, tick: number, figure: Figure): void {
  if (tick < known.tick) return;
  if (tick > known.tick) {
    const seconds = (tick - known.tick) / TICKS_PER_SECOND;
    const [vx, vy] = [(figure.x - known.figure.x) / seconds, (figure.y - known.figure.y) / seconds];
    // A rollback moves a body further than it can run.
    const trust = Math.hypot(vx, vy) > TOP_SPEED ? 0 : closing(seconds, 0.12);
    [known.vx, known.vy] = [mix(known.vx, vx, trust), mix(known.vy, vy, trust)];
    known.isSparse = tick - known.tick > 3;
  }
  const hasLanded = tick > known.hoppedAt + HOP_SECONDS * TICKS_PER_SECOND - 2;
  if (figure.airborne && hasLanded) known.hoppedAt = tick;
  [known.tick, known.figure] = [tick, figure];
}

function follow(
  { person, figure, tick, vx, vy, isSparse, hoppedAt }: Neighbour,
  now: number,
  seconds: number,
) {
  const guessed = Math.min(MOST_GUESSED_SECONDS, Math.max(0, now - tick) / TICKS_PER_SECOND);
  const isLow = figure.z < person.floor + 0.3;
  const z =
    isSparse && isLow ? person.floor + hopHeight(Math.min(1, (now - hoppedAt) / TICKS_PER_SECOND)) : figure.z;
  const share = closing(seconds, isSparse ? 0.14 : 0.06);
  person.moveTo(
    mix(person.x, figure.x + vx * guessed, share),
    mix(person.y, figure.y + vy * guessed, share),
    mix(person.z, z, closing(seconds, isLow ? 0.03 : 0.12)),
    seconds,
  );
}
