import { radians } from "./intent.js";

/** A body as a frame shows it, in the protocol's own integers. {@link figureOf} gives it in metres. */
export interface View {
  body: number;
  x: number;
  y: number;
  z: number;
  facing: number;
  pose: number;
  /** How much of its full radius it has, in eighths. Only a small body has this, and only in provisional state. */
  size?: number;
}

/** The size of a grown body. */
export const GROWN = 8;

/** A view in metres and radians. x runs east, y north, and z is the height of the body's lowest point. */
export interface Figure {
  x: number;
  y: number;
  z: number;
  facing: number;
  surfing: boolean;
  airborne: boolean;
  shoving: boolean;
  /** It is a performer's, and so is shown at any distance. */
  performer: boolean;
  emote: number;
  /** How much of its full radius it has, from 0 to 1. Give it to `buildOf`. */
  size: number;
}

export function figureOf({ x, y, z, facing, pose, size = GROWN }: View): Figure {
  return {
    x: x / 128,
    y: y / 128,
    z: z / 50,
    facing: radians(facing),
    surfing: (pose & 1) !== 0,
    airborne: (pose & 2) !== 0,
    shoving: (pose & 4) !== 0,
    performer: (pose & 8) !== 0,
    emote: pose >> 4,
    size: size / GROWN,
  };
}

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
