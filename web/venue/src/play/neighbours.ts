import { type Figure, figureOf, type Ground, TICKS_PER_SECOND, type View } from "quayside-client";
import { closing, mix } from "../maths.js";
import { HOP_SECONDS, hopHeight } from "./legs.js";
import { Gesture, type People, Sighting } from "./people.js";
import type { Place } from "./prediction.js";

const MOST_GUESSED_TICKS = 8;
/** Longer than the whole crowd is ever late. */
const FORGET_AFTER_TICKS = 120;
const TOP_SPEED = 5;
const CARRIES_WITHIN = 1;

interface Neighbour {
  figure: Figure;
  pose: number;
  floor: number;
  tick: number;
  vx: number;
  vy: number;
  /** Shown five or ten times a second, which is too seldom to trace a jump. */
  isSparse: boolean;
  hoppedAt: number;
}

/** The bodies that frames show one by one: the nearest, the performers, and friends. */
export class Neighbours {
  /** The share of them that is jumping, more or less. */
  energy = 0;
  readonly #known = new Map<number, Neighbour>();
  readonly #seen = new Sighting();
  #newest = 0;
  /** By how many ticks frames are behind the clock. */
  #behind = 0;

  get performers(): number[] {
    return [...this.#known].filter(([, it]) => it.figure.performer).map(([body]) => body);
  }

  get bodies(): number[] {
    return [...this.#known.keys()];
  }

  see(tick: number, views: View[], now: number, ground?: Ground): void {
    if (tick > this.#newest) {
      [this.#newest, this.#behind] = [tick, mix(this.#behind, now - tick, 0.1)];
      // A hidden page draws nothing, and must forget all the same.
      this.#known.forEach((it, body) => tick > it.tick + FORGET_AFTER_TICKS && this.#known.delete(body));
    }
    for (const view of views) {
      const figure = figureOf(view);
      const latest = {
        figure,
        tick,
        pose: view.pose,
        floor: ground?.floorUnder(figure.x, figure.y, figure.z) ?? 0,
      };
      const known = this.#known.get(view.body);
      if (!known)
        this.#known.set(view.body, { ...latest, vx: 0, vy: 0, isSparse: true, hoppedAt: -Infinity });
      else if (tick >= known.tick) Object.assign(reckon(known, tick, figure), latest);
    }
  }

  /**
   * One who is no longer shown waits where they were last seen, until the whole crowd, which is drawn at the earlier
   * `crowdTick`, has got there too. Otherwise they would walk back into their own past.
   */
  release(crowdTick: number): void {
    this.#known.forEach((it, body) => crowdTick > it.tick + MOST_GUESSED_TICKS && this.#known.delete(body));
  }

  show(people: People, now: number, seconds: number, around: Surroundings): void {
    const [all, tick, seen] = [[...this.#known.values()], now - this.#behind, this.#seen];
    const aloft = [...around.surfers, ...all.map((it) => it.figure).filter((it) => it.surfing)];
    const jumping = all.filter((it) => tick < it.hoppedAt + TICKS_PER_SECOND).length;
    this.energy = mix(this.energy, jumping / Math.max(1, all.length), closing(seconds, 0.7));
    for (const [body, { figure, pose, floor, vx, vy, isSparse, hoppedAt, tick: last }] of this.#known) {
      const since = Math.max(0, tick - last);
      const guessed = Math.min(MOST_GUESSED_TICKS, since) / TICKS_PER_SECOND;
      const hops = (isSparse || since > 3) && figure.z < floor + 0.3;
      const carries = aloft.some((it) => it !== figure && distance(it, figure) < CARRIES_WITHIN);
      [seen.body, seen.pose, seen.facing, seen.floor] = [body, pose, figure.facing, floor];
      [seen.x, seen.y] = [figure.x + vx * guessed, figure.y + vy * guessed];
      seen.z = hops ? floor + hopHeight(Math.min(1, (tick - hoppedAt) / TICKS_PER_SECOND)) : figure.z;
      seen.habit = figure.performer ? around.habitOfPerformer(body) : carries ? Gesture.cheer : -1;
      seen.size = figure.size;
      seen.speed = Math.hypot(vx, vy);
      seen.pull = Math.min(0.999, closing(seconds, isSparse ? 0.14 : 0.06));
      people.place(seen);
    }
  }
}

export interface Surroundings {
  /** Those who are not neighbours: the player, at most. */
  surfers: Place[];
  habitOfPerformer(body: number): number;
}

const distance = (a: Place, b: Place) => Math.hypot(a.x - b.x, a.y - b.y);

/** Works out its speed and its jumps from a newer figure. */
function reckon(known: Neighbour, tick: number, figure: Figure): Neighbour {
  if (tick > known.tick) {
    const seconds = (tick - known.tick) / TICKS_PER_SECOND;
    const [vx, vy] = [(figure.x - known.figure.x) / seconds, (figure.y - known.figure.y) / seconds];
    // A rollback moves a body further than it can run.
    const trust = Math.hypot(vx, vy) > TOP_SPEED ? 0 : closing(seconds, 0.12);
    [known.vx, known.vy] = [mix(known.vx, vx, trust), mix(known.vy, vy, trust)];
    known.isSparse = tick - known.tick > 2;
  }
  const hasLanded = tick > known.hoppedAt + HOP_SECONDS * TICKS_PER_SECOND - 2;
  if (figure.airborne && hasLanded) known.hoppedAt = tick;
  return known;
}
