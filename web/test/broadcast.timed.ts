// What a broadcast costs its page, and how far behind it is. docs/broadcast.md says how to make the files that this plays.
import { cpSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import type { Viewer } from "../venue/src/watch/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";
import { costOfAPicture, skipRasterising } from "./picture-cost.js";
import { serve } from "./static-server.js";

const { QUAYSIDE_BROADCAST: FOLDER, QUAYSIDE_SCREENSHOTS: SCREENSHOTS } = process.env;

declare const viewer: Viewer;
declare const rig: { rasterises: boolean };

async function watch(url: string) {
  const browser = await launchChromium();
  onTestFinished(() => browser.close(), PATIENCE_MS);
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  await page.addInitScript(skipRasterising);
  await page.goto(`${url}/watch/index.html?quality=3`);
  const plays = () => page.waitForFunction(() => viewer.playhead.isRunning, undefined, { polling: 10 });
  const photograph = async (name: string) => {
    await page.evaluate(() => (viewer.playhead.togglePause(), (rig.rasterises = true)));
    if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, timeout: PATIENCE_MS });
  };
  return plays().then(() => ({ page, plays, photograph }));
}

test.skipIf(!FOLDER)(
  "a full house plays in real time, and a seek takes under 2 s",
  { timeout: PATIENCE_MS },
  async () => {
    cpSync(join(import.meta.dirname, "../dist/pages"), FOLDER!, { recursive: true });
    const { page, plays, photograph } = await watch(await serve(FOLDER!));
    // The nearest to a reel's start, and the furthest.
    for (const tick of [330, 920, 630, 320]) {
      const began = performance.now();
      await page.evaluate((to) => viewer.playhead.seek(to), tick);
      await plays();
      console.log(`A seek to tick ${tick} took ${Math.round(performance.now() - began)} ms.`);
      expect.soft(performance.now() - began).toBeLessThan(2_000);
    }
    const zero = () => page.evaluate(() => viewer.playhead.timeOf(0));
    const before = await zero();
    for (let nth = 0; nth < 3; nth++) console.log(JSON.stringify(await costOfAPicture(page)));
    expect(await zero()).toBeCloseTo(before);
    expect(await page.evaluate(() => viewer.world.drawn)).toBe(40_000);
    await photograph("broadcast-full-house");
  },
);

test("a live broadcast is at most 5 s behind", { timeout: PATIENCE_MS }, async () => {
  const demo = await Demo.start(1000, 3);
  onTestFinished(() => demo.stop(), PATIENCE_MS);
  const [{ page, photograph }, lags] = [await watch(`${demo.url}/broadcast`), [] as number[]];
  while (lags.push(await page.evaluate(() => Date.now() - viewer.projector.timeMs)) < 150)
    await page.waitForTimeout(200);
  const known = lags.filter(Number.isFinite).map(Math.round);
  console.log(`From ${Math.min(...known)} to ${Math.max(...known)} ms behind, in ${known.length} looks.`);
  expect([known.length > 140, Math.max(...known) <= 5_000]).toEqual([true, true]);
  await photograph("broadcast-live");
});
