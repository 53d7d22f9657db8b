/** One ping's two trips, each read across two clocks: `up` has their offset added, `down` taken away. */
interface Sample {
  up: number;
  down: number;
  /** For how long it lay at the gate before it was read. */
  wait: number;
}

const KEPT = 16;
/** The first pongs may have waited for the handshake, and would put the clock ahead. */
const FIRST_ESTIMATE_AFTER = 3;
const SETTLED_AFTER = 8;
/** The path is judged by this many of the latest samples, so that a change soon shows. */
const RECENT = 5;
/** How far two good clocks drift apart while the samples are kept. */
const DRIFT_MS = 3;
/** Assumed of every path, since a few samples can agree by chance. */
const LEAST_JITTER_MS = 15;
/** A player who is nearer than this, one way, always stamps the tick in which they act. */
const NEAR_MS = 250;
const MOST_FOR_A_BUSY_GATE_MS = 66;

/** What a player knows of the venue's clock, and of the path to it. All in milliseconds. */
export interface Path {
  /** The venue's clock less the player's. */
  offset: number;
  /** Of late, in the median. */
  roundTrip: number;
  /** Hardly any packet takes longer than this to the gate, and through it. */
  longestWayUp: number;
  /** Whether the path is beyond doubt too long to stamp the present tick. */
  isFar: boolean;
}

export class Clock {
  #samples: Sample[] = [];
  path: Path | undefined;

  get isSettled(): boolean {
    return this.#samples.length >= SETTLED_AFTER;
  }

  /** `asked` and `heard` are on the player's clock, `received` and `sent` on the venue's. */
  learn(asked: number, received: number, sent: number, heard: number): void {
    const sample = { up: received - asked, down: heard - sent, wait: sent - received };
    // No trip takes less than no time. If these would, one of the clocks has jumped in between.
    const agrees = (old: Sample) => Math.min(old.up + sample.down, sample.up + old.down) >= -DRIFT_MS;
    this.#samples = [...this.#samples.filter(agrees), sample].slice(-KEPT);
    if (this.path || this.#samples.length >= FIRST_ESTIMATE_AFTER) this.path = reckon(this.#samples);
  }
}

function reckon(samples: Sample[]): Path {
  // Jitter only ever adds, so the quickest trip each way is the truest, and they need not be one ping's.
  const offset = (Math.min(...samples.map((it) => it.up)) - Math.min(...samples.map((it) => it.down))) / 2;
  const recent = samples.slice(-RECENT);
  const ups = recent.map((it) => it.up - offset);
  const usualWayUp = median(ups);
  const oneWay = (Math.min(...recent.map((it) => it.up)) + Math.min(...recent.map((it) => it.down))) / 2;
  // What reaches a busy gate just in time is passed on too late for the log's seal.
  const busyGate = Math.min(MOST_FOR_A_BUSY_GATE_MS, 2 * Math.max(0, ...samples.map((it) => it.wait)));
  return {
    offset,
    isFar: oneWay - (2 * LEAST_JITTER_MS) / recent.length >= NEAR_MS,
    roundTrip: median(recent.map((it) => it.up + it.down)),
    longestWayUp: usualWayUp + Math.max(LEAST_JITTER_MS, usualWayUp - Math.min(...ups)) + busyGate,
  };
}

function median(values: number[]): number {
  return values.toSorted((a, b) => a - b)[values.length >> 1]!;
}
