import { type Cell, type Grid, Ground, type Venue } from "quayside-client";
import { chance, range } from "../maths.js";

/** Steps of the R2 sequence, any first few of whose points are evenly spread. */
const [STEP_X, STEP_Y] = [0.7548776662466927, 0.5698402909980532];
const JITTER_METRES = 0.22;
const CLEARANCE = 0.2;
/** More are offered than are needed, so that blending does not leave a cell short. */
const SPOTS_PER_BODY = 1.5;

/** Stands in for somebody who is known only as part of a count. */
export interface Extra {
  id: number;
  x: number;
  y: number;
  z: number;
  /** The mean velocity of its cell. */
  vx: number;
  vy: number;
}

/** The coarse grid, and a crowd made up to match it. */
export class Census {
  readonly #venue: Venue;
  readonly #ground: Ground;
  #shape = { cellMetres: 1, columns: 0, rows: 0 };
  #cells: Cell[] = [];
  /** The share of each cell that can be stood on. */
  #open: number[] = [];

  constructor(venue: Venue) {
    [this.#venue, this.#ground] = [venue, new Ground(venue)];
  }

  get total(): number {
    return this.#cells.reduce((sum, cell) => sum + cell.bodies, 0);
  }

  learn({ cellMetres, columns, rows, first, cells }: Grid): void {
    if (this.#cells.length !== columns * rows || this.#shape.cellMetres !== cellMetres) {
      this.#shape = { cellMetres, columns, rows };
      this.#cells = range(columns * rows).map(() => ({ bodies: 0, east: 0, north: 0 }));
      const isOpen = (cell: number) => (nth: number) => this.#isOpen(...this.#spot(cell, nth));
      this.#open = range(columns * rows).map((cell) => range(64).filter(isOpen(cell)).length / 64);
    }
    cells
      .slice(0, Math.max(0, this.#cells.length - first))
      .forEach((cell, nth) => (this.#cells[first + nth] = cell));
  }

  /**
   * Each cell has an endless list of spots, and as many are taken as the density there asks for. So when a
   * count changes, a few come or go and the rest stay put. Density is blended between cells, to hide the
   * squares.
   */
  *extras(): Generator<Extra> {
    const { columns } = this.#shape;
    for (const [cell, { bodies, east, north }] of this.#cells.entries()) {
      const around = [-1, 0, 1].flatMap((dy) => [-1, 0, 1].map((dx) => cell + dy * columns + dx));
      const most = Math.max(...around.map((near) => this.#fill(near)));
      // Blending only says where in the cell they stand. Their number is the cell's own.
      for (let nth = 0, placed = 0; placed < bodies && nth < SPOTS_PER_BODY * most; nth++) {
        const [x, y] = this.#spot(cell, nth);
        if (nth >= SPOTS_PER_BODY * this.#fillAt(x, y) + 1 || !this.#isOpen(x, y)) continue;
        placed += 1;
        yield {
          id: cell * 65_536 + nth,
          x,
          y,
          z: this.#ground.floorAt(x, y) ?? 0,
          vx: east / 16,
          vy: north / 16,
        };
      }
    }
  }

  #spot(cell: number, nth: number): [number, number] {
    const { cellMetres, columns } = this.#shape;
    const along = (step: number, salt: number) => {
      const jitter = (chance(cell * 65_536 + nth * 2 + salt) * JITTER_METRES) / cellMetres;
      return (chance(cell * 2 + salt) + nth * step + jitter) % 1;
    };
    const [column, row] = [cell % columns, Math.floor(cell / columns)];
    return [(column + along(STEP_X, 0)) * cellMetres, (row + along(STEP_Y, 1)) * cellMetres];
  }

  /** How many a cell would hold at its present density, if all of it were open. */
  #fill(cell: number): number {
    return this.#open[cell] ? this.#cells[cell]!.bodies / this.#open[cell] : 0;
  }

  #fillAt(x: number, y: number): number {
    const { cellMetres, columns, rows } = this.#shape;
    const [u, v] = [x / cellMetres - 0.5, y / cellMetres - 0.5];
    let [sum, weights] = [0, 1e-9];
    for (let row = Math.max(0, Math.floor(v)); row <= Math.min(rows - 1, v + 1); row++) {
      for (let column = Math.max(0, Math.floor(u)); column <= Math.min(columns - 1, u + 1); column++) {
        const cell = row * columns + column;
        const weight = (1 - Math.abs(u - column)) * (1 - Math.abs(v - row)) * this.#open[cell]!;
        sum += weight * this.#fill(cell);
        weights += weight;
      }
    }
    return sum / weights;
  }

  #isOpen(x: number, y: number): boolean {
    const { blocks } = this.#venue;
    const covers = ({ rect }: Venue["blocks"][number]) =>
      x > rect[0] - CLEARANCE &&
      y > rect[1] - CLEARANCE &&
      x < rect[2] + CLEARANCE &&
      y < rect[3] + CLEARANCE;
    return this.#ground.floorAt(x, y, "fan") !== undefined && !blocks.some(covers);
  }
}
