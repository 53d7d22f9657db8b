import { clipName } from "quayside-client";
import { afterEach, expect, test, vi } from "vitest";
import { fetchListed, IndexReader } from "../src/watch/files.js";

const FOLDER = "http://broadcast.invalid/";

afterEach(() => void vi.unstubAllGlobals());

test("a clip is in the last folder that begins before it, and in none in a broadcast of format 1", () => {
  const folders = [0, 60].map((after) => ({ after, name: `from${after}` }));
  expect([60, 90].map((last) => clipName(last, { format: 2, shows: [], folders }))).toEqual([
    "clips/from0/000000000060.bin",
    "clips/from60/000000000090.bin",
  ]);
  expect(clipName(60, { format: 1, shows: [] })).toBe("clips/000000000060.bin");
});

test("polls pass caches by only if the browser could otherwise keep an index", async () => {
  for (const [caching, mode] of [
    ["max-age=0, s-maxage=1", "default"],
    ["max-age=600", "no-store"],
    ["", "no-store"],
  ] as const) {
    const modes: unknown[] = [];
    vi.stubGlobal("fetch", async (_: URL, { cache }: RequestInit) => {
      modes.push(cache);
      return Response.json({ format: 1, shows: [] }, { headers: { "cache-control": caching } });
    });
    const reader = new IndexReader(FOLDER);
    await reader.read().then(() => reader.read());
    expect(modes).toEqual(["default", mode]);
  }
});

test("a listed clip is fetched though a cache keeps an early 404 for its address", async () => {
  const address = `${FOLDER}clip.bin`;
  vi.stubGlobal("fetch", async (url: URL) => new Response("x", { status: url.href === address ? 404 : 200 }));
  expect(await fetchListed(FOLDER, "clip.bin", new AbortController().signal)).toEqual(Uint8Array.of(120));
});
