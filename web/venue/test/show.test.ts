import type { Cue } from "quayside-client";
import { expect, test } from "vitest";
import { Show } from "../src/play/show.js";
import { compose, SAMPLE_RATE } from "../src/sound/compose.js";

function showOf(...cues: Partial<Cue>[]): Show {
  const show = new Show();
  cues.forEach((cue, nth) =>
    show.add(
      { number: nth + 1, by: 0, tick: 300, lasts: 900, elapsed: 0, topic: "song", data: "", ...cue },
      0,
    ),
  );
  return show;
}

test("the beat counts from a song's first tick, also after a pause", () => {
  const show = showOf({ data: '{"bpm": 120}', elapsed: 45 });
  expect([show.at(299).song, show.at(300).beat, show.at(307.5).beat]).toEqual([undefined, 3, 3.5]);
});

test("only the operator's cue makes the page fetch an address", () => {
  const data = '{"url": "https://example.com/one.ogg"}';
  expect([0, 7].map((by) => showOf({ by, data }).song(300)!.source)).toEqual([
    "https://example.com/one.ogg",
    0,
  ]);
});

test.each([
  "null",
  "[]",
  "7",
  "{",
  '{"bpm": 1e9, "drive": {"valueOf": 1, "toString": 1}, "colour": "red;", "text": 3}',
])("a cue that says %s breaks nothing, and cannot make the lights strobe", (data) => {
  const show = showOf({ data }, { data, topic: "lights" }, { data, topic: "announcement" });
  const { beat, lights } = show.at(330);
  expect([beat <= 3, lights.drive, lights.colour.length, typeof show.banner(330)]).toEqual([
    true,
    0,
    7,
    "string",
  ]);
});

test("a jump is counted down over an announcement", () => {
  const show = showOf(
    { topic: "announcement", tick: 0, data: '{"text": "Hello"}' },
    { topic: "jump", lasts: 0 },
  );
  expect([200, 245, 290, 300, 400].map((tick) => show.banner(tick))).toEqual([
    "Hello",
    "Everybody jump in 3",
    "Everybody jump in 1",
    "JUMP!",
    "Hello",
  ]);
});

test("a song's chorus is loudest on the beat, and does not clip", () => {
  const [left] = compose(1, 128);
  const loudness = (beat: number) => {
    const from = Math.round((beat * 60 * SAMPLE_RATE) / 128);
    return Math.hypot(...left.subarray(from, from + 1_600)) / 40;
  };
  for (let beat = 32; beat < 96; beat++) expect(loudness(beat)).toBeGreaterThan(1.3 * loudness(beat - 0.15));
  expect(left.every((sample) => Math.abs(sample) <= 0.9)).toBe(true);
});

test("a jump that a restore has moved is called only if it has not been", () => {
  const jump = { by: 0, lasts: 0, elapsed: 0, topic: "jump", data: "" };
  const show = showOf({ ...jump, tick: 300 }, { ...jump, tick: 500 });
  expect(show.banner(300)).toBe("JUMP!");
  [9_300, 9_500].forEach((tick, nth) => show.move({ ...jump, number: nth + 1, tick }, 9_200));
  expect([9_300, 9_500].map((tick) => show.banner(tick))).toEqual(["", "JUMP!"]);
});

test.each([
  ["10", "10"],
  ["true", "true"],
  ["[1]", "[1]"],
  ['"Hello"', "Hello"],
  ['{"text": 3}', "3"],
  ["{Hello", "{Hello"],
])("an announcement of %s shows %s", (data, words) => {
  expect(showOf({ topic: "announcement", data }).banner(300)).toBe(words);
});

test("a performer can neither give a notice nor take the operator's down", () => {
  const show = showOf(
    { topic: "operator.notice", data: "Go east" },
    { topic: "operator.notice", data: "Go west", by: 7, tick: 310 },
  );
  expect(show.notice(320)).toBe("Go east");
});
