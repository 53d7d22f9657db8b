import { type BroadcastIndex, CLIP_TICKS, clipName, TICKS_PER_SECOND } from "quayside-client";
import { clamp } from "../maths.js";

type Show = BroadcastIndex["shows"][number];

/**
 * How many ticks a live viewer is behind the index's end when that has just grown. One clip is for the crowd's next
 * showings, one is played until the next comes, and the rest is slack.
 */
const LIVE = { least: 78, most: 111 };
/** A show whose last clip is older than this is opened at its start. */
const OVER_AFTER_MS = 30_000;
const TICKS_PER_MS = TICKS_PER_SECOND / 1000;

/** Which tick of which show is on. Every `now` is a reading of `performance.now()`. */
export class Playhead {
  index: BroadcastIndex = { format: 0, shows: [] };
  show: Show | undefined;
  tick = 0;
  isLive = false;
  isPaused = false;
  /** Whether time passed in the last {@link Playhead.advance}. */
  isRunning = false;
  /** Counts the times that it has jumped. */
  jumps = 0;
  #at = 0;
  #hasChosen = false;

  get shows(): Show[] {
    return this.index.shows;
  }

  /** The ticks that can be drawn: each needs a showing of every body on both sides. */
  get range(): [first: number, last: number] {
    const { after = 0, through = 0 } = this.show ?? {};
    return [after + CLIP_TICKS, Math.max(after + CLIP_TICKS, through - CLIP_TICKS)];
  }

  get isAtEnd(): boolean {
    return this.tick >= this.range[1];
  }

  /** What `performance.now()` reads when a tick is played. */
  timeOf(tick: number): number {
    return this.#at + (tick - this.tick) / TICKS_PER_MS;
  }

  /** `dateMs` is the server's time. A cache may give an older index than the last, which is passed over. */
  hear(index: BroadcastIndex, dateMs: number): void {
    if (this.show && !areOfOneBroadcast(this.index, index)) this.#startAfresh();
    const { shows } = index;
    const [latest, known] = [shows.at(-1), this.shows.at(-1)];
    if (!latest || latest.through <= (known?.through ?? 0)) return;
    this.index = index;
    this.show = shows.findLast((it) => it.after <= this.tick) ?? shows[0];
    if (!this.#hasChosen) this.isLive = known !== undefined || dateMs - latest.time_ms < OVER_AFTER_MS;
    if (this.isLive && (!known || this.show !== latest || latest.through - this.tick > LIVE.most))
      this.#jump(latest.through - LIVE.least, latest);
    else if (!known) this.#jump(latest.after, latest);
    // Its clips have been pruned.
    else if (this.tick < this.range[0]) this.#jump(this.tick, this.show);
  }

  seek(tick: number): void {
    [this.isLive, this.#hasChosen] = [false, true];
    this.#jump(tick, this.shows.findLast((it) => it.after <= tick) ?? this.shows[0]);
  }

  goLive(): void {
    [this.isLive, this.isPaused, this.#hasChosen] = [true, false, true];
    const latest = this.shows.at(-1);
    if (latest) this.#jump(latest.through - LIVE.least, latest);
  }

  togglePause(): void {
    [this.isLive, this.isPaused, this.#hasChosen] = [false, !this.isPaused, true];
  }

  /** `loaded` is the last tick of the clips that have come. A live show does not wait for them, as it would fall behind. */
  advance(now: number, loaded: number): void {
    const [passed, through] = [Math.max(0, now - this.#at) * TICKS_PER_MS, this.show?.through ?? 0];
    const end = Math.min(this.range[1], this.isLive ? Infinity : loaded - CLIP_TICKS);
    // After a stall it gathers its slack again, or it would stutter in every second.
    const mayStart = this.isLive
      ? through - this.tick >= LIVE.least
      : loaded >= Math.min(through, this.tick + LIVE.least);
    const wasRunning = this.isRunning;
    this.isRunning = !this.isPaused && this.tick < end && (wasRunning || mayStart);
    if (this.isRunning && wasRunning) this.tick = Math.min(end, this.tick + passed);
    this.#at = Math.max(now, this.#at);
  }

  #startAfresh(): void {
    [this.index, this.isPaused] = [{ ...this.index, shows: [] }, false];
    this.#hasChosen &&= this.isLive;
    this.#jump(0, undefined);
  }

  #jump(tick: number, show: Show | undefined): void {
    this.show = show;
    [this.tick, this.isRunning] = [clamp(tick, ...this.range), false];
    this.jumps++;
  }
}

/** They are if the one that ends later lists the other's last clip too, under the same name. */
function areOfOneBroadcast(one: BroadcastIndex, other: BroadcastIndex): boolean {
  const last = Math.min(...[one, other].map((it) => it.shows.at(-1)?.through ?? 0));
  const lists = ({ shows }: BroadcastIndex) => shows.some((it) => it.after < last && last <= it.through);
  if (one.world !== other.world) return false;
  return last === 0 || (lists(one) && lists(other) && clipName(last, one) === clipName(last, other));
}
