import { afterEach, expect, test, vi } from "vitest";
import { Show } from "../src/play/show.js";
import { Music } from "../src/sound/music.js";

afterEach(() => void (vi.unstubAllGlobals(), vi.useRealTimers(), vi.restoreAllMocks()));

/** Plays a song of a minute, and waits another. Its server gives these answers, and then the last for ever. */
async function hear(...statuses: (number | "cut")[]) {
  vi.useFakeTimers();
  vi.spyOn(console, "warn").mockImplementation(() => {});
  const [start, askedAt] = [vi.fn(), [] as number[]];
  let tick = 0;
  class Node {
    playbackRate = { value: 1 };
    start = start;
    connect() {}
    stop() {}
  }
  class Card {
    state = "running";
    currentTime = 1;
    getOutputTimestamp = () => ({ contextTime: 1, performanceTime: 1000 });
    decodeAudioData = async (file: ArrayBuffer) => (file.byteLength ? {} : Promise.reject("no audio"));
  }
  vi.stubGlobal("AudioContext", Card).stubGlobal("GainNode", Node).stubGlobal("AudioBufferSourceNode", Node);
  vi.stubGlobal("fetch", async () => {
    const status = statuses[askedAt.push(tick) - 1] ?? statuses.at(-1);
    if (status === "cut") throw new TypeError("Failed to fetch");
    return { ok: status === 200, status, arrayBuffer: async () => new ArrayBuffer(status === 200 ? 1 : 0) };
  });
  const show = new Show();
  show.add({ number: 1, by: 0, tick: 60, lasts: 1800, elapsed: 0, topic: "song", data: '{"url": "a"}' }, 0);
  const music = new Music(show, (tick) => 1000 + (tick * 1000) / 30);
  for (; tick < 3660; tick += 3) (music.keepUp(tick), await vi.advanceTimersByTimeAsync(100));
  return { isHeard: start.mock.calls.length > 0, askedAt };
}

test("a song is heard though its first fetches fail", async () => {
  const { isHeard, askedAt } = await hear("cut", 503, 200);
  expect([isHeard, askedAt.length]).toEqual([true, 3]);
});

test("a song that never comes is asked for ever more seldom, and not after its end", async () => {
  const { askedAt } = await hear(404);
  expect(askedAt.length).toBeLessThan(10);
  expect(askedAt.at(-1)).toBeLessThan(1866);
});
