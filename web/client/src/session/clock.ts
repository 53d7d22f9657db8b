import type { Answer } from "../wire/down.js";
import { Distance, LEAST_JITTER, NEAR } from "./distance.js";
import { Offset } from "./offset.js";
import { divide, MS } from "./units.js";

/** One ping's two trips, each read across two clocks: `up` has their offset added, `down` taken away. */
export interface Sample {
  up: number;
  down: number;
  /** When it left and when its pong came, by the player's clock. */
  underWay: [number, number];
  /** For how long it lay at the gate before it was read. */
  wait: number;
  /** How long after it was due the player's program came round to it. */
  tardiness: number;
  /** By how much a queue made the way up longer than the way down, or 0. */
  skew: number;
}

const KEPT = 16;
const BORNE_OUT_WITHIN = 5_000 * MS;
/** For how long pongs are heard first. The first few may have been held up, and would put the clock ahead. */
const FIRST_AFTER = 150 * MS;
/** So many pongs cannot come in that time unless their pings were held up. */
const A_BUNCH = 4;
/** A newcomer who may be far waits up to this long to be sure, or their first inputs would be late. */
const SURE_WITHIN = 1500 * MS;
/** With fewer samples than this, ping quickly. */
const ENOUGH = 8;
/** This many samples in a row that are unlike the others mean a new path, not jitter. */
const NEW_PATH_AFTER = 3;
/** How far two good clocks drift apart while the samples are kept. */
const DRIFT = 3 * MS;
/** More than any jitter could take off the quickest of enough round trips. A quiet line is allowed less. */
const PLAIN_STEP = 60 * MS;
/** Longer than it takes to follow a path that has turned slow. */
const AFRESH_AFTER = 5000 * MS;
/** Beyond the round trip. An input whose answer took longer may have been held up, and says nothing of the clock. */
const PROMPT_WITHIN = 500 * MS;
const CLOSEST_PINGS = 30 * MS;
const MOST_FOR_A_BUSY_GATE = 66 * MS;
/** For how long one quick frame or answer outweighs the pings. */
const QUICK_COUNTS_FOR = 300 * MS;

/** What a player knows of the venue's clock, and of the path to it. */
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
  #offset = new Offset();
  #firstHeard: number | undefined;
  /** The first pongs have all come. */
  #hasBegun = false;
  /** A quick frame or answer has shown a short path. That holds until a slow pong comes after this time. */
  #nearUntil: number | undefined;
  /** How many samples in a row have met a queue on the way up. */
  #queuedUp = 0;
  /** The quickest round trip that was ever borne out, and of how many. */
  #floor = { trip: Infinity, count: 0 };
  /** Since when inputs that were answered promptly have all been refused as late. */
  #lateSince: number | undefined;
  /** That has gone on for too long, so what is known must be wrong. */
  #startsAfresh = false;
  /** When the last pong came that was far quicker than the others. */
  #tooQuick = -Infinity;
  /** Since when answers have been as slow as a far player's, and slower than the path explains. */
  #slowSince: number | undefined;
  #lastPing = 0;

  get isSettled(): boolean {
    return this.#recent.length >= ENOUGH && !this.#distance!.isInDoubt && !this.#offset.isInDoubt;
  }

  /** It is known from the first pong on, well before there is a path. */
  get quickestRoundTrip(): number | undefined {
    return this.#distance && Math.max(0, least(this.#recent, roundTrip));
  }

  get #hasQueueUp(): boolean {
    return this.#queuedUp >= NEW_PATH_AFTER;
  }

  pathToStampBy(): Path | undefined {
    return this.path && { ...this.path, isFar: this.path.isFar && this.#nearUntil === undefined };
  }

  /**
   * No frame leaves before its tick starts, so a young one shows a short path, sooner than a ping can. It says
   * nothing of a queue on the way up, unless it is quicker than the pongs: the line then stalls both ways.
   */
  onFrame(now: number, tickStarted: number): void {
    if (!this.#distance?.isFar && !this.#distance?.isRising) return;
    const down = now - tickStarted;
    const isLike = (pong: Sample) => down >= pong.down - LEAST_JITTER;
    if (this.#hasQueueUp && this.#samples.slice(-this.#queuedUp).some(isLike)) return;
    this.#distance.onFrame(down);
    if (this.path && down + this.path.offset < NEAR) this.#nearUntil = now + QUICK_COUNTS_FOR;
  }

  /** So does a quick answer, which a busy gate's frames may be too old and too few to do. */
  onAnswer(now: number, acted: number): void {
    if (now < acted + (this.#hasQueueUp ? NEAR : 2 * NEAR)) this.#nearUntil = now + QUICK_COUNTS_FOR;
  }

  /**
   * Only the log knows whether stamps are good, so it has the last word. But a player whose pings have proved them near
   * stays so: it may be their own computer that is late.
   */
  onVerdict(now: number, acted: number, { answer }: Answer): void {
    if (answer === "Accepted") this.#lateSince = undefined;
    if (answer !== "Late" || !this.path || now >= acted + this.path.roundTrip + PROMPT_WITHIN) return;
    if (now >= (this.#lateSince ??= now) + AFRESH_AFTER && this.#distance!.isUnproven)
      this.#startsAfresh = true;
  }

  /**
   * Whether a packet that is going anyway should take a ping, as the path may just have turned long. Until that is proved,
   * the player's inputs come at the very edge of their window. One pong ends the suspicion, so a slow log draws few.
   */
  probes(now: number, areAnswersSlow: boolean): boolean {
    this.#slowSince = areAnswersSlow ? (this.#slowSince ?? now) : undefined;
    const isUnexplained = (this.#samples.at(-1)?.underWay[0] ?? Infinity) < (this.#slowSince ?? -Infinity);
    const isSuspect = isUnexplained && !this.path?.isFar;
    return (isSuspect || !!this.#distance?.mayHaveTurnedFar) && now >= this.#lastPing + CLOSEST_PINGS;
  }

  /** Gives the echo for a ping that is sent `now`. */
  ping(now: number, tardiness: number): bigint {
    this.#lastPing = now;
    if (tardiness > 0) this.#tardy = [{ asked: now, tardiness }, ...this.#tardy].slice(0, KEPT);
    return BigInt(now);
  }

  /** `asked` and `now` are on the player's clock, `received` and `sent` on the venue's. */
  learn(asked: number, received: number, sent: number, now: number): void {
    const tardiness = this.#tardy.find((it) => it.asked === asked)?.tardiness ?? 0;
    const [up, down, wait] = [received - asked, now - sent, Math.max(0, sent - received)];
    const sample: Sample = { up, down, underWay: [asked, now], wait, tardiness, skew: 0 };
    if (this.#maySpanAStop(now, sample)) return;
    if (this.#startsAfresh) this.#forget();
    if (!this.path && now >= (this.#firstHeard ?? Infinity) + FIRST_AFTER) this.#forgetTheHandshake();
    // One sample's way up and another's way down make a round trip too. If that is quicker than any can be, one of
    // the clocks has stepped in between, and together they would make a far player seem near.
    const leastPossible = this.#leastPossible(sample);
    const agrees = (old: Sample) => Math.min(old.up + down, up + old.down) >= leastPossible;
    this.#samples = [...this.#samples.filter(agrees), sample].slice(-KEPT);
    this.#recent = this.#samples.slice(-this.#recent.length - 1);
    if (this.#pathHasChanged()) this.#recent = this.#recent.slice(-NEW_PATH_AFTER);

    // A computer that is slow to take up one packet is about as slow to pass on another.
    const latest = this.#samples.slice(-ENOUGH);
    const busy = longest(latest, "wait") + divide(longest(latest, "tardiness"), 2);
    sample.skew = this.#skew(sample, busy);
    this.#queuedUp = sample.skew > 0 ? this.#queuedUp + 1 : 0;
    const isSlow = roundTrip(sample) >= 2 * NEAR || this.#hasQueueUp;
    if (isSlow && now >= (this.#nearUntil ?? 0)) this.#nearUntil = undefined;
    this.#followOffset(now);

    // A computer that stalls now and then adds nothing to the quickest trips, so the median bounds this too.
    const delays = latest.map((it) => it.wait + divide(it.tardiness, 2)).sort((a, b) => a - b);
    const alwaysBusy = Math.min(busy, 4 * delays[delays.length >> 1]!);
    const jitterOf = (count: number) =>
      Math.max(this.#spread(wayUp, count), this.#spread(evenedDown, count), LEAST_JITTER);
    this.#distance ??= new Distance(now);
    this.#distance.learn(now, { ...sample, down: evenedDown(sample) }, alwaysBusy, jitterOf);
    const firstAfter = this.#distance.isInDoubt ? SURE_WITHIN : FIRST_AFTER;
    if (this.path || now >= (this.#firstHeard ??= now) + firstAfter) this.path = this.#reckon();
  }

  /** One such ping would make a far player seem near for many seconds. So it takes a second, sent after the first came back. */
  #maySpanAStop(now: number, sample: Sample): boolean {
    const isTooQuick = roundTrip(sample) < least(this.#samples, roundTrip) - 2 * LEAST_JITTER;
    if (!this.path?.isFar || !isTooQuick) return false;
    if (now >= this.#tooQuick + BORNE_OUT_WITHIN) this.#tooQuick = now;
    return sample.underWay[0] <= this.#tooQuick;
  }

  /**
   * Pings that waited for the handshake all come back together. Their wait would pass for jitter, and a far player
   * would take seconds longer to be sure of being far.
   */
  #forgetTheHandshake(): void {
    const isBunch = !this.#hasBegun && this.#samples.length >= A_BUNCH;
    this.#hasBegun = true;
    if (!isBunch) return;
    const quickest = least(this.#samples, wayUp);
    this.#recent = this.#samples = this.#samples.filter((it) => it.up <= quickest + LEAST_JITTER);
    [this.#distance, this.#floor] = [undefined, { trip: Infinity, count: 0 }];
  }

  #forget(): void {
    [this.#samples, this.#recent, this.#distance, this.#offset] = [[], [], undefined, new Offset()];
    [this.#nearUntil, this.#queuedUp, this.#floor] = [undefined, 0, { trip: Infinity, count: 0 }];
    [this.#lateSince, this.#startsAfresh, this.#tooQuick] = [undefined, false, -Infinity];
    [this.#slowSince, this.#lastPing] = [undefined, 0];
  }

  /** The least that a round trip can take, now that this sample has come. */
  #leastPossible(sample: Sample): number {
    const count = this.#floor.count + 1;
    this.#floor = { trip: Math.min(this.#floor.trip, sureRoundTrip(this.#samples)), count };
    const trip = Math.min(this.#floor.trip, roundTrip(sample));
    const trips = [...this.#samples, sample].map(roundTrip).sort((a, b) => a - b);
    const noise = trips[trips.length >> 1]! - trip;
    const step = Math.min(noise + LEAST_JITTER, PLAIN_STEP);
    return Math.max(-DRIFT, count > ENOUGH ? trip - noise - step : -Infinity);
  }

  #pathHasChanged(): boolean {
    const trips = this.#recent.map(roundTrip);
    const older = trips.slice(0, -NEW_PATH_AFTER);
    const [least, most] = [Math.min(...older) - LEAST_JITTER, Math.max(...older) + LEAST_JITTER];
    return older.length > 0 && trips.slice(-NEW_PATH_AFTER).every((it) => it < least || it > most);
  }

  /** One ping that was held up says little about the next packet, so the median bounds the spread. */
  #spread(trip: (sample: Sample) => number, latest = KEPT): number {
    const sorted = this.#recent
      .slice(-latest)
      .map(trip)
      .sort((a, b) => a - b);
    const [least, median, most] = [sorted[0]!, sorted[sorted.length >> 1]!, sorted.at(-1)!];
    return Math.min(most - least, 3 * (median - least) + LEAST_JITTER);
  }

  /** Neither jitter, which is on both ways, nor what busy computers may have added is a queue. */
  #skew(sample: Sample, busy: number): number {
    if (this.#samples.length <= ENOUGH) return 0;
    const jitter = Math.max(Math.min(this.#spread(wayUp), this.#spread(wayDown)), LEAST_JITTER);
    const skew = this.#offset.skew(sample, 2 * jitter);
    return skew < 0 || skew > 4 * busy ? skew : 0;
  }

  #followOffset(now: number): void {
    const [samples, reversed] = [this.#samples, backAndThere(this.#samples)];
    // Jitter only ever adds, so the quickest trip each way is the truest, and they need not be one ping's.
    const trips = {
      up: least(samples, wayUp),
      down: least(samples, wayDown),
      roundTrip: reversed === undefined ? Infinity : sureRoundTrip(samples),
      backAndThere: reversed,
      areFew: samples.filter((it) => it.skew !== 0).length > KEPT / 4,
    };
    if (samples.length <= ENOUGH) this.#offset.measure(now, trips);
    this.#offset.follow(now, trips);
  }

  #reckon(): Path {
    const [recent, offset, seen] = [this.#recent, this.#offset.micros, this.#spread(wayUp)];
    const [up, down] = [least(recent, wayUp), least(recent, wayDown)];
    const unseen = divide(2 * Math.max(seen, LEAST_JITTER), recent.length);
    // What reaches a busy gate just in time is passed on too late for the log's seal.
    const busyGate = Math.min(MOST_FOR_A_BUSY_GATE, 2 * longest(this.#samples, "wait"));
    // A path that has just turned slow must not be taken for a gate that does not answer.
    const ofLate = least(recent.slice(-NEW_PATH_AFTER), roundTrip);
    return {
      offset,
      isFar: this.#distance!.isFar,
      roundTrip: Math.max(0, ofLate, up + down + 2 * seen),
      longestWayUp: Math.max(0, up - offset + seen + unseen + busyGate),
    };
  }
}

const wayUp = (sample: Sample) => sample.up;
const wayDown = (sample: Sample) => sample.down;
const roundTrip = (sample: Sample) => sample.up + sample.down;
/** Only the way up makes a player far, so a lopsided path counts as that way twice. */
const evenedDown = (sample: Sample) => sample.down + sample.skew;

function least(samples: Sample[], trip: (sample: Sample) => number): number {
  return Math.min(...samples.map(trip));
}

/**
 * The quickest round trip that a pong and a later ping make together. Unlike a ping's own, it is timed by the
 * venue's clock, so no number of stops of the player's can make it seem quicker.
 */
function backAndThere(samples: Sample[]): number | undefined {
  const laterThan = (pong: Sample) => samples.filter((ping) => pong.underWay[1] < ping.underWay[0]);
  const trip = least(samples, (pong) => pong.down + least(laterThan(pong), wayUp));
  return trip < Infinity ? trip : undefined;
}

/**
 * The quickest that two pings have shown, one after the other, and that the venue's clock bears out. If the player's
 * clock stops for a moment, all pings that are under way seem quicker than any can be.
 */
function sureRoundTrip(samples: Sample[]): number {
  if (samples.length === 0) return Infinity;
  const quickest = samples.reduce((best, it) => (roundTrip(it) < roundTrip(best) ? it : best));
  const [left, came] = quickest.underWay;
  const others = samples.filter(({ underWay }) => underWay[1] < left || came < underWay[0]);
  const [second, reversed] = [least(others, roundTrip), backAndThere(samples)];
  return others.length > 0 ? Math.max(second, reversed ?? second) : (reversed ?? roundTrip(quickest));
}

function longest(samples: Sample[], delay: "wait" | "tardiness"): number {
  return Math.max(...samples.map((it) => it[delay]));
}
