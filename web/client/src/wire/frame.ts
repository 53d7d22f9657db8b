import { Malformed, type Reader } from "./bytes.js";
import { PLACE_MASK, readList } from "./list.js";
import { GROWN, type View } from "./view.js";

export interface Scene {
  tick: number;
  views: View[];
}

/** How many bodies stand in one square of the coarse grid, and their mean velocity in 16ths of a m/s. */
export interface Cell {
  bodies: number;
  east: number;
  north: number;
}

/** A run of cells. They are numbered row by row, from the south-west. */
export interface Grid {
  cellMetres: number;
  columns: number;
  rows: number;
  first: number;
  cells: Cell[];
}

/** All but `Final` are provisional. `Own` and `Final` begin with the player's body. */
export type Section =
  | ({ section: "Own"; lastInput: number } & Scene)
  | ({ section: "Others" | "Farther" } & Scene)
  | ({ section: "Final"; digest: bigint } & Scene)
  | ({ section: "Grid" } & Grid);

const MOST_VIEWS = 63;
/** In a scene's tag: its views' sizes follow its list. */
const SIZED = 128;
const SECTIONS = ["Own", "Others", "Final", "Grid", "Farther"] as const;
const NOBODY: View = { body: 0, x: 0, y: 0, z: 0, facing: 0, pose: 0 };

/** What a scene is written against: the earlier scenes of its frame. */
interface Context {
  tick: number;
  lead?: View;
  base: View[];
}

export function readFrame(from: Reader): Section[] {
  const context: Context = { tick: 0, base: [] };
  return from.untilEnd(() => readSection(from, context));
}

function readSection(from: Reader, context: Context): Section {
  const tag = from.unsigned(1);
  const section = SECTIONS[(tag % SIZED) - 1];
  if (!section || (section === "Grid" && tag > SIZED)) throw new Malformed("a frame has an unknown section");
  const read = readContents(from, section, context);
  return tag > SIZED && "views" in read ? { ...read, views: withSizes(from, read.views) } : read;
}

function withSizes(from: Reader, views: View[]): View[] {
  const sizes: number[] = [];
  while (sizes.length < views.length) {
    const byte = from.unsigned(1);
    sizes.push(...new Array<number>(1 + (byte >> 4)).fill(byte & 15));
  }
  if (sizes.length > views.length || sizes.some((size) => size > GROWN))
    throw new Malformed("a scene's sizes do not fit its views");
  return views.map((view, nth) => (sizes[nth]! < GROWN ? { ...view, size: sizes[nth]! } : view));
}

function readContents(from: Reader, section: Section["section"], context: Context): Section {
  switch (section) {
    case "Own":
      return { section, lastInput: stepFrom(0, from), ...readScene(from, section, context) };
    case "Others":
    case "Farther":
      return { section, ...readScene(from, section, context) };
    case "Final":
      return { section, digest: from.big(), ...readScene(from, section, context) };
    case "Grid":
      return { section, ...readGrid(from) };
  }
}

function stepFrom(old: number, from: Reader): number {
  return Number(BigInt.asUintN(32, BigInt(old) + from.step()));
}

function readScene(from: Reader, section: Section["section"], context: Context): Scene {
  const tick = (context.tick += Number(from.step()));
  const [count, isNearest] = [from.unsigned(1), section === "Own" || section === "Final"];
  if (count > MOST_VIEWS) throw new Malformed(`a scene cannot have ${count} views`);
  const first = count > 0 && (isNearest || !context.lead) ? [readLead(from, context.lead ?? NOBODY)] : [];
  context.lead = first[0] ?? context.lead;
  const length = Number(from.step());
  if (length < 0) throw new Malformed("a list cannot have a negative length");
  const [lead, base] = [context.lead ?? NOBODY, isNearest ? context.base : []];
  const rest = readList(from.take(length), count - first.length, lead, base, section === "Farther");
  if (isNearest) context.base = rest;
  return { tick, views: [...first, ...rest] };
}

function readLead(from: Reader, old: View): View {
  return {
    body: stepFrom(old.body, from),
    x: stepFrom(old.x, from) & PLACE_MASK,
    y: stepFrom(old.y, from) & PLACE_MASK,
    z: stepFrom(old.z, from) & 0xffff,
    facing: from.unsigned(1),
    pose: from.unsigned(1),
  };
}

function readGrid(from: Reader): Grid {
  const cell = () => ({ bodies: from.unsigned(2), east: from.signed(1), north: from.signed(1) });
  return {
    cellMetres: from.unsigned(2),
    columns: from.unsigned(2),
    rows: from.unsigned(2),
    first: from.unsigned(2),
    cells: from.times(from.unsigned(1), cell),
  };
}
