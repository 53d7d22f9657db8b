import type { Cue, CueDown, CueDraft, CueRefusal } from "../wire/show.js";
import { fitsACue } from "../wire/show.js";
import type { Up } from "../wire/up.js";
import { MS, NEVER } from "./units.js";

/** The reply to cues waits this long to share a packet. A gate repeats them after 200 ms. */
const REPLY_WITHIN = 40 * MS;
/** A gate tells the verdict only when it is asked, so a performer does not wait a round trip to ask again. */
const GIVE_AGAIN_AFTER = 150 * MS;
/** Cues are given one at a time, so that they reach the log in order. */
const MOST_UNJUDGED = 16;
/** The numbers jump by more than this when a world is restored or upgraded, which moves its cues to later ticks. */
const NUMBERS_JUMP = 10_000;
/** More than a gate has at once. */
const MOST_LATELY = 256;
/** More than the cues that a gate has at once could leave. */
const MOST_GAPS = 1_024;
/** No set list has so many cues. */
const MOST_PLACED = 8_192;

export type CueEvent =
  /** Each comes once, in order of number, and nearly always ahead of its tick. A latecomer gets those that hold. */
  | { kind: "cue"; cue: Cue }
  /** The world has been restored or upgraded, and the cue of this number has a later tick than it had. */
  | { kind: "cueMoved"; cue: Cue }
  | { kind: "cueJudged"; key: number; number: number; refusal?: CueRefusal };

/** Takes each cue once, and gives a performer's own. */
export class Cues {
  /** The player has had all that matter, up to this one. */
  #heard = 0;
  /** The same, but it stays when `#heard` starts again. */
  #told = 0;
  /** The highest number that any gate has named. */
  #highest = 0;
  /** The last to be told. A latecomer may meet a jump between two pages, and is then sent the first again as it was. */
  #lately: { number: number; tick: number }[] = [];
  /** The numbers that were passed over, as their cues had ended before the player came. A gate may not know that later. */
  #gaps: { after: number; through: number }[] = [];
  /** The last of a set list's cues, by their places, each with the number that it was first told under. */
  #placed = new Map<number, number>();
  #replyDue = NEVER;
  /** What a partner was last told of `#heard`. */
  #toldPartner = 0;
  #unjudged: (CueDraft & { key: number })[] = [];
  #lastKey = 0;
  #giveDue = 0;

  get areAllJudged(): boolean {
    return this.#unjudged.length === 0;
  }

  get due(): number {
    return Math.min(this.#replyDue, this.#unjudged.length > 0 ? this.#giveDue : NEVER);
  }

  /** Returns the cue's key, which counts them. */
  give(draft: CueDraft): number | CueRefusal {
    if (!fitsACue(draft)) return "WrongSize";
    if (this.#unjudged.length === MOST_UNJUDGED) return "TooOften";
    this.#lastKey += 1;
    this.#unjudged.push({ ...draft, key: this.#lastKey });
    return this.#lastKey;
  }

  hear(now: number, message: CueDown): CueEvent[] {
    if (message.kind === "CueVerdict") {
      if (this.#unjudged[0]?.key !== message.key) return [];
      this.#unjudged.shift();
      this.#giveDue = now;
      return [{ ...message, kind: "cueJudged" }];
    }
    if (message.through - this.#highest > NUMBERS_JUMP) this.#heard = 0;
    this.#highest = Math.max(this.#highest, message.through);
    this.#replyDue = Math.min(this.#replyDue, now + REPLY_WITHIN);
    if (message.after > this.#heard) return [];
    const events = message.cues.flatMap((cue, nth) =>
      cue.number > this.#heard ? this.#take(cue, message.places?.[nth] ?? 0) : [],
    );
    this.#lately = this.#lately.slice(-MOST_LATELY);
    this.#heard = Math.max(this.#heard, message.through);
    this.#passOver(message.through);
    return events;
  }

  #passOver(through: number): void {
    if (through <= this.#told) return;
    this.#gaps = [...this.#gaps.slice(1 - MOST_GAPS), { after: this.#told, through }];
    this.#told = through;
  }

  #take(cue: Cue, place: number): CueEvent[] {
    if (this.#gaps.some((gap) => gap.after < cue.number && cue.number <= gap.through)) return [];
    const first = this.#placed.get(place);
    const isNew = first === undefined && cue.number > this.#told;
    this.#passOver(cue.number - 1);
    this.#told = Math.max(this.#told, cue.number);
    if (isNew && place !== 0) this.#placed.set(place, cue.number);
    if (this.#placed.size > MOST_PLACED) this.#placed.delete(this.#placed.keys().next().value!);
    const [number, tick] = [first ?? cue.number, cue.tick];
    if (!isNew && this.#lately.some((it) => it.number === number && it.tick === tick)) return [];
    this.#lately.push({ number, tick });
    return [{ kind: isNew ? "cue" : "cueMoved", cue: { ...cue, number } }];
  }

  /** The body has gone, and its verdicts with it. */
  abandon(): void {
    this.#unjudged = [];
  }

  get heard(): number {
    return this.#heard;
  }

  get hasNewsForPartner(): boolean {
    return this.#toldPartner !== this.#heard;
  }

  /** Under a lower budget a partner has no room for cues that the player has. It is told at each change, and `again` with each ping. */
  takeForPartner(again: boolean): Up[] {
    if (!this.hasNewsForPartner && !(again && this.#heard > 0)) return [];
    this.#toldPartner = this.#heard;
    return [{ kind: "CuesHeard", through: this.#heard }];
  }

  takeDue(now: number, body: number): Up[] {
    const messages: Up[] = this.#replyDue < NEVER ? [{ kind: "CuesHeard", through: this.#heard }] : [];
    this.#replyDue = NEVER;
    const [own] = this.#unjudged;
    if (own && this.#giveDue <= now) {
      this.#giveDue = now + GIVE_AGAIN_AFTER;
      messages.push({ ...own, body, kind: "GiveCue" });
    }
    return messages;
  }
}
