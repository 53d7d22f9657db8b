// The view through each library, 150 ms each way from a real cluster of 1,000 bots, or QUAYSIDE_BOTS. docs/view.md says how to run it.
//
// Each program draws 2,400 frames, 16 ms apart. In frame 100 of every 200 it steps east and jumps, and ten frames later it
// stops. For each frame it prints: its time and its cost in seconds, the player's x and z, the bodies, and anybody's longest step.
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { type Admission, Client } from "quayside-client";
import { afterAll, beforeAll, beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { launchChromium } from "./chromium.js";
import { BUILD, Demo, PATIENCE_MS } from "./demo.js";
import { HomeLine } from "./line.js";
import { serve } from "./static-server.js";

type Frame = [time: number, cost: number, x: number, z: number, count: number, longest: number];

declare const game: Client;

const BOTS = Number(process.env.QUAYSIDE_BOTS ?? 1_000);
const work = mkdtempSync(join(tmpdir(), "quayside-view-"));
const env = { ...process.env, SOURCE: join(import.meta.dirname, "../.."), BUILD, LD_LIBRARY_PATH: BUILD };
const run = async (script: string, ...words: string[]) =>
  (await promisify(execFile)("bash", ["-ec", script, "-", ...words], { cwd: work, env })).stdout;
let demo: Demo;

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
beforeAll(async () => {
  await run(`
    cc -O2 "$SOURCE/crates/c/src/tests/time_view.c" -I"$SOURCE/crates/c/include" -L"$BUILD" -lquayside_c -lm -o time_view
    mcs -unsafe -optimize "$SOURCE"/unity/Runtime/*.cs "$SOURCE/unity/Tests~/TimeView.cs" -out:TimeView.exe`);
  demo = await Demo.start(BOTS);
});
beforeEach(() => demo.untilCalm());
afterAll(() => Promise.allSettled([demo?.stop()]).then(() => rmSync(work, { recursive: true })));

async function inTypeScript(admission: Admission): Promise<Frame[]> {
  const [client, frames] = [await Client.join(admission, { wholeCrowd: true }), [] as Frame[]];
  let last = new Map<number, number[]>();
  for (let frame = 0; frame < 2_400; frame++) {
    await setTimeout(16);
    const began = performance.now();
    const { count, body, position } = client.view(began);
    const [cost, drawn] = [performance.now() - began, new Map<number, number[]>()];
    let longest = 0;
    for (let nth = 0; nth < count; nth++) {
      const [at, old] = [[...position.subarray(3 * nth, 3 * nth + 3)], last.get(body[nth]!)];
      if (old) longest = Math.max(longest, Math.hypot(...at.map((it, axis) => it - old[axis]!)));
      drawn.set(body[nth]!, at);
    }
    last = drawn;
    frames.push([began / 1000, cost / 1000, position[0]!, position[2]!, count, longest]);
    if (frame % 200 === 100) void client.act({ pace: 1.4, jump: true });
    if (frame % 200 === 110) void client.act({});
  }
  return client.leave().then(() => frames);
}

const by = (program: string) => async (it: Admission) =>
  (await run(`exec ${program} "$@"`, it.gates[0]!, it.certificates![0]!, it.ticket))
    .trim()
    .split("\n")
    .map((line) => line.split(" ").map(Number) as Frame);

test.each([
  ["TypeScript", inTypeScript, 1],
  ["Rust", by('"$BUILD/examples/time_view"'), 2],
  ["C", by("./time_view"), 3],
  ["C#", by("mono TimeView.exe"), 4],
])("through %s a step and a jump show in the next frame, and nobody jumps", async (name, play, player) => {
  // In a corner, where nobody else moves them.
  const admission = await demo.admit(player, { area: [2, 150 + 2 * player, 3, 151 + 2 * player] });
  const line = await HomeLine.before(admission.gates);
  line.delayMs = { up: 150, down: 150 };
  const frames = await play({ ...admission, gates: [line.fronts.get(admission.gates[0]!)!] });

  const waits = [2, 3].map((column) =>
    [3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23].map((hundreds) => {
      const [acted, ...later] = frames.slice(100 * hundreds);
      return 1 + later.findIndex((it) => it[column]! > acted![column]! + 1e-4);
    }),
  );
  // A frame that the machine has held up may rightly show a longer step.
  const prompt = frames.filter((it, nth) => nth > 2 && it[0] - frames[nth - 2]![0] < 0.05);
  const longest = Math.max(...prompt.map((it) => it[5]));
  const costs = frames.slice(1_200).map((it) => 1000 * it[1]);
  const medianMs = costs.toSorted((one, other) => one - other)[600];
  console.log(
    name,
    JSON.stringify({ waits, longest, prompt: prompt.length, medianMs, bodies: frames.at(-1)![4] }),
  );
  expect(new Set(waits.flat())).toEqual(new Set([1]));
  expect(longest).toBeLessThan(0.3);
  expect(frames.at(-1)![4]).toBeGreaterThanOrEqual(BOTS);
});

/** Opens one of the client's examples in Chromium, waits for the whole crowd, and walks 2 m north by its keys. */
async function walkIn(example: string, admission: Admission, firstScript = "") {
  const root = mkdtempSync(join(work, "page-"));
  symlinkSync(join(import.meta.dirname, ".."), join(root, "web"));
  const [url, browser] = await Promise.all([serve(root), launchChromium()]);
  onTestFinished(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 800, height: 600 } });
  const imports = {
    "quayside-client": "/web/client/dist/index.js",
    "#websocket": "/web/client/dist/line/websocket.js",
    three: "/web/node_modules/three/build/three.module.js",
  };
  const body = `<script type=importmap>${JSON.stringify({ imports })}</script><canvas width=780 height=580></canvas>
    <script type=module>import { play } from "/web/client/examples/${example}"; ${firstScript};
    window.game = await play(${JSON.stringify(admission)}, document.querySelector("canvas"))</script>`;
  writeFileSync(join(root, "game.html"), body);
  page.on("pageerror", console.error);
  await page.goto(`${url}/game.html`);
  await page.waitForFunction((bots) => "game" in window && game.view().count > bots, BOTS, {
    timeout: 60_000,
  });
  const north = await page.evaluate(() => game.view().position[1]!);
  await page.keyboard.down("ArrowUp");
  await page.waitForFunction((north) => game.view().position[1]! > north + 2, north);
  return page;
}

test("the manual's game draws the whole crowd in Chromium, and walks by its keys", async () => {
  const page = await walkIn("crowd.js", await demo.admit(5, { area: [99, 44, 101, 46] }));
  const middle = () => [
    ...document.querySelector("canvas")!.getContext("2d")!.getImageData(390, 290, 1, 1).data,
  ];
  await expect.poll(() => page.evaluate(middle)).toEqual([255, 215, 0, 255]);
});

test("the three.js game draws the player among a crowd in Chromium, and walks by its keys", async () => {
  const keepPixels = `document.querySelector("canvas").getContext("webgl2", { preserveDrawingBuffer: true })`;
  const page = await walkIn("three.js", await demo.admit(6), keepPixels);
  const areGoldAndTealDrawn = () => {
    const pen = new OffscreenCanvas(780, 580).getContext("2d")!;
    pen.drawImage(document.querySelector("canvas")!, 0, 0);
    const redOverBlue = new Uint32Array(pen.getImageData(0, 0, 780, 580).data.buffer).map(
      (pixel) => 256 + (pixel & 255) - ((pixel >> 16) & 255),
    );
    return [redOverBlue.some((it) => it > 350), redOverBlue.some((it) => it < 200)];
  };
  await expect.poll(() => page.evaluate(areGoldAndTealDrawn)).toEqual([true, true]);
});
