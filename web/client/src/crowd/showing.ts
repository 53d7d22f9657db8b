import { GROWN } from "../wire/view.js";
import type { Passage } from "./notes.js";
import { gridOffset, type Slice, SLICES } from "./slice.js";

/** A body that hardly moves is put as near to where it was as its cell allows, and then this much nearer to the middle. */
const PULL = 0.75;
/** One who is this many metres a period from where their moves lead back to has not come on foot. */
const TELEPORTED = 8;
/**
 * Whoever went another way in the period before is drawn on a curve. A half would be the parabola through all three
 * places, which overshoots, as people turn more suddenly than that.
 */
const BEND = 0.25;

/**
 * One showing of a thirtieth of the crowd, by number, in metres and radians. It is plain data, so a worker can post it
 * to a {@link WholeCrowd} on another thread.
 */
export interface Showing {
  tick: number;
  body: Uint32Array;
  /** East, north and up for each body, and how far it has come in the last second. */
  at: Float32Array;
  way: Float32Array;
  /** 1 for each who has come from the showing of one period earlier. */
  isTraced?: Uint8Array;
  /** How far east and north each went in the period before the last, or NaN if they were not seen to. */
  earlierWay?: Float32Array;
  /** East and north. Only where the fine layer has placed them: from whole cells, a curve would mostly show their rounding. */
  bend?: Float32Array;
  /** NaN for one who has been neither near nor seen to walk. Then how far it has turned. */
  facing: Float32Array;
  turn: Float32Array;
  pose: Uint8Array;
  earlierPose: Uint8Array;
  onset: Uint8Array;
  walks: Uint8Array;
  /** In eighths of its full radius. Then the lesser of that and what it was in the showing before. */
  size: Uint8Array;
  leastSize: Uint8Array;
  /** For how many ticks before this showing each newcomer may have been there, or after it each leaver. 0 if that is not known. */
  stay?: Uint8Array;
  /** What is known of those who have left since a period before. */
  leavers?: Map<number, Passage>;
}

const cornerOf = (body: number, cell: number, side: number, axis: number) =>
  (cell * side - gridOffset(body, side, axis) - 0.5) / 128;

/** The shorter way round, or 0 if either is unknown. */
function between(from: number, to: number): number {
  return to - from - 2 * Math.PI * Math.round((to - from) / (2 * Math.PI)) || 0;
}

export function showingOf({ tick, side, members, notes }: Slice, last?: Showing): Showing {
  const [floats, bytes] = [
    (each: number) => new Float32Array(each * members.length),
    () => new Uint8Array(members.length),
  ];
  const [at, way, facing, turn] = [floats(3), floats(3), floats(1), floats(1)];
  const [body, pose, earlierPose, onset, walks] = [
    new Uint32Array(members.length),
    bytes(),
    bytes(),
    bytes(),
    bytes(),
  ];
  const [size, leastSize, isTraced] = [bytes(), bytes(), bytes()];
  const earlierWay = floats(2).fill(NaN);
  const [metres, periods] = [side / 128, last ? (tick - last.tick) / SLICES : 1];
  let old = 0;
  members.forEach((member, nth) => {
    at[3 * nth] = cornerOf(member.body, member.column, side, 0) + metres / 2;
    at[3 * nth + 1] = cornerOf(member.body, member.row, side, 1) + metres / 2;
    at[3 * nth + 2] = member.height / 2;
    while (last && last.body[old]! < member.body) old++;
    let { east, north, eastBefore, northBefore } = member;
    // A key or a leap brings no moves, but the showing before may tell them.
    if (!member.hasMoves && last?.body[old] === member.body) {
      const cells = (axis: number) =>
        Math.round((at[3 * nth + axis]! - last.at[3 * old + axis]!) / metres / periods);
      if (Math.max(Math.abs(cells(0)), Math.abs(cells(1))) * metres < TELEPORTED)
        ((east = eastBefore = cells(0)), (north = northBefore = cells(1)));
    }
    const eastward = east + eastBefore;
    const northward = north + northBefore;
    body[nth] = member.body;
    pose[nth] = earlierPose[nth] = member.pose;
    onset[nth] = member.onset;
    size[nth] = leastSize[nth] = notes?.sizes[nth] ?? GROWN;
    walks[nth] = Math.max(Math.abs(eastward), Math.abs(northward)) >= 2 && (east || north) ? 1 : 0;
    facing[nth] = walks[nth] ? Math.atan2(northward, eastward) : NaN;
    way[3 * nth] = east * metres;
    way[3 * nth + 1] = north * metres;

    if (last?.body[old] !== member.body) return;
    leastSize[nth] = Math.min(size[nth], last.size[old]!);
    const astray = (axis: number) =>
      Math.abs(at[3 * nth + axis]! - way[3 * nth + axis]! - last.at[3 * old + axis]!);
    if (Math.max(astray(0), astray(1)) >= TELEPORTED * periods) return;
    const sways = !walks[nth] && Math.abs(east) <= 1 && Math.abs(north) <= 1;
    for (let axis = 0; axis < 3; axis++) {
      const was = last.at[3 * old + axis]!;
      if (sways && axis < 2)
        at[3 * nth + axis]! +=
          Math.max(-metres / 2, Math.min(metres / 2, was - at[3 * nth + axis]!)) * (1 - PULL);
      way[3 * nth + axis] = (at[3 * nth + axis]! - was) / periods;
    }
    if (!walks[nth]) facing[nth] = last.facing[old]!;
    turn[nth] = between(last.facing[old]!, facing[nth]!);
    earlierPose[nth] = last.pose[old]!;
    isTraced[nth] = periods === 1 ? 1 : 0;
    for (let axis = 0; axis < 2 && isTraced[nth] && last.isTraced?.[old]; axis++)
      earlierWay[2 * nth + axis] = last.way[3 * old + axis]!;
  });
  const showing: Showing = {
    tick,
    body,
    at,
    way,
    isTraced,
    earlierWay,
    facing,
    turn,
    pose,
    earlierPose,
    onset,
    walks,
    size,
    leastSize,
  };
  if (notes?.leavers.size) showing.leavers = notes.leavers;
  // A newcomer comes as a speck.
  if (notes?.newcomers.size)
    goAlong(showing, notes.newcomers).forEach((stay, nth) => stay && (leastSize[nth] = 0));
  return showing;
}

/** Has each go as they were seen to, and for a third of a period more. */
function goAlong(showing: Showing, passages: Map<number, Passage>): Uint8Array {
  return (showing.stay = Uint8Array.from(showing.body, (body, nth) => {
    const passage = passages.get(body);
    if (!passage) return 0;
    const { thirds, way } = passage;
    if (thirds > 0) {
      showing.way.set([...way.map((quarters) => (0.75 * quarters) / thirds), 0], 3 * nth);
      showing.walks[nth] = 1;
    }
    return ((thirds + 1) * SLICES) / 3;
  }));
}

/** Those of one showing who are not in the next. */
export function leaversOf(last: Showing, next: Showing): Showing | undefined {
  const gone: number[] = [];
  for (let nth = 0, at = 0; nth < last.body.length; nth++) {
    while (next.body[at]! < last.body[nth]!) at++;
    if (next.body[at] !== last.body[nth]) gone.push(nth);
  }
  if (gone.length === 0) return undefined;
  const pick = (all: ArrayLike<number>, each = 1) =>
    gone.flatMap((nth) => Array.from({ length: each }, (_, axis) => all[each * nth + axis]!));
  const leavers: Showing = {
    tick: last.tick,
    body: Uint32Array.from(pick(last.body)),
    at: Float32Array.from(pick(last.at, 3)),
    way: Float32Array.from(pick(last.way, 3)),
    facing: Float32Array.from(pick(last.facing)),
    turn: Float32Array.from(pick(last.turn)),
    pose: Uint8Array.from(pick(last.pose)),
    earlierPose: Uint8Array.from(pick(last.earlierPose)),
    onset: Uint8Array.from(pick(last.onset)),
    walks: Uint8Array.from(pick(last.walks)),
    size: Uint8Array.from(pick(last.size)),
    leastSize: Uint8Array.from(pick(last.leastSize)),
  };
  if (next.leavers && last.tick + SLICES === next.tick) goAlong(leavers, next.leavers);
  return leavers;
}

/** Puts in what the fine layer says of some of its bodies: the quarter of their cell, and their facing. */
export function refine(
  showing: Showing,
  { side, members }: Slice,
  indices: Uint32Array,
  bytes: Uint8Array,
): void {
  const bend = (showing.bend ??= new Float32Array(2 * members.length));
  indices.forEach((nth, index) => {
    const [{ body, column, row }, byte] = [members[nth]!, bytes[index]!];
    for (let axis = 0; axis < 2; axis++) {
      const fine =
        cornerOf(body, axis ? row : column, side, axis) + ((((byte >> (2 * axis)) & 3) + 0.5) * side) / 512;
      showing.way[3 * nth + axis]! += fine - showing.at[3 * nth + axis]!;
      showing.at[3 * nth + axis] = fine;
      const earlier = showing.earlierWay?.[2 * nth + axis] ?? NaN;
      bend[2 * nth + axis] = BEND * (showing.way[3 * nth + axis]! - earlier) || 0;
    }
    const facing = ((byte & 0xf0) * Math.PI) / 128;
    showing.turn[nth] = between(showing.facing[nth]! - showing.turn[nth]!, facing);
    showing.facing[nth] = facing;
  });
}
