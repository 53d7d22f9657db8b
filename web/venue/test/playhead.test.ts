import { expect, test } from "vitest";
import { Playhead } from "../src/watch/playhead.js";

const indexAt = (second: number) => ({
  format: 1,
  shows: [{ after: 0, through: 30 * second, time_ms: 1000 * second }],
});

/** A clip is listed `lateMs` after its end, and the index is fetched every 300 ms. Gives each picture's lag, and whether it moved. */
function watch(openedAt: number, lateMs: (now: number) => number) {
  const [playhead, pictures] = [new Playhead(), [] as { now: number; lag: number; isRunning: boolean }[]];
  for (let now = openedAt; now < 160_000; now += 20) {
    if ((now - openedAt) % 300 === 0) playhead.hear(indexAt(Math.floor((now - lateMs(now)) / 1000)), now);
    playhead.advance(now, Infinity);
    pictures.push({ now, lag: now - playhead.tick / 0.03, isRunning: playhead.isRunning });
  }
  return { pictures, jumps: playhead.jumps };
}

test("a live show is under 5 s behind, and neither stalls nor jumps, whenever it is opened", () => {
  for (let openedAt = 100_000; openedAt < 101_000; openedAt += 70) {
    const { pictures, jumps } = watch(openedAt, () => 600);
    expect([jumps, pictures.filter((it) => it.lag > 5_000 || !it.isRunning)]).toEqual([1, []]);
  }
});

test("after an outage, or an index that goes back, a live show is soon under 5 s behind again", () => {
  for (const outage of [1_000, 2_000, 4_000, 20_000]) {
    const { pictures } = watch(100_000, (now) => (now > 110_000 && now < 110_000 + outage ? 30_000 : 600));
    expect(pictures.filter((it) => it.now > 113_000 + outage && (it.lag > 5_000 || !it.isRunning))).toEqual(
      [],
    );
  }
});

test("a show that is over opens at its start, waits for its clips, pauses, and stops at its end", () => {
  const playhead = new Playhead();
  const tickAt = (now: number, loaded: number) => (playhead.advance(now, loaded), playhead.tick);
  playhead.hear(indexAt(20), 3_600_000);
  expect([tickAt(0, 0), tickAt(1000, 60), tickAt(2000, 180), tickAt(3000, 210)]).toEqual([30, 30, 30, 60]);
  playhead.togglePause();
  playhead.seek(500);
  expect([tickAt(4000, 600), tickAt(5000, 600)]).toEqual([500, 500]);
  playhead.togglePause();
  expect([tickAt(6000, 600), tickAt(60_000, 600), playhead.isAtEnd]).toEqual([500, 570, true]);
});

const named = (second: number, world: string, ...folders: [after: number, name: string][]) => ({
  ...indexAt(second),
  format: 2,
  world,
  folders: folders.map(([after, name]) => ({ after, name })),
});

test("the page starts afresh on the index of another world or another copy, wherever that ends", () => {
  for (const second of [20, 100, 101]) {
    for (const other of [named(second, "b", [0, "y"]), named(second, "a", [0, "x"], [300, "y"])]) {
      const playhead = new Playhead();
      playhead.hear(named(100, "a", [0, "x"]), 100_000);
      playhead.seek(900);
      const { jumps } = playhead;
      playhead.hear(other, 1000 * second);
      expect([playhead.index, playhead.isLive, playhead.tick]).toEqual([other, true, 30 * second - 78]);
      expect(playhead.jumps).toBeGreaterThan(jumps);
    }
  }
});

test("the playhead drops the old show as soon as a new world has an index, though that has no clip yet", () => {
  const playhead = new Playhead();
  playhead.hear(named(100, "a", [0, "x"]), 100_000);
  playhead.hear({ format: 2, world: "b", shows: [] }, 101_000);
  expect([playhead.show, playhead.shows]).toEqual([undefined, []]);
});

test("the playhead does not start afresh when the venue's clock restarts, nor on an older index from before that", () => {
  const [playhead, later] = [new Playhead(), named(101, "a", [0, "x"], [3000, "y"])];
  for (const index of [named(100, "a", [0, "x"]), later, named(99, "a", [0, "x"])])
    playhead.hear(index, 100_000);
  expect([playhead.index, playhead.jumps]).toEqual([later, 1]);
});
