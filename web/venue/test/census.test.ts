import { expect, test } from "vitest";
import { Census } from "../src/play/census.js";

/** Three cells in a row, of which a block covers half of the first. */
function extras(...counts: number[]) {
  const census = new Census({
    size: [24, 8],
    blocks: [{ rect: [0, 0, 4, 8], height: 2 }],
    zones: [],
    terrain: { tag: 0, scenery: undefined, slabs: [] },
  });
  const cells = counts.map((bodies) => ({ bodies, east: 0, north: 0 }));
  census.learn({ cellMetres: 8, columns: 3, rows: 1, first: 0, cells });
  return [...census.extras()];
}

test("the far crowd is as many as the grid counts, and nobody stands in a block", () => {
  const xs = extras(150, 300, 20).map((extra) => extra.x);
  expect([0, 1, 2].map((cell) => xs.filter((x) => Math.floor(x / 8) === cell).length)).toEqual([
    150, 300, 20,
  ]);
  expect(Math.min(...xs)).toBeGreaterThan(4);
});

test("when a count changes a little, nearly everybody stays where they were", () => {
  const after = new Set(extras(150, 295, 20).map((extra) => JSON.stringify(extra)));
  expect(extras(150, 300, 20).filter((extra) => !after.has(JSON.stringify(extra))).length).toBeLessThan(15);
});
