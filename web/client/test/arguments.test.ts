// A value that cannot be sent as it is gets an error, and nothing is sent in its place.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Client, intentOf } from "../src/index.js";
import { ADMISSION, Gates, pass } from "./gates.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test.each<["act" | "cue" | "follow" | "setCamera", unknown, RegExp]>([
  ["act", { emote: 16 }, /emote .* 0 to 15/],
  ["act", { emote: 17 }, /emote/],
  ["act", { emote: -1 }, /emote/],
  ["act", { emote: 1.5 }, /emote/],
  ["act", { emote: "wave" }, /emote must be a number/],
  ["act", { heading: NaN, pace: 1 }, /heading cannot be NaN/],
  ["act", { heading: null, pace: 1 }, /heading must be a number/],
  ["act", { facing: Infinity }, /facing/],
  ["act", { pace: NaN }, /pace/],
  ["act", { pace: -1 }, /pace is from 0 to 4/],
  ["act", { pace: 5 }, /pace is from 0 to 4/],
  ["act", { stance: "press", pace: 1.3 }, /pace is from 0 to 1/],
  ["cue", { topic: "song", tick: -0.5 }, /tick/],
  ["cue", { topic: "song", lasts: null }, /lasts/],
  ["cue", { topic: "song", data: "🎸".slice(0, 1) }, /surrogate/],
  ["follow", [2 ** 53 + 2], /player's number/],
  ["follow", [""], /player's number/],
  ["setCamera", { x: null, y: 1 }, /camera/],
])("%s refuses %o", async (call, value, complaint) => {
  const client = new Client(ADMISSION, { dial: new Gates(20).dial });
  await pass(4_000);
  const acted = vi.fn();
  client.subscribe((it) => it.kind === "acted" && acted());
  await expect(async () => client[call](value as never)).rejects.toThrow(complaint);
  expect(acted).not.toHaveBeenCalled();
  client.close();
});

test("any angle is taken, and so is a pace that only rounding puts out of range", () => {
  expect(intentOf({ heading: -Math.PI / 2, facing: 5 * Math.PI, pace: 4.000001, emote: 15 })).toEqual({
    heading: 192,
    facing: 128,
    pace: 200,
    deeds: 240,
  });
  expect(intentOf({ pace: -1e-9 }).pace).toBe(0);
});
