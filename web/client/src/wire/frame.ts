import { Malformed, type Reader } from "./bytes.js";
import type { View } from "./view.js";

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

/** `Own` and `Others` are provisional. `Own` and `Final` begin with the player's body. */
export type Section =
  | ({ section: "Own"; lastInput: number } & Scene)
  | ({ section: "Others" } & Scene)
  | ({ section: "Final"; digest: bigint } & Scene)
  | ({ section: "Grid" } & Grid);

interface Anchor {
  x: number;
  y: number;
}

export function readFrame(from: Reader): Section[] {
  const anchor = { x: from.unsigned(3), y: from.unsigned(3) };
  return from.untilEnd(() => readSection(from, anchor));
}

function readSection(from: Reader, anchor: Anchor): Section {
  const section = from.oneOf(["Own", "Others", "Final", "Grid"] as const, 1);
  switch (section) {
    case "Own":
      return { section, lastInput: from.unsigned(4), ...readScene(from, anchor) };
    case "Others":
      return { section, ...readScene(from, anchor) };
    case "Final":
      return { section, digest: from.big(), ...readScene(from, anchor) };
    case "Grid":
      return { section, ...readGrid(from) };
  }
}

function readScene(from: Reader, anchor: Anchor): Scene {
  const [tick, width, count] = [from.unsigned(8), from.unsigned(1), from.unsigned(1)];
  if (![9, 10, 11, 13].includes(width)) throw new Malformed(`a record cannot be ${width} bytes wide`);
  return { tick, views: from.times(count, () => readView(from, width, anchor)) };
}

function readView(from: Reader, width: number, anchor: Anchor): View {
  const [z, facing, pose] = [from.unsigned(1), from.unsigned(1), from.unsigned(1)];
  const [lowX, lowY] = [from.unsigned(2), from.unsigned(2)];
  const body = from.unsigned(Math.min(4, width - 7));
  if (width < 13) {
    const nearest = (low: number, near: number) => near + (((low - near) << 16) >> 16);
    return { body, x: nearest(lowX, anchor.x), y: nearest(lowY, anchor.y), z, facing, pose };
  }
  const [highX, highY] = [from.unsigned(1), from.unsigned(1)];
  const [x, y] = [lowX + ((highX & 63) << 16), lowY + ((highY & 63) << 16)];
  return { body, x, y, z: z + ((highX >> 6) << 8) + ((highY >> 6) << 10), facing, pose };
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
