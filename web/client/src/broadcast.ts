// The files of a broadcast, as docs/broadcast.md gives them.
import { call, CoreObject } from "./core.js";
import type { View } from "./frame.js";
import type { Cue } from "./show.js";
import type { Showing } from "./whole-crowd.js";

export const CLIP_TICKS = 30;
/** A decoder starts after a multiple of this, or at the start of a show. */
export const REEL_TICKS = 10 * CLIP_TICKS;

/** What `index.json` tells a viewer. Each show has a clip for every second after `after`, up to `through`. */
export interface BroadcastIndex {
  format: number;
  world?: string;
  shows: { after: number; through: number; time_ms: number }[];
  /** Each has the clips after its `after`, up to the next one's. Format 1 has none. */
  folders?: { after: number; name: string }[];
}

/** One second of a show. Bodies have other numbers here than in the venue. */
export interface Clip {
  last: number;
  /** When that tick started, since 1970. */
  timeMs: number;
  /** The name of the file that `readVenue` reads. */
  venue: string;
  showings: Showing[];
  performers: { body: number; name: string; look: string }[];
  /** The performers, ten times a second. */
  stage: { tick: number; views: View[] }[];
  /** Those that hold in this second, or start within ten more. */
  cues: Cue[];
}

/** The file of the clip that ends with the tick `last`. Only a broadcast of format 1 needs no `index`. */
export function clipName(last: number, index?: BroadcastIndex): string {
  const folder = index?.folders?.findLast((it) => it.after < last);
  return `clips/${folder ? `${folder.name}/` : ""}${String(last).padStart(12, "0")}.bin`;
}

/** Decodes consecutive clips. */
export class ClipDecoder {
  readonly #core = new CoreObject<{ clips_decode(file: Uint8Array): Clip }>(call("clips_new"));

  /** Throws `Malformed` if the file is damaged, or does not follow the last one. */
  decode(file: Uint8Array): Clip {
    return this.#core.call("clips_decode", file);
  }
}
