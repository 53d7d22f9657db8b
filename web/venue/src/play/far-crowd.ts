import { type Ground, GROWN, type Showing, WholeCrowd } from "quayside-client";
import { chance, closing } from "../maths.js";
import { type People, Pose, Sighting } from "./people.js";
import type { Place } from "./prediction.js";

const SLICES = 30;
/** About how far over the floor a surfer lies. */
const CARRIED_AT = 1.6;
/** Where a body may really be, from its rounded place: one who jumps at the edge of a stage is not surfing. */
// prettier-ignore
const AROUND = [[0, 0], [-0.5, -0.5], [-0.5, 0.5], [0.5, -0.5], [0.5, 0.5]] as const;

/** Whoever is this near the camera is drawn in full, whichever way it looks. Further off, only within 60 degrees of that. */
const ALL_ROUND_METRES = 6;
/** A surfer stands out, and is drawn in full this many times as far. */
const SURFERS_REACH = 3;
/** A speck's numbers: x, y, z, facing, seed, and pose. That has 256 added for each eighth by which it is small. */
export const SPECK = 6;
/** In place of a speck's facing, as a shader may not be given NaN. */
const FACES_THE_STAGE = 100;

/** What the camera can see in any detail. */
export interface Focus extends Place {
  yaw: number;
  tilt: number;
  metres: number;
}

/**
 * Every body in the venue, as it was about two seconds ago. Those in focus become {@link People}. The rest are *specks*:
 * a few numbers that are passed straight to a shader, with nothing kept from one picture to the next.
 */
export class FarCrowd {
  specks = new Float32Array(0);
  speckCount = 0;
  readonly #crowd = new WholeCrowd();
  readonly #seen = new Sighting();
  readonly #sizes = new Map<number, number>();
  /** By index in the crowd: 1 for those whom a fresher tier has. */
  #isTaken = new Uint8Array(0);
  #stage = { x: 0.5, y: 0.5 };

  /** How many the venue holds, judging by the slices that have come. */
  get total(): number {
    const sum = [...this.#sizes.values()].reduce((sum, size) => sum + size, 0);
    return Math.round((sum * SLICES) / Math.max(1, this.#sizes.size));
  }

  add(showing: Showing): void {
    this.#crowd.add(showing);
    this.#sizes.set(showing.tick % SLICES, showing.body.length);
  }

  /** Those who keep jumping do so `sinceBeat` ticks after the beat. Those whose facing is not known face the stage. */
  begin(tick: number, sinceBeat: number | undefined, stage: Place): void {
    this.#crowd.draw(tick, sinceBeat);
    const room = this.#crowd.body.length;
    if (this.#isTaken.length < room)
      [this.#isTaken, this.specks] = [new Uint8Array(room), new Float32Array(SPECK * room)];
    this.#isTaken.fill(0);
    this.#stage = { x: stage.x, y: stage.y };
  }

  /** Leaves these to a fresher tier. One who was a speck until now sets out from where that was. */
  handOver(people: People, bodies: number[]): void {
    for (const nth of bodies.map((body) => this.#crowd.indexOf(body)).filter((nth) => nth >= 0)) {
      this.#isTaken[nth] = 1;
      people.introduce(this.#sight(nth));
    }
  }

  showTheRest(people: People, { x, y, z, yaw, tilt, metres }: Focus, seconds: number): void {
    const { count, body, position, facing, pose, size } = this.#crowd;
    const [specks, isTaken] = [this.specks, this.#isTaken];
    const [aheadX, aheadY, aheadZ] = [
      Math.cos(yaw) * Math.cos(tilt),
      Math.sin(yaw) * Math.cos(tilt),
      Math.sin(tilt),
    ];
    this.#seen.pull = Math.min(0.999, closing(seconds, 0.15));
    let filled = 0;
    for (let nth = 0; nth < count; nth++) {
      if (isTaken[nth]) continue;
      const east = position[3 * nth]! - x;
      const north = position[3 * nth + 1]! - y;
      const up = position[3 * nth + 2]! + 1 - z;
      const squared = east * east + north * north + up * up;
      const seed = chance(body[nth]!);
      // Each comes into focus at a distance of their own, so that no line shows.
      const reach = metres * (pose[nth]! & Pose.surfing ? SURFERS_REACH : 1.15 - 0.3 * seed);
      if (squared < reach * reach) {
        const ahead = east * aheadX + north * aheadY + up * aheadZ;
        const isInFocus =
          squared < ALL_ROUND_METRES * ALL_ROUND_METRES || (ahead > 0 && 4 * ahead * ahead > squared);
        if (isInFocus && people.place(this.#sight(nth))) continue;
      }
      specks[filled] = position[3 * nth]!;
      specks[filled + 1] = position[3 * nth + 1]!;
      specks[filled + 2] = position[3 * nth + 2]!;
      specks[filled + 3] = facing[nth] === facing[nth] ? facing[nth]! : FACES_THE_STAGE;
      specks[filled + 4] = seed;
      specks[filled + 5] = pose[nth]! + 256 * (GROWN - size[nth]!);
      filled += SPECK;
    }
    this.speckCount = filled / SPECK;
  }

  #sight(nth: number): Sighting {
    const { body, position, facing, pose, size } = this.#crowd;
    const seen = this.#seen;
    seen.body = body[nth]!;
    seen.pose = pose[nth]!;
    seen.size = size[nth]! / GROWN;
    seen.x = position[3 * nth]!;
    seen.y = position[3 * nth + 1]!;
    seen.z = position[3 * nth + 2]!;
    seen.floor = seen.pose & Pose.surfing ? seen.z - CARRIED_AT : seen.z;
    seen.facing =
      facing[nth] === facing[nth] ? facing[nth]! : bearing(this.#stage.x - seen.x, this.#stage.y - seen.y);
    return seen;
  }
}

/** `Math.atan2` to within 4 degrees, in a fifth of its time. */
function bearing(east: number, north: number): number {
  const fromEast = (Math.PI / 2) * (1 - east / (Math.abs(east) + Math.abs(north) + 1e-9));
  return north < 0 ? -fromEast : fromEast;
}

/**
 * A showing has heights rounded down to half a metre. This gives a copy in which everyone stands on their floor, and in
 * which whoever was caught on their way up to the heads, or down from them, is surfing.
 */
export function standOn(ground: Ground, showing: Showing): Showing {
  const [at, way] = [showing.at.slice(), showing.way.slice()];
  const [pose, earlierPose] = [showing.pose.slice(), showing.earlierPose.slice()];
  const isLifted = (x: number, y: number, rounded: number) =>
    AROUND.every(([east, north]) => (ground.floorUnder(x + east, y + north, rounded) ?? 0) + 1 <= rounded);
  const settle = (x: number, y: number, rounded: number, poses: Uint8Array, nth: number) => {
    if (poses[nth]! & Pose.airborne && rounded >= 1 && isLifted(x, y, rounded)) poses[nth]! |= Pose.surfing;
    if (poses[nth]! & Pose.surfing) return rounded + 0.25;
    // The rounded place may be over the edge of the floor that it stands on.
    const floor = ground.floorUnder(x, y, rounded) ?? rounded;
    return floor > rounded - 0.75 && floor < rounded + 1 ? floor : rounded;
  };
  for (let nth = 0, x = 0, y = 1, z = 2; nth < showing.body.length; nth++, x += 3, y += 3, z += 3) {
    const before = settle(at[x]! - way[x]!, at[y]! - way[y]!, at[z]! - way[z]!, earlierPose, nth);
    at[z] = settle(at[x]!, at[y]!, at[z]!, pose, nth);
    way[z] = at[z]! - before;
  }
  return { ...showing, at, way, pose, earlierPose };
}
