import { expect, test } from "vitest";
import { range } from "../src/maths.js";
import { Eye } from "../src/play/eye.js";

/** A wall as thin as any can be, along x = 10. */
const skyline = (x: number) => (x >= 10 && x <= 10.1 ? 6 : 0);

test("however the camera turns about a player by a wall, it stays on their side or clears the top", () => {
  const [eye, me] = [new Eye(), { x: 9, y: 0, z: 0 }];
  for (const nth of range(2_000)) {
    eye.follow(me, { yaw: nth * 0.05, pitch: (nth % 140) / 100, distance: 12 }, skyline, 1 / 60);
    const heightAtTheWall = 1.85 + ((eye.z - 1.85) * (10 - me.x)) / (eye.x - me.x);
    expect(eye.x < 10 || heightAtTheWall > 6).toBe(true);
  }
  range(120).forEach(() => eye.follow(me, { yaw: 0, pitch: 0, distance: 12 }, skyline, 1 / 60));
  expect(eye.x).toBeCloseTo(-3);
});

test("a free camera slides along a wall, and flies over it", () => {
  const eye = Object.assign(new Eye(), { x: 0, y: 0, z: 3 });
  const fly = (thrust: number[]) =>
    range(40).forEach(() => eye.fly(thrust, { yaw: 0.5, pitch: 0.24, distance: 0 }, skyline, 0.1));
  fly([0, 2.5, 0]);
  expect([eye.x < 9.8, eye.y > 20]).toEqual([true, true]);
  fly([0, 1, 1]);
  expect(eye.x).toBeGreaterThan(11);
});
