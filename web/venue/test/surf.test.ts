import type { Figure } from "quayside-client";
import { expect, test, vi } from "vitest";
import { Surf } from "../src/play/surf.js";

const at = (x: number, more = {}) => ({ x, y: 0, ...more }) as Figure;
const CROWD = [0.4, 0.5, -0.4, -0.5].map((x) => at(x));

test.each([
  ["is carried", 1_000, { surfing: true }, [], true],
  ["is being lifted", 1_000, { airborne: true }, CROWD, true],
  ["has only just asked", 30, {}, CROWD, true],
  ["is lifted by nobody", 1_000, {}, CROWD, false],
  ["has come down on open ground", 30, {}, [], false],
])("the wish to surf of one who %s", (_, tick, pose, neighbours, lasts) => {
  const surf = Object.assign(new Surf(), { onHopeless: vi.fn() });
  surf.see(1, at(0), CROWD);
  surf.toggle();
  surf.see(tick, at(0, pose), neighbours);
  expect([surf.isWanted, surf.onHopeless.mock.calls.length]).toEqual([lasts, lasts ? 0 : 1]);
});

test("one who is lifted and let down again is told so, unless they asked to come down", () => {
  const surf = Object.assign(new Surf(), { onLetDown: vi.fn() });
  surf.see(1, at(0), CROWD);
  for (const tick of [10, 20]) {
    surf.toggle();
    surf.see(tick, at(0, { surfing: true }), CROWD);
    surf.see(tick + 1, at(0), CROWD);
  }
  expect(surf.onLetDown).toHaveBeenCalledTimes(1);
});
