import { leaversOf, type Showing } from "./showing.js";
import { SLICES } from "./slice.js";

/** Enough for the longest delay, and for one from before the tick that is drawn. */
const KEPT_SHOWINGS = 5;
/** While the whole stream stands still, as when a gate has failed, the crowd stays for this long. */
const STALE_TICKS = 8 * SLICES;
/** A slice has been given up once another has had this many showings since its last. */
const PASSED_OVER = 2;
/** It is then drawn for only so long after that showing. Walkers who are guessed at for longer are over a metre out. */
const GUESSED_TICKS = 20;
const SURFING = 1;
const AIRBORNE = 2;
const JUMP_TICKS = 13;
const JUMP_METRES = 0.23;

/** How far in the past to draw the whole crowd, so that a piece which was lost once is still in time. */
export function crowdDelayMs(roundTripMs: number): number {
  return Math.min(1600 + 1.5 * roundTripMs, 2450 + Math.max(0, roundTripMs / 2 - 360));
}

/**
 * Every body in the venue, ready to draw. Each is shown once a second, so they are drawn in the past, on their way from
 * one showing to the next. {@link WholeCrowd.draw} fills the arrays, whose first `count` entries then hold. It allocates
 * only when the crowd has outgrown them.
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
  /** By slice, oldest first. */
  readonly #showings = Array.from({ length: SLICES }, (): Showing[] => []);
  /** Those who were in the showing before each. They go on until they were last seen, or if that is not known until its period is over. */
  readonly #leavers = new WeakMap<Showing, Showing>();
  /** Where each slice starts in the arrays, then where its leavers do, and at last where they all end. */
  readonly #starts = new Uint32Array(2 * SLICES + 1);
  /** A slice whose last showing is before this tick has been given up. */
  #passed = -1;

  /** Takes what a client's `crowd` update holds. */
  add(showing: Showing): void {
    const earlier = this.#showings[showing.tick % SLICES]!.filter(
      (it) => it.tick < showing.tick && it.tick + STALE_TICKS > showing.tick,
    );
    const leavers = earlier.length > 0 && leaversOf(earlier.at(-1)!, showing);
    if (leavers) this.#leavers.set(showing, leavers);
    this.#showings[showing.tick % SLICES] = [...earlier, showing].slice(-KEPT_SHOWINGS);
    this.#passed = Math.max(...this.#showings.map((it) => it.at(-PASSED_OVER)?.tick ?? -1));
  }

  /**
   * Puts everyone where they were at a tick, which need not be whole. Give it the client's `crowdTick()`.
   * The stream says who keeps jumping, but not when. If there is music, give the ticks since its beat, and they jump on that.
   */
  draw(tick: number, sinceBeat = tick % (JUMP_TICKS + 1)): void {
    let count = 0;
    for (let slice = 0; slice < SLICES; slice++) {
      const showing = this.#showingFor(slice, tick);
      if (showing) count += showing.body.length + (this.#leaversAt(showing, tick)?.body.length ?? 0);
    }
    if (count > this.body.length) this.#grow(Math.ceil(count * 1.25));
    this.count = this.slices = 0;
    for (let slice = 0; slice < SLICES; slice++) {
      const showing = this.#showingFor(slice, tick);
      if (showing) this.#place(showing, tick, sinceBeat, false);
      if (showing) this.slices++;
      this.#starts[2 * slice + 1] = this.count;
      const leavers = showing && this.#leaversAt(showing, tick);
      if (leavers) this.#place(leavers, tick, sinceBeat, true);
      this.#starts[2 * slice + 2] = this.count;
    }
  }

  /** Where a body is in the arrays, or -1 if it was not drawn. */
  indexOf(body: number): number {
    const index = this.#search(2 * (body % SLICES), body);
    return index >= 0 ? index : this.#search(2 * (body % SLICES) + 1, body);
  }

  #leaversAt(showing: Showing, tick: number): Showing | undefined {
    const leavers = this.#leavers.get(showing);
    return leavers && tick >= leavers.tick && tick < leavers.tick + SLICES ? leavers : undefined;
  }

  #search(run: number, body: number): number {
    let low = this.#starts[run]!;
    for (let high = this.#starts[run + 1]!; low < high;) {
      const middle = (low + high) >> 1;
      if (this.body[middle] === body) return middle;
      if (this.body[middle]! < body) low = middle + 1;
      else high = middle;
    }
    return -1;
  }

  #showingFor(slice: number, tick: number): Showing | undefined {
    const showings = this.#showings[slice]!;
    // Nothing says how they came to where the first showing has them.
    if (showings.length === 0 || tick < showings[0]!.tick) return undefined;
    for (let nth = 0; nth < showings.length; nth++) if (showings[nth]!.tick >= tick) return showings[nth];
    const last = showings.at(-1)!;
    return tick < last.tick + (last.tick < this.#passed ? GUESSED_TICKS : STALE_TICKS) ? last : undefined;
  }

  #grow(room: number): void {
    [this.body, this.pose, this.size] = [new Uint32Array(room), new Uint8Array(room), new Uint8Array(room)];
    [this.position, this.velocity, this.facing] = [
      new Float32Array(3 * room),
      new Float32Array(2 * room),
      new Float32Array(room),
    ];
  }

  #place(showing: Showing, tick: number, beat: number, areLeavers: boolean): void {
    const { at, way, bend, walks, facing, turn, pose, earlierPose, onset, stay } = showing;
    const { position, velocity } = this;
    const ticks = tick - showing.tick;
    // One whose next showing is late walks on for a second.
    const walked = Math.max(-3, Math.min(1, ticks / SLICES));
    const swayed = Math.max(-1, Math.min(0, walked));
    const bent = swayed * (1 + swayed);
    const size = ticks < 0 ? showing.leastSize : showing.size;
    for (let nth = 0; nth < walks.length; nth++) {
      if (stay?.[nth] && (areLeavers ? ticks >= stay[nth]! : ticks < -stay[nth]!)) continue;
      const to = this.count++;
      const periods = walks[nth] ? walked : swayed;
      // Its jump or emote began in the third of the period that its onset names.
      const sinceOnset = ticks + SLICES - 10 * onset[nth]!;
      const jump = (pose[nth]! & earlierPose[nth]! & AIRBORNE ? beat : sinceOnset) / JUMP_TICKS;
      const jumps = jump >= 0 && jump < 1 ? pose[nth]! & AIRBORNE : 0;
      // A surfer lies for the upper three quarters of the way up or down.
      const lies = ((swayed > -0.75 ? pose[nth]! : 0) | (swayed < -0.25 ? earlierPose[nth]! : 0)) & SURFING;
      const drawn =
        ((sinceOnset >= 0 ? pose[nth]! : earlierPose[nth]!) & ~(AIRBORNE | SURFING)) | jumps | lies;
      const hop = (drawn & 3) === AIRBORNE ? 4 * JUMP_METRES * jump * (1 - jump) : 0;
      position[3 * to] = at[3 * nth]! + way[3 * nth]! * periods + (bend?.[2 * nth] ?? 0) * bent;
      position[3 * to + 1] =
        at[3 * nth + 1]! + way[3 * nth + 1]! * periods + (bend?.[2 * nth + 1] ?? 0) * bent;
      position[3 * to + 2] = at[3 * nth + 2]! + way[3 * nth + 2]! * swayed + hop;
      velocity[2 * to] = way[3 * nth]! * walks[nth]!;
      velocity[2 * to + 1] = way[3 * nth + 1]! * walks[nth]!;
      this.facing[to] = facing[nth]! + turn[nth]! * swayed;
      this.pose[to] = drawn;
      this.body[to] = showing.body[nth]!;
      this.size[to] = size[nth]!;
    }
  }
}
