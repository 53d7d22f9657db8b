import type { Section } from "./frame.js";
import type { Cue } from "./show.js";

/** For as long as the protocol can say: over four years. */
export const UNTIL_REPLACED = 0xffff_ffff;

/**
 * A cue that has ended is kept for five minutes, far longer than a player can be away. Until then one with a higher
 * number and an earlier tick may still come, which it has replaced.
 */
const ENDED_KEPT_FOR_TICKS = 9_000;
/** Many times what a venue has at once. Beyond this some are forgotten, first those that have ended, so that no gate can fill the memory. */
const MOST_CUES = 4_096;
/** What no longer matters is forgotten once in so many cues. */
const SWEEP_EVERY = 64;

/** While the venue waits, provisional state goes on this far past its last tick, and then stands still. */
const MOST_PREDICTED_TICKS = 18;

/**
 * The latest tick that a frame shows to be over for good, or 0. The clock cannot say that: it runs on while the venue
 * waits, and then goes back.
 */
export function passedTick(sections: Section[]): number {
  const passed = (it: Section) =>
    it.section === "Grid" ? 0 : it.section === "Final" ? it.tick : it.tick - MOST_PREDICTED_TICKS;
  return Math.max(0, ...sections.map(passed));
}

/**
 * The cues that a client has been told: those still to come, and the latest to have begun on each topic. It forgets by
 * each `present`, so that must be a {@link passedTick}.
 */
export class Programme {
  /** Each cue with the tick in which it was told. */
  #topics = new Map<string, { cue: Cue; told: number }[]>();
  #added = 0;

  add(cue: Cue, present: number): void {
    this.#keep({ cue, told: present });
    if (++this.#added % SWEEP_EVERY !== 0) return;
    const kept = this.#live(present).filter(
      ({ cue, told }) => present < Math.max(told, cue.tick + cue.lasts) + ENDED_KEPT_FOR_TICKS,
    );
    const ended = kept.filter(({ cue }) => present >= cue.tick + cue.lasts);
    const spare = new Set(ended.slice(0, Math.max(0, kept.length - MOST_CUES)));
    const needed = kept.filter((it) => !spare.has(it));
    this.#topics.clear();
    needed.slice(-MOST_CUES).forEach((it) => this.#keep(it));
  }

  /** Takes a cue in place of the one of its number. */
  move(cue: Cue, present: number): void {
    const entries = this.#topics.get(cue.topic) ?? [];
    const at = entries.findIndex((it) => it.cue.number === cue.number);
    if (at < 0) this.add(cue, present);
    else entries[at] = { cue, told: present };
  }

  holding(topic: string, tick: number): Cue | undefined {
    const latest = this.#latest(topic, tick);
    return latest && tick < latest.tick + latest.lasts ? latest : undefined;
  }

  /** What a latecomer is told: those that hold or are still to come, in order of number. */
  current(present: number): Cue[] {
    return this.#live(present).flatMap(({ cue }) => (present < cue.tick + cue.lasts ? [cue] : []));
  }

  #keep(entry: { cue: Cue; told: number }): void {
    this.#topics.get(entry.cue.topic)?.push(entry) ?? this.#topics.set(entry.cue.topic, [entry]);
  }

  /** Those that no later one has replaced, in order of number. */
  #live(present: number) {
    const live = [...this.#topics].flatMap(([topic, entries]) => {
      const latest = this.#latest(topic, present);
      return entries.filter(({ cue }) => cue.tick > present || cue === latest);
    });
    return live.sort((one, other) => one.cue.number - other.cue.number);
  }

  #latest(topic: string, tick: number): Cue | undefined {
    let latest: Cue | undefined;
    for (const { cue } of this.#topics.get(topic) ?? []) {
      const isLater = !latest || (cue.tick - latest.tick || cue.number - latest.number) >= 0;
      if (cue.tick <= tick && isLater) latest = cue;
    }
    return latest;
  }
}
