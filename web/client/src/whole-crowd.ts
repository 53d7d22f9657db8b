import { call, CoreObject } from "./core.js";
import { MS } from "./units.js";

/**
 * One showing of a thirtieth of the crowd, by number, in metres and radians. It is plain data, so a worker can post it
 * to a {@link WholeCrowd} on another thread.
 */
export interface Showing {
  tick: number;
  body: Uint32Array;
  /** East, north and up for each body, and how far it has come in the last second. */
  at: Float32Array;
  way: Float32Array;
  /** East and north. Halfway, each was a quarter of this short of a straight line. */
  bend?: Float32Array;
  /** NaN for one who has been neither near nor seen to walk. Then how far it has turned. */
  facing: Float32Array;
  turn: Float32Array;
  pose: Uint8Array;
  earlierPose: Uint8Array;
  onset: Uint8Array;
  walks: Uint8Array;
  /** In eighths of its full radius. Then the lesser of that and what it was in the showing before. */
  size: Uint8Array;
  leastSize: Uint8Array;
  /** For how many ticks before this showing each newcomer may have been there, or after it each leaver. 0 if that is not known. */
  stay?: Uint8Array;
  /** What is known of those who have left since a period before. */
  leavers?: { body: number; thirds: number; way: number[] }[];
}

const COLUMNS = ["body", "position", "velocity", "facing", "pose", "size"] as const;
type Columns = Pick<WholeCrowd, "slices" | (typeof COLUMNS)[number]>;

interface CrowdCalls {
  crowd_add(showing: Showing): void;
  /** The arrays lie over the core's memory, and hold until its next call. */
  crowd_draw(tick: number, sinceBeat: number | undefined): Columns;
  crowd_index_of(body: number): number | undefined;
}

/** How far in the past to draw the whole crowd, so that a piece which was lost once is still in time. */
export function crowdDelayMs(roundTripMs: number): number {
  return call("crowd_delay", roundTripMs * MS) / MS;
}

/**
 * Every body in the venue, ready to draw. Each is shown once a second, so they are drawn in the past, on their way from
 * one showing to the next. {@link WholeCrowd.draw} fills the arrays, whose first `count` entries then hold. It replaces
 * them only when the crowd has outgrown them.
 */
export class WholeCrowd {
  count = 0;
  /** How many of the 30 slices were drawn. With fewer than all, the crowd is an even sample of the real one. */
  slices = 0;
  body = new Uint32Array(0);
  /** East, north and up, in metres. The height of a floor is rounded down to half a metre. */
  position = new Float32Array(0);
  /** East and north, in metres a second. Zero for one who only sways. */
  velocity = new Float32Array(0);
  /** In radians. NaN for one who has been neither near nor seen to walk. */
  facing = new Float32Array(0);
  /** As a view's. */
  pose = new Uint8Array(0);
  /** As a view's: in eighths of its full radius. Between two showings it is the lesser of their sizes. */
  size = new Uint8Array(0);
  #core = new CoreObject<CrowdCalls>(call("crowd_new"));

  /** Takes what a client's `crowd` update holds. */
  add(showing: Showing): void {
    this.#core.call("crowd_add", showing);
  }

  /** Leaves nobody to draw. */
  forget(): void {
    [this.count, this.slices, this.#core] = [0, 0, new CoreObject<CrowdCalls>(call("crowd_new"))];
  }

  /**
   * Puts everyone where they were at a tick, which need not be whole. Give it the client's `crowdTick()`.
   * The stream says who keeps jumping, but not when. If there is music, give the ticks since its beat, and they jump on that.
   */
  draw(tick: number, sinceBeat?: number): void {
    const drawn = this.#core.call("crowd_draw", tick, sinceBeat);
    [this.count, this.slices] = [drawn.body.length, drawn.slices];
    if (this.count > this.body.length) this.#grow(Math.ceil(this.count * 1.25));
    // Copies, since an array that lies over the core's memory is emptied whenever that grows.
    for (const column of COLUMNS) this[column].set(drawn[column]);
  }

  /** Where a body is in the arrays, or -1 if it was not drawn. */
  indexOf(body: number): number {
    return this.#core.call("crowd_index_of", body) ?? -1;
  }

  #grow(room: number): void {
    [this.body, this.pose, this.size] = [new Uint32Array(room), new Uint8Array(room), new Uint8Array(room)];
    [this.position, this.velocity, this.facing] = [
      new Float32Array(3 * room),
      new Float32Array(2 * room),
      new Float32Array(room),
    ];
  }
}
