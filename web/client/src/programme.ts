import type { Cue } from "./wire/show.js";

/** For as long as the protocol can say: over four years. */
export const UNTIL_REPLACED = 0xffff_ffff;

/** The cues that a client has been told: those still to come, and the latest to have begun on each topic. */
export class Programme {
  /** In order of number. */
  #cues: Cue[] = [];

  add(cue: Cue, present: number): void {
    this.#cues.push(cue);
    this.#cues = this.#cues.filter((it) => it.tick > present || this.#latest(it.topic, present) === it);
  }

  holding(topic: string, tick: number): Cue | undefined {
    const latest = this.#latest(topic, tick);
    return latest && tick < latest.tick + latest.lasts ? latest : undefined;
  }

  #latest(topic: string, tick: number): Cue | undefined {
    const begun = this.#cues.filter((it) => it.topic === topic && it.tick <= tick);
    return begun.reduce<Cue | undefined>((last, it) => (last && last.tick > it.tick ? last : it), undefined);
  }
}
