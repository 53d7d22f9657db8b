import { expect, test } from "vitest";
import { type Cue, Programme, UNTIL_REPLACED } from "../src/index.js";

function cueOf(number: number, tick: number, topic: string, lasts: number): Cue {
  return { number, by: 0, tick, lasts, elapsed: 0, topic, data: "" };
}

test("hours of moments, each on a topic of its own, cost no more for each cue than the first minutes did", () => {
  const programme = new Programme();
  programme.add(cueOf(1, 1, "song", UNTIL_REPLACED), 0);
  let looks = 0;
  // Two a second, as a performer may give them. Work is counted, not timed.
  for (let number = 2; number < 30_000; number++) {
    const cue = cueOf(number, 15 * number + 60, `moment ${number}`, 0);
    programme.add(new Proxy(cue, { get: (_, field: keyof Cue) => (looks++, cue[field]) }), 15 * number);
    if (looks > 200 * number) expect.fail(`cues were looked at ${looks} times for the first ${number}`);
  }
  expect(programme.holding("song", 15 * 30_000)?.number).toBe(1);
});

test("a cue that has ended still replaces one for an earlier tick that is told after it", () => {
  const programme = new Programme();
  programme.add(cueOf(1, 200, "song", 0), 100);
  for (let number = 2; number < 200; number++) programme.add(cueOf(number, 300, "lights", 0), 2_000);
  programme.add(cueOf(200, 190, "song", UNTIL_REPLACED), 2_000);
  expect(programme.holding("song", 2_000)).toBeUndefined();
});
