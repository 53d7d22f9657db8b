import { badgeIn, buildOf, GROWN, type LiveView } from "quayside-client";
import { chance, closing, turnToward } from "../maths.js";

/** What arms do. The first five are also the emotes, and the figure's shader knows them by these numbers. */
export const Gesture = {
  none: 0,
  cheer: 1,
  wave: 2,
  clap: 3,
  fist: 4,
  light: 5,
  guitar: 6,
  drums: 7,
  /** From here on, one for each of those who stream their poses. */
  streamed: 8,
};
const EMOTES = 5;

/** The numbers that are kept of each person, in the order in which the shaders read them. */
// prettier-ignore
export const Column = {
  x: 0, y: 1, z: 2, facing: 3,
  /** Radians through a pair of steps, and how big the steps are. */
  stride: 4, gait: 5, recline: 6, shove: 7,
  /** The seed picks clothes and habits, the same on every screen. */
  seed: 8, gesture: 9, raise: 10, emoting: 11,
  /** The last is the share of its own build that it was measured for, or below 0 if it has not been. */
  radius: 12, height: 13, floor: 14, size: 15,
} as const;
export const ROW = 16;
const {
  x: X,
  y: Y,
  z: Z,
  facing: FACING,
  stride: STRIDE,
  gait: GAIT,
  recline: RECLINE,
  shove: SHOVE,
} = Column;
const { seed: SEED, gesture: GESTURE, raise: RAISE, emoting: EMOTING, floor: FLOOR } = Column;

/** Bits of a view's pose. Its emote is above them. */
export const Pose = { surfing: 1, airborne: 2, shoving: 4, performer: 8 };

/** Twice as many as a packed pit has in focus. */
export const MOST_PEOPLE = 14_000;
const SEATS = 1 << 15;
const [SEAT, LAST_PICTURE, LAST_ROW] = [3, 1, 2];
const MOST_TRIES = 64;
/** A build takes a microsecond to work out, so a crowd that comes all at once has the usual one for a moment. */
const BUILDS_A_PICTURE = 200;
const USUAL_BUILD = { radius: 0.173, height: 1.73 };
/** A size comes in steps. It is drawn growing by at most this share of its full radius in a second, and shrinks at once. */
const GROWTH = 2;
const STRIDE_METRES = 1.3;
/** The venue lifts a surfer upright, and lays them down only over the heads. They are drawn leaning back between these heights. */
const RECLINES = { from: 0.5, to: 1.4 };

export interface Place {
  x: number;
  y: number;
  z: number;
}

/** Where the view says that a body is. One of these is filled in again and again, so that nothing is allocated. */
export class Sighting {
  body = 0;
  x = 0.5;
  y = 0.5;
  z = 0.5;
  floor = 0.5;
  facing = 0.5;
  pose = 0;
  /** How much of its full radius it has. */
  size = 1;
  /** What its arms do when it has no emote. Below 0, whatever it feels like. */
  habit = -1;

  /** Takes all but its floor and its habit from the view's `nth` body. */
  read({ body, position, facing, pose, size }: LiveView, nth: number): this {
    this.body = body[nth]!;
    this.x = position[3 * nth]!;
    this.y = position[3 * nth + 1]!;
    this.z = position[3 * nth + 2]!;
    this.facing = facing[nth]!;
    this.pose = pose[nth]!;
    this.size = size[nth]! / GROWN;
    return this;
  }
}

/** Those who are drawn in full, with the strides and gestures that the venue does not send. A body keeps its row in any layer. */
export class People {
  /** This picture's are the first `count`, in the order of placing. Memory is read in order, which is most of the speed. */
  rows = new Float32Array(MOST_PEOPLE * ROW);
  count = 0;
  #earlierRows = new Float32Array(MOST_PEOPLE * ROW);
  /** A hash table. Each seat has a body, the last picture that it was in, and where its row was in that. */
  readonly #seats = new Int32Array(SEATS * SEAT);
  #picture = 1;
  #buildsLeft = 0;
  readonly #step = { seconds: 0.5, beat: 0.5, liveliness: 0.5, quick: 0.5, easy: 0.5, slow: 0.5 };

  /** `liveliness` is the share of people who dance with their arms. */
  begin(seconds: number, beat: number, liveliness: number): void {
    const [quick, easy, slow] = [0.03, 0.1, 0.18].map((lag) => closing(seconds, lag));
    Object.assign(this.#step, { seconds, beat, liveliness, quick, easy, slow });
    [this.rows, this.#earlierRows] = [this.#earlierRows, this.rows];
    [this.#picture, this.count, this.#buildsLeft] = [this.#picture + 1, 0, BUILDS_A_PICTURE];
  }

  /** Of two sightings of a body in one picture, the first counts. Says whether there was room. */
  place(seen: Sighting): boolean {
    const { rows } = this;
    const seats = this.#seats;
    const seat = this.#seatOf(seen.body);
    if (seat < 0 || this.count === MOST_PEOPLE) return false;
    const last = seats[seat + LAST_PICTURE]!;
    if (last === this.#picture) return true;
    const at = this.count++ * ROW;
    if (last < this.#picture - 1) this.#enter(rows, at, seen);
    else
      for (let nth = 0, from = seats[seat + LAST_ROW]!; nth < ROW; nth++)
        rows[at + nth] = this.#earlierRows[from + nth]!;
    seats[seat] = seen.body;
    seats[seat + LAST_PICTURE] = this.#picture;
    seats[seat + LAST_ROW] = at;
    if (rows[at + Column.size] !== seen.size) this.#measure(at, seen);
    this.#move(at, seen);
    this.#strike(at, seen);
    return true;
  }

  /** Its row, if it is in this picture. */
  rowOf(body: number): Float32Array | undefined {
    const seat = this.#seatOf(body);
    if (seat < 0 || this.#seats[seat + LAST_PICTURE] !== this.#picture) return;
    return this.rows.subarray(this.#seats[seat + LAST_ROW], this.#seats[seat + LAST_ROW]! + ROW);
  }

  /** The seat that it has, or else one whose body has missed a picture. */
  #seatOf(body: number): number {
    const home = Math.imul(body, 0x9e37_79b1) >>> 17;
    let free = -1;
    for (let nth = 0; nth < MOST_TRIES; nth++) {
      const seat = ((home + nth) & (SEATS - 1)) * SEAT;
      if (this.#seats[seat] === (body | 0)) return seat;
      if (free < 0 && this.#seats[seat + LAST_PICTURE]! < this.#picture - 1) free = seat;
    }
    return free;
  }

  #enter(rows: Float32Array, at: number, { body, x, y, z, facing, floor, pose }: Sighting): void {
    rows.fill(0, at, at + ROW);
    rows[at + X] = x;
    rows[at + Y] = y;
    rows[at + Z] = z;
    rows[at + FACING] = facing;
    rows[at + FLOOR] = floor;
    rows[at + RECLINE] = pose & Pose.surfing;
    rows[at + SEED] = chance(body);
    rows[at + Column.size] = -1;
  }

  #measure(at: number, seen: Sighting): void {
    const { rows } = this;
    const drawn = rows[at + Column.size]!;
    const size = drawn < 0 ? seen.size : Math.min(seen.size, drawn + GROWTH * this.#step.seconds);
    const isOwn = this.#buildsLeft-- > 0;
    const { radius, height } = isOwn ? buildOf(seen.body) : USUAL_BUILD;
    rows[at + Column.radius] = radius * size;
    rows[at + Column.height] = (2 * radius + (height - 2 * radius) * size) * size;
    rows[at + Column.size] = isOwn ? size : -1;
  }

  #move(at: number, seen: Sighting): void {
    const { rows } = this;
    const { seconds, easy, slow } = this.#step;
    const east = seen.x - rows[at + X]!;
    const north = seen.y - rows[at + Y]!;
    const metres = Math.sqrt(east * east + north * north);
    rows[at + X] = seen.x;
    rows[at + Y] = seen.y;
    rows[at + Z] = seen.z;
    rows[at + FLOOR]! += (seen.floor - rows[at + FLOOR]!) * easy;
    const stride = rows[at + STRIDE]! + metres * ((2 * Math.PI) / STRIDE_METRES);
    rows[at + STRIDE] = stride > 2 * Math.PI ? stride % (2 * Math.PI) : stride;
    rows[at + GAIT]! += (Math.min(1.3, metres / (seconds * 1.8)) - rows[at + GAIT]!) * slow;
    rows[at + FACING] = turnToward(rows[at + FACING]!, seen.facing, easy);
  }

  #strike(at: number, { body, pose, habit }: Sighting): void {
    const { rows } = this;
    const { beat, liveliness, quick, easy, slow } = this.#step;
    const badge = badgeIn(pose);
    const emote = badge > 0 ? 0 : pose >> 4;
    let wanted = emote > 0 ? ((emote - 1) % EMOTES) + 1 : habit;
    if (wanted < 0) {
      // A habit lasts for a few bars.
      const whim = chance(((beat / 16 + rows[at + SEED]! * 7) | 0) + (body << 8));
      wanted =
        whim < liveliness && rows[at + GAIT]! < 0.5 ? 1 + (((whim * 4096) | 0) % EMOTES) : Gesture.none;
    }
    // Arms come down before they do something else.
    if (rows[at + RAISE]! < 0.3 && wanted !== Gesture.none) rows[at + GESTURE] = wanted;
    ease(rows, at + RAISE, wanted !== Gesture.none && wanted === rows[at + GESTURE], easy);
    rows[at + EMOTING] = badge > 0 ? -badge : Math.max(0, rows[at + EMOTING]!);
    ease(rows, at + EMOTING, emote > 0, easy);
    ease(rows, at + RECLINE, (pose & Pose.surfing) > 0, slow);
    if (pose & (Pose.airborne | Pose.surfing)) {
      const lifted = (rows[at + Z]! - rows[at + FLOOR]! - RECLINES.from) / (RECLINES.to - RECLINES.from);
      rows[at + RECLINE] = Math.max(rows[at + RECLINE]!, Math.min(1, lifted));
    }
    ease(rows, at + SHOVE, (pose & Pose.shoving) > 0, pose & Pose.shoving ? quick : easy);
  }
}

/** Toward 1 or 0. It stops short of the tiny numbers with which a processor is slow. */
function ease(rows: Float32Array, at: number, isOn: boolean, share: number): void {
  const now = rows[at]!;
  if (isOn) rows[at] = now + (1 - now) * share;
  else if (now > 0) rows[at] = now > 1e-3 ? now - now * share : 0;
}
