// The files of a broadcast, as docs/broadcast.md gives them.
import { crcByte } from "./crowd/entropy.js";
import { refine, type Showing, showingOf } from "./crowd/showing.js";
import { decodeSlice, type Slice, SLICES } from "./crowd/slice.js";
import { Malformed, Reader } from "./wire/bytes.js";
import { type Cue, readCue } from "./wire/show.js";
import type { View } from "./wire/view.js";

export const CLIP_TICKS = SLICES;
/** A decoder starts after a multiple of this, or at the start of a show. */
export const REEL_TICKS = 10 * CLIP_TICKS;

const MARK = "QSB1";
const Kind = { showing: 1, performer: 2, stage: 3, cue: 4 };

/** What `index.json` tells a viewer. Each show has a clip for every second after `after`, up to `through`. */
export interface BroadcastIndex {
  format: number;
  shows: { after: number; through: number; time_ms: number }[];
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

export const clipName = (last: number): string => `clips/${String(last).padStart(12, "0")}.bin`;

/** Decodes consecutive clips. */
export class ClipDecoder {
  readonly #held = new Map<number, { slice: Slice; showing: Showing }>();

  /** Throws {@link Malformed} if the file is damaged, or does not follow the last one. */
  decode(file: Uint8Array): Clip {
    const [content, checksum] = [file.subarray(0, -4), new Reader(file.subarray(-4)).signed(4)];
    const from = new Reader(content);
    if (~content.reduce(crcByte, -1) !== checksum || from.text(4) !== MARK)
      throw new Malformed("it is no sound clip");
    const [last, timeMs] = [from.unsigned(8), from.unsigned(8) / 1000];
    const venue = `venues/${from.big().toString(16).padStart(16, "0")}.bin`;
    const clip: Clip = { last, timeMs, venue, showings: [], performers: [], stage: [], cues: [] };
    while (from.left > 0) {
      const [kind, section] = [from.unsigned(1), new Reader(from.take(from.unsigned(4)))];
      const text = () => section.text(section.unsigned(2));
      if (kind === Kind.showing) clip.showings.push(this.#showing(section));
      if (kind === Kind.performer)
        clip.performers.push({ body: section.unsigned(4), name: text(), look: text() });
      if (kind === Kind.stage)
        clip.stage.push({ tick: section.unsigned(8), views: section.untilEnd(() => readView(section)) });
      if (kind === Kind.cue) clip.cues.push(readCue(section));
    }
    return clip;
  }

  #showing(from: Reader): Showing {
    const tick = from.unsigned(8);
    const held = this.#held.get(tick % SLICES);
    const slice = decodeSlice(tick, from.take(from.unsigned(4)), held?.slice);
    if (typeof slice === "string") throw new Malformed(`the showing of tick ${tick} does not decode`);
    const [showing, fine] = [showingOf(slice, held?.showing), from.take(from.left)];
    if (fine.length === slice.members.length)
      refine(
        showing,
        slice,
        new Uint32Array(fine.length).map((_, nth) => nth),
        fine,
      );
    this.#held.set(tick % SLICES, { slice, showing });
    return showing;
  }
}

function readView(from: Reader): View {
  const [place, body, pose, marks] = [from.big(), from.unsigned(4), from.unsigned(1), from.take(3)[1]!];
  const bits = (first: number, count: number) => Number(BigInt.asUintN(count, place >> BigInt(first)));
  const view = { body, x: bits(0, 22), y: bits(22, 22), z: bits(44, 12), facing: bits(56, 8), pose };
  return marks & 0x80 ? { ...view, size: (marks >> 4) & 7 } : view;
}
