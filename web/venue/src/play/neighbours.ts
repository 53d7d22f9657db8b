import { Layer, type LiveView } from "quayside-client";
import { closing, mix } from "../maths.js";
import { Gesture, type People, type Place, Pose, Sighting } from "./people.js";

const CARRIES_WITHIN = 1;

/** The bodies that frames show one by one: the nearest, the performers, and friends. They are always drawn in full. */
export class Neighbours {
  /** The share of them that is jumping, more or less. */
  energy = 0;
  /** These two are as of the last picture. */
  bodies: number[] = [];
  performers: number[] = [];
  readonly #seen = new Sighting();

  show(view: LiveView, people: People, seconds: number, around: Surroundings): void {
    const [seen, all, layers] = [this.#seen, [] as number[], view.layer.subarray(0, view.count)];
    for (let nth = -1; (nth = layers.indexOf(Layer.near, nth + 1)) >= 0;) all.push(nth);
    const having = (bit: number) => all.filter((nth) => view.pose[nth]! & bit);
    const aloft = [...around.surfers, ...having(Pose.surfing).map((nth) => new Sighting().read(view, nth))];
    this.bodies = all.map((nth) => view.body[nth]!);
    this.performers = having(Pose.performer).map((nth) => view.body[nth]!);
    const jumping = having(Pose.airborne).length / Math.max(1, all.length);
    this.energy = mix(this.energy, jumping, closing(seconds, 0.7));
    for (const nth of all) {
      const { body, pose, x, y, z } = seen.read(view, nth);
      const carries = aloft.some((it) => it.body !== body && distance(it, seen) < CARRIES_WITHIN);
      seen.floor = view.floorUnder(x, y, z) ?? z;
      seen.habit = pose & Pose.performer ? around.habitOfPerformer(body) : carries ? Gesture.cheer : -1;
      people.place(seen);
    }
  }
}

export interface Surroundings {
  /** Those who are not neighbours: the player, at most. */
  surfers: Sighting[];
  habitOfPerformer(body: number): number;
}

const distance = (a: Place, b: Place) => Math.hypot(a.x - b.x, a.y - b.y);
