import { type Ground, type Showing, WholeCrowd } from "quayside-client";
import { closing } from "../maths.js";
import { type People, Pose, Sighting } from "./people.js";
import type { Place } from "./prediction.js";

const SLICES = 30;
/** About how far over the floor a surfer lies. */
const CARRIED_AT = 1.6;

/** Every body in the venue, as it was about two seconds ago. */
export class FarCrowd {
  readonly #crowd = new WholeCrowd();
  readonly #seen = new Sighting();
  readonly #sizes = new Map<number, number>();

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
  show(people: People, tick: number, sinceBeat: number | undefined, stage: Place, seconds: number): void {
    this.#crowd.draw(tick, sinceBeat);
    const { count, body, position, facing, pose } = this.#crowd;
    const seen = this.#seen;
    seen.pull = Math.min(0.999, closing(seconds, 0.15));
    for (let nth = 0; nth < count; nth++) {
      seen.body = body[nth]!;
      seen.pose = pose[nth]!;
      seen.x = position[3 * nth]!;
      seen.y = position[3 * nth + 1]!;
      seen.z = position[3 * nth + 2]!;
      seen.floor = seen.pose & Pose.surfing ? seen.z - CARRIED_AT : seen.z;
      seen.facing = facing[nth] === facing[nth] ? facing[nth]! : bearing(stage.x - seen.x, stage.y - seen.y);
      people.place(seen);
    }
  }
}

/** `Math.atan2` to within 4 degrees, in a fifth of its time. */
function bearing(east: number, north: number): number {
  const fromEast = (Math.PI / 2) * (1 - east / (Math.abs(east) + Math.abs(north) + 1e-9));
  return north < 0 ? -fromEast : fromEast;
}

/** A showing has heights rounded down to half a metre. This gives a copy in which everyone stands on their floor. */
export function standOn(ground: Ground, showing: Showing): Showing {
  const [at, way] = [showing.at.slice(), showing.way.slice()];
  const height = (x: number, y: number, rounded: number, pose: number) => {
    if (pose & Pose.surfing) return rounded + 0.25;
    // The rounded place may be over the edge of the floor that it stands on.
    const floor = ground.floorAt(x, y) ?? rounded;
    return floor > rounded - 0.75 && floor < rounded + 1 ? floor : rounded;
  };
  for (let nth = 0, x = 0, y = 1, z = 2; nth < showing.body.length; nth++, x += 3, y += 3, z += 3) {
    const before = height(at[x]! - way[x]!, at[y]! - way[y]!, at[z]! - way[z]!, showing.earlierPose[nth]!);
    at[z] = height(at[x]!, at[y]!, at[z]!, showing.pose[nth]!);
    way[z] = at[z]! - before;
  }
  return { ...showing, at, way };
}
