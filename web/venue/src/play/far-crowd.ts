import { GROWN, Layer, type LiveView, type Showing } from "quayside-client";
import { chance } from "../maths.js";
import { type People, type Place, Pose, Sighting } from "./people.js";

const SLICES = 30;
/** About how far over the floor a surfer lies. */
const CARRIED_AT = 1.6;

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
 * The view's far layer: everyone else, about two seconds ago. Those in focus become {@link People}. The rest are *specks*:
 * a few numbers that are passed straight to a shader, with nothing kept from one picture to the next.
 */
export class FarCrowd {
  specks = new Float32Array(0);
  speckCount = 0;
  readonly #seen = new Sighting();
  readonly #sizes = new Map<number, number>();

  constructor(private readonly view: LiveView) {}

  /** How many the venue holds, judging by the slices that have come. */
  get total(): number {
    const sum = [...this.#sizes.values()].reduce((sum, size) => sum + size, 0);
    return Math.round((sum * SLICES) / Math.max(1, this.#sizes.size));
  }

  add(showing: Showing): void {
    this.view.hear({ kind: "crowd", showing }, showing.tick);
    this.#sizes.set(showing.tick % SLICES, showing.body.length);
  }

  /** Those whose facing is not known face the stage. */
  show(people: People, { x, y, z, yaw, tilt, metres }: Focus, stage: Place): void {
    const { count, body, position, facing, pose, size, layer } = this.view;
    if (this.specks.length < SPECK * count) this.specks = new Float32Array(SPECK * body.length);
    const [{ specks }, { far }] = [this, Layer];
    const [aheadX, aheadY, aheadZ] = [
      Math.cos(yaw) * Math.cos(tilt),
      Math.sin(yaw) * Math.cos(tilt),
      Math.sin(tilt),
    ];
    let filled = 0;
    for (let nth = 0; nth < count; nth++) {
      if (layer[nth] !== far) continue;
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
        if (isInFocus && people.place(this.#sight(nth, stage))) continue;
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

  #sight(nth: number, stage: Place): Sighting {
    const seen = this.#seen.read(this.view, nth);
    seen.floor = seen.pose & Pose.surfing ? seen.z - CARRIED_AT : seen.z;
    if (seen.facing !== seen.facing) seen.facing = bearing(stage.x - seen.x, stage.y - seen.y);
    return seen;
  }
}

/** `Math.atan2` to within 4 degrees, in a fifth of its time. */
function bearing(east: number, north: number): number {
  const fromEast = (Math.PI / 2) * (1 - east / (Math.abs(east) + Math.abs(north) + 1e-9));
  return north < 0 ? -fromEast : fromEast;
}
