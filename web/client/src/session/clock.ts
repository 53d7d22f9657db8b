import { Distance, LEAST_JITTER_MS, NEAR_MS } from "./distance.js";

/** One ping's two trips, each read across two clocks: `up` has their offset added, `down` taken away. */
export interface Sample {
  up: number;
  down: number;
  /** For how long it lay at the gate before it was read. */
  wait: number;
  /** How long after it was due the player's program came round to it. */
  tardiness: number;
}

const KEPT = 16;
/** For how long pongs are heard first. The first few may have been held up, and would put the clock ahead. */
const FIRST_AFTER_MS = 150;
/** A newcomer who may be far waits up to this long to be sure, or their first inputs would be late. */
const SURE_WITHIN_MS = 1500;
/** With fewer samples than this, ping quickly. */
const ENOUGH = 8;
/** This many samples in a row that are unlike the others mean a new path, not jitter. */
const NEW_PATH_AFTER = 3;
const STEP_AFTER = 6;
/** How far two good clocks drift apart while the samples are kept. */
const DRIFT_MS = 3;
const MOST_FOR_A_BUSY_GATE_MS = 66;
/** For how long one quick frame or answer outweighs the pings. */
const QUICK_COUNTS_FOR_MS = 300;

/** What a player knows of the venue's clock, and of the path to it. All in milliseconds. */
export interface Path {
  /** The venue's clock less the player's. */
  offset: number;
  /** With its jitter. */
  roundTrip: number;
  /** Hardly any packet takes longer than this to the gate, and through it. */
  longestWayUp: number;
  /** Whether the path is beyond doubt too long to stamp the present tick. */
  isFar: boolean;
}

export class Clock {
  path: Path | undefined;
  #samples: Sample[] = [];
  /** Those that were taken since the path last changed. */
  #recent: Sample[] = [];
  #tardy: { asked: number; tardiness: number }[] = [];
  #distance: Distance | undefined;
  #firstHeard: number | undefined;
  #nearUntil = 0;
  /** How many samples in a row have put the clock a step away from where it is held. */
  #stepsDoubted = 0;

  get isSettled(): boolean {
    return this.#recent.length >= ENOUGH && !this.#distance!.isInDoubt && this.#stepsDoubted === 0;
  }

  /** It is known from the first pong on, well before there is a path. */
  get quickestRoundTrip(): number | undefined {
    return this.#distance && Math.min(...this.#recent.map(roundTrip));
  }

  mayStampAhead(now: number): boolean {
    return this.path!.isFar && now >= this.#nearUntil;
  }

  /** No frame leaves before its tick starts, so a young one shows a short path, sooner than a ping can. */
  onFrame(now: number, tickStarted: number): void {
    this.#distance?.onFrame(now - tickStarted);
    if (this.path && now + this.path.offset - tickStarted < NEAR_MS)
      this.#nearUntil = now + QUICK_COUNTS_FOR_MS;
  }

  /** So does a quick answer, which a busy gate's frames may be too old and too few to do. */
  onAnswer(now: number, acted: number): void {
    if (now < acted + 2 * NEAR_MS) this.#nearUntil = now + QUICK_COUNTS_FOR_MS;
  }

  /** Gives the echo for a ping that is sent `now`. */
  ping(now: number, tardiness: number): bigint {
    const echo = Math.round(now * 1000);
    if (tardiness > 0) this.#tardy = [...this.#tardy, { asked: echo / 1000, tardiness }].slice(-KEPT);
    return BigInt(echo);
  }

  /** `asked` and `now` are on the player's clock, `received` and `sent` on the venue's. */
  learn(asked: number, received: number, sent: number, now: number): void {
    const tardiness = this.#tardy.find((it) => it.asked === asked)?.tardiness ?? 0;
    const sample = { up: received - asked, down: now - sent, wait: Math.max(0, sent - received), tardiness };
    // No trip takes less than no time. If these would, one of the clocks has jumped in between.
    const agrees = (old: Sample) => Math.min(old.up + sample.down, sample.up + old.down) >= -DRIFT_MS;
    this.#samples = [...this.#samples.filter(agrees), sample].slice(-KEPT);
    this.#recent = this.#samples.slice(-this.#recent.length - 1);
    if (this.#pathHasChanged()) this.#recent = this.#recent.slice(-NEW_PATH_AFTER);

    const [up, down] = [spread(this.#recent.map((it) => it.up)), spread(this.#recent.map((it) => it.down))];
    // A computer that is slow to take up one packet is about as slow to pass on another.
    const latest = this.#samples.slice(-ENOUGH);
    const busy = longest(latest, "wait") + longest(latest, "tardiness") / 2;
    this.#distance ??= new Distance(now);
    this.#distance.learn(now, sample, Math.max(up.seen, down.seen, LEAST_JITTER_MS), busy);

    const offset = this.#followOffset();
    const firstAfter = this.#distance.isInDoubt ? SURE_WITHIN_MS : FIRST_AFTER_MS;
    if (!this.path && now < (this.#firstHeard ??= now) + firstAfter) return;
    const unseen = (2 * Math.max(up.seen, LEAST_JITTER_MS)) / this.#recent.length;
    // What reaches a busy gate just in time is passed on too late for the log's seal.
    const busyGate = Math.min(MOST_FOR_A_BUSY_GATE_MS, 2 * longest(this.#samples, "wait"));
    // A path that has just turned slow must not be taken for a gate that does not answer.
    const ofLate = Math.min(...this.#recent.slice(-NEW_PATH_AFTER).map(roundTrip));
    this.path = {
      offset,
      isFar: this.#distance.isFar,
      roundTrip: Math.max(ofLate, up.least + down.least + 2 * up.seen),
      longestWayUp: up.least - offset + up.seen + unseen + busyGate,
    };
  }

  #pathHasChanged(): boolean {
    const trips = this.#recent.map(roundTrip);
    const older = trips.slice(0, -NEW_PATH_AFTER);
    const [least, most] = [Math.min(...older) - LEAST_JITTER_MS, Math.max(...older) + LEAST_JITTER_MS];
    return older.length > 0 && trips.slice(-NEW_PATH_AFTER).every((it) => it < least || it > most);
  }

  /**
   * A ping that is under way when the path changes is slow one way and quick the other, which looks like a
   * step of the clock. So a step is believed only once it has lasted, or if nothing else is possible.
   */
  #followOffset(): number {
    const least = (way: "up" | "down") => Math.min(...this.#samples.map((it) => it[way]));
    // Jitter only ever adds, so the quickest trip each way is the truest, and they need not be one ping's.
    const [up, down] = [least("up"), least("down")];
    const measured = (up - down) / 2;
    const known = this.path && this.#samples.length > ENOUGH ? this.path.offset : measured;
    const isStep = Math.abs(known - measured) > LEAST_JITTER_MS;
    const isDoubted = isStep && -down <= known && known <= up && this.#stepsDoubted < STEP_AFTER;
    this.#stepsDoubted = isDoubted ? this.#stepsDoubted + 1 : 0;
    return isDoubted ? known : measured;
  }
}

function roundTrip({ up, down }: Sample): number {
  return up + down;
}

function longest(samples: Sample[], delay: "wait" | "tardiness"): number {
  return Math.max(...samples.map((it) => it[delay]));
}

/** One ping that was held up says little about the next packet, so the median bounds the spread. */
function spread(trips: number[]): { least: number; seen: number } {
  const sorted = trips.toSorted((a, b) => a - b);
  const [least, median, most] = [sorted[0]!, sorted[sorted.length >> 1]!, sorted.at(-1)!];
  return { least, seen: Math.min(most - least, 3 * (median - least) + LEAST_JITTER_MS) };
}
