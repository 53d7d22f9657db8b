import { type Clip, CLIP_TICKS, clipName, REEL_TICKS, type Venue } from "quayside-client";
import type { World } from "../play/world.js";
import type { Playhead } from "./playhead.js";
import type { Delivery, Order } from "./worker.js";

const FETCHED_AHEAD_TICKS = 5 * CLIP_TICKS;
const TRY_AGAIN_AFTER_MS = 1_000;

/** Fetches the clips around the playhead, and tells the world what is in them, each thing when its time has come. */
export class Projector {
  /** The last tick of the clips that have come since the last jump. */
  loaded = 0;
  failure: string | undefined;
  /** When the tick that is on really started, since 1970. */
  timeMs = NaN;
  readonly #worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  #run = { number: 0, jumps: 0, ordered: 0, againAt: Infinity };
  /** By tick. */
  #due: { tick: number; tell(): void }[] = [];
  #cues = new Set<number>();
  #venue: string | undefined;
  #tickZeroMs = NaN;

  constructor(
    private readonly folder: string,
    private readonly playhead: Playhead,
    private readonly world: World,
  ) {
    this.#worker.onmessage = ({ data }: MessageEvent<Delivery>) => {
      if (data.run !== this.#run.number) return;
      if ("clip" in data) return this.#take(data.clip, data.venue);
      [this.failure, this.#run.againAt] = [data.failure, performance.now() + TRY_AGAIN_AFTER_MS];
    };
  }

  keepUp(now: number): void {
    const { playhead, folder } = this;
    const isLeftBehind = playhead.tick > this.loaded + 3 * REEL_TICKS;
    if (playhead.jumps !== this.#run.jumps || now > this.#run.againAt || isLeftBehind)
      this.#rewind(playhead.show?.after ?? 0);
    if (!playhead.show) return;
    playhead.advance(now, this.loaded);
    const run = this.#run;
    while (run.ordered < Math.min(playhead.show.through, playhead.tick + FETCHED_AHEAD_TICKS))
      this.#worker.postMessage({
        folder,
        run: run.number,
        name: clipName((run.ordered += CLIP_TICKS), playhead.index),
      } satisfies Order);
    while (this.#due[0] && this.#due[0].tick <= playhead.tick) this.#due.shift()!.tell();
    this.timeMs = this.#tickZeroMs + (playhead.tick * 1000) / CLIP_TICKS;
  }

  /** To the start of the reel that has every body's last showing before the playhead. */
  #rewind(showsStart: number): void {
    const { tick, jumps } = this.playhead;
    this.loaded = Math.max(showsStart, Math.floor((tick - CLIP_TICKS) / REEL_TICKS) * REEL_TICKS);
    if (jumps !== this.#run.jumps) {
      this.world.forget();
      this.#cues.clear();
      this.failure = undefined;
    }
    this.#run = { number: this.#run.number + 1, jumps, ordered: this.loaded, againAt: Infinity };
    this.#due = [];
  }

  #take(clip: Clip, venue: Venue | undefined): void {
    const { world, playhead } = this;
    const at = (tick: number, tell: () => void) => this.#due.push({ tick, tell });
    this.loaded = clip.last;
    if (clip.last >= this.#run.ordered) this.failure = undefined;
    for (const cue of clip.cues.filter((it) => !this.#cues.has(it.number)))
      world.show.add(cue, playhead.tick);
    this.#cues = new Set(clip.cues.map((it) => it.number));
    for (const { body, name, look } of clip.performers)
      world.hear(
        { kind: "person", body, person: { player: 0n, role: "performer", name, look } },
        playhead.tick,
      );
    at(clip.last - CLIP_TICKS, () => {
      this.#tickZeroMs = clip.timeMs - (clip.last * 1000) / CLIP_TICKS;
      if (venue && clip.venue !== this.#venue) world.hear({ kind: "venue", venue }, playhead.tick);
      this.#venue = clip.venue;
    });
    clip.showings.forEach((showing) => at(showing.tick - 2 * CLIP_TICKS, () => world.farCrowd.add(showing)));
    clip.stage.forEach(({ tick, views }) =>
      at(tick, () => world.hear({ kind: "frame", sections: [{ section: "Others", tick, views }] }, tick)),
    );
    this.#due.sort((one, other) => one.tick - other.tick);
  }
}
