import { chance, clamp } from "../maths.js";
import type { Extra } from "./census.js";
import { HOP_SECONDS, hopHeight } from "./legs.js";
import { Gesture, habitOf, Person } from "./person.js";
import type { Place } from "./prediction.js";

/** Extras within this many metres are drawn in detail, and fade in and out. */
const NEAR = 9;
const FADE_SECONDS = 0.4;
const PAUSES_EVERY = 200;
const WALKS_ABOVE = 0.4;
const SECONDS_PER_BEAT = 0.5;

/** The made-up crowd beyond those who are known one by one. None stands where a real body could be seen. */
export class Extras {
  /** These change only in {@link recast}. Their shader makes them dance. */
  far: Person[] = [];
  readonly #near = new Map<number, { person: Person; isWanted: boolean }>();

  get near(): Person[] {
    return Array.from(this.#near.values(), (it) => it.person);
  }

  /** It pauses now and then, so that a full house can be spread over many pictures. */
  *recast(extras: Iterable<Extra>, me: Place, sight: number, stage: Place): Generator<void> {
    const [far, near]: [Person[], [number, Person][]] = [[], []];
    let count = 0;
    for (const extra of extras) {
      if (++count % PAUSES_EVERY === 0) yield;
      const distance = Math.hypot(extra.x - me.x, extra.y - me.y);
      if (distance < sight) continue;
      const person = cast(extra, stage);
      // One who only crosses from far to near does not fade in.
      person.presence = Number(distance > Math.min(NEAR, sight + 2));
      if (distance < NEAR) near.push([extra.id, person]);
      else far.push(person);
    }
    this.far = far;
    this.#near.forEach((it) => (it.isWanted = false));
    for (const [id, newcomer] of near) {
      this.#near.set(id, { person: this.#near.get(id)?.person ?? newcomer, isWanted: true });
    }
  }

  advance(beat: number, energy: number, seconds: number): void {
    for (const [id, { person, isWanted }] of this.#near) {
      person.presence = clamp(person.presence + ((isWanted ? 1 : -1) * seconds) / FADE_SECONDS, 0, 1);
      if (person.presence === 0 && !isWanted) this.#near.delete(id);
      const aloft = ((beat - 0.4 * chance(~id)) % 1) * SECONDS_PER_BEAT;
      const hops = person.z > person.floor || (aloft < HOP_SECONDS / 4 && chance(id + 1) < energy);
      person.z = person.floor + (hops ? hopHeight(aloft) : 0);
      const pose = { facing: person.facing, surfing: false, shoving: false, emote: Gesture.none };
      person.strike(pose, habitOf(person.seed, beat, energy), seconds);
    }
  }
}

function cast({ id, x, y, z, vx, vy }: Extra, stage: Place): Person {
  const walks = Math.hypot(vx, vy) > WALKS_ABOVE;
  const ahead = walks ? Math.atan2(vy, vx) : Math.atan2(stage.y - y, stage.x - x);
  const build = { radius: 0.14 + 0.066 * chance(id + 3), height: 1.6 + 0.25 * chance(id + 4) };
  const facing = ahead + (chance(id + 2) - 0.5) * 0.7;
  return Object.assign(new Person(id, { x, y, z, facing }, build), { floor: z });
}
