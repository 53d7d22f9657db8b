// What a show's rules see of the venue, for AssemblyScript. docs/rules.md explains it.
//
// A module exports `body` and `show`. It has no floats, no `new`, and no variable that outlasts a call.

/** Lengths are in units, of which this many are a metre. Speeds are in units a tick. */
export const METRE: i32 = 65536;
export const TICKS_A_SECOND: i32 = 30;
/** What gravity takes from a body's upward speed in each tick. */
export const FALL: i32 = 714;

/** Where the board is: 1,024 bytes, of which every player is sent the first 256. Only `show` may write it. */
export const BOARD: usize = 2048;
export const PRIVATE_BOARD: usize = BOARD + 256;

const ME: usize = 1024;
const SUMS: usize = 3072;
const TURN: usize = 4096;
const TOPIC: usize = TURN + 24;
const CUE_DATA: usize = TOPIC + 24;

/** The body that `body` is called for. */
@unmanaged
export class Me {
  readonly id: u32;
  readonly tick: u32;
  /** East, north, and the height of its feet. */
  readonly x: i32;
  readonly y: i32;
  readonly z: i32;
  readonly vx: i32;
  readonly vy: i32;
  readonly vz: i32;
  readonly height: i32;
  readonly pose: u32;
  readonly heading: u8;
  readonly facing: u8;
  readonly pace: u8;
  readonly stance: u8;
  /** Newtons. */
  readonly squeeze: u32;
  /** What its player has said in this tick, or 0. */
  readonly word: u32;
  /** Its ticket's `show_reward`, until a call has ended without a trap. A player is given each value once. */
  readonly reward: u32;
  private readonly turn: u32;
  /** 24 bits that its player keeps from tick to tick, and in their next body. */
  memo: u32;
  /** From 1 to 7, or 0 for none. It is kept too, and everyone sees it. */
  badge: u32;
  /** Bits 0 to 3 let it into the zones that admit `pass1` to `pass4`. They are kept too. */
  passes: u32;
  /** These are added to its velocity. */
  kickX: i32;
  kickY: i32;
  kickZ: i32;
  private event: u32;
  private added: u32;

  get isSurfing(): bool {
    return (this.pose & 1) != 0;
  }

  get isAirborne(): bool {
    return (this.pose & 2) != 0;
  }

  get isPerformer(): bool {
    return (this.pose & 8) != 0;
  }

  /** Adds to one of the 128 sums that `show` is given in this tick. A ninth add in one call traps. */
  add(sum: u32, amount: i32): void {
    if (this.added >= 8 || sum >= 128) unreachable();
    const at: usize = ME + offsetof<Me>() + 8 * this.added++;
    store<u32>(at, sum);
    store<i32>(at, amount, 4);
  }

  /** Puts a number other than 0 in the feed. A body may in one tick of each second, so ask until this is true. */
  emit(event: u32): bool {
    const may = this.turn != 0 && this.event == 0;
    if (may) this.event = event;
    return may;
  }
}

/** The tick that `show` is called for. */
@unmanaged
export class Turn {
  readonly tick: u32;
  readonly bodies: u32;
  private readonly first: u32;
  /** The body of the performer who gave this tick's cue, or 0 for the operator. */
  readonly cueBy: u32;
  private readonly topicBytes: i32;
  readonly cueBytes: i32;

  /** Whether the module has just begun, which after a swap holds for four calls. At first the board is as the module before left it, or all zeros. */
  get isFirst(): bool {
    return this.first != 0;
  }

  /** What all bodies have added to a sum in this tick. */
  sum(nth: u32): i64 {
    return load<i64>(SUMS + 8 * (nth & 127));
  }

  /** Whether this tick's cue has that topic, which is ASCII and starts with `rules.`. */
  isCued(topic: string): bool {
    if (topic.length != this.topicBytes) return false;
    for (let at = 0; at < topic.length; at++) {
      if (load<u8>(TOPIC + at) != topic.charCodeAt(at)) return false;
    }
    return true;
  }

  /** A byte of the cue's data, or 0 beyond its end. */
  cueByte(at: i32): u8 {
    return <u32>at < <u32>this.cueBytes ? load<u8>(CUE_DATA + at) : 0;
  }

  /** The `nth` run of digits in the cue's data, from 0, or 0 if there are too few. */
  cueNumber(nth: i32 = 0): i32 {
    let value = -1;
    for (let at = 0; at <= this.cueBytes; at++) {
      const digit = <i32>this.cueByte(at) - 48;
      if (<u32>digit < 10) value = max(value, 0) * 10 + digit;
      else if (value >= 0 && nth-- == 0) return value;
      else value = -1;
    }
    return 0;
  }
}

export function me(): Me {
  return changetype<Me>(ME);
}

export function turn(): Turn {
  return changetype<Turn>(TURN);
}
