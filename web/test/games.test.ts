import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";

declare const quayside: Quayside;

vi.setConfig({ testTimeout: PATIENCE_MS });
const eventually = <T>(look: () => T | Promise<T>) =>
  expect.poll(look, { timeout: PATIENCE_MS / 2, interval: 200 });

test("a visitor sees the games that the operator loads, and their vote counts once", async () => {
  const [demo, browser] = await Promise.all([Demo.start(0), launchChromium()]);
  onTestFinished(async () => void (await Promise.all([demo.stop(), browser.close()])), PATIENCE_MS);
  const page = await browser.newPage({ viewport: { width: 640, height: 480 } });
  await page.goto(`${demo.url}/venue/?quality=0`);
  await demo.operate("rules", "load", join(import.meta.dirname, "../../scenarios/games.wasm"));
  for (const game of ["balls", "glow", "match", "vote"]) await demo.operate("cue", `rules.${game}`, "3");

  await eventually(() => page.evaluate(() => quayside.world.balls.length)).toBe(3);
  await eventually(() => page.evaluate(() => quayside.world.me!.pose >> 4)).toBeGreaterThan(8);
  await eventually(() => page.textContent("#score")).toContain("Pink 0 : Blue 0");
  const counts = () => page.locator("#vote span").allTextContents();
  await eventually(() => page.locator("#vote button").nth(1).isEnabled()).toBe(true);
  await eventually(() => page.locator("#vote button").nth(1).dispatchEvent("click").then(counts)).toContain(
    "1",
  );
  await page.locator("#vote button").nth(2).dispatchEvent("click");
  await demo.operate("cue", "rules.vote", "0");
  await eventually(() => page.locator("#vote button").nth(1).isEnabled()).toBe(false);
  expect(await counts()).toEqual(["0", "1", "0"]);
});
