import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";

declare const quayside: Quayside;

vi.setConfig({ testTimeout: PATIENCE_MS });
const eventually = <T>(look: () => T | Promise<T>) =>
  expect.poll(look, { timeout: PATIENCE_MS / 2, interval: 200 });

test("a visitor sees the games that the operator loads, their team and their vote, which counts once", async () => {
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
  // A word that comes late is refused.
  await eventually(async () => {
    await page.locator("#vote button").nth(1).dispatchEvent("click");
    return page.textContent("#vote-words");
  }).toContain("Your vote is counted");
  await page.locator("#vote button").nth(2).dispatchEvent("click");
  await eventually(() => page.textContent('#vote [aria-pressed="true"]')).toBe("Spring Tide 1");

  // Each new name brings the next body, so one of the two is odd and the other even.
  for (const name of ["Ann", "Bea"]) {
    const before = await page.evaluate(() => quayside.world.me!.body);
    await page.goto(`${demo.url}/venue/?quality=0&name=${name}`);
    await eventually(() => page.evaluate(() => quayside.world.me?.body ?? 0)).toBeGreaterThan(before);
    await eventually(() => page.evaluate(() => quayside.world.me!.pose >> 4)).toBeGreaterThan(8);
    const team = ["Pink", "Blue"][(await page.evaluate(() => quayside.world.me!.pose >> 4)) - 9];
    await eventually(() => page.textContent("#score")).toContain("You are");
    expect(await page.textContent("#score")).toContain(`You are ${team}`);
    expect(await page.textContent("#vote-words")).toContain("Your vote is counted");
  }

  await page.evaluate(() => quayside.link.say(3));
  await demo.operate("cue", "rules.vote", "0");
  await eventually(() => page.textContent("#vote-words")).toBe("The vote is closed");
  expect(await page.locator("#vote button").nth(1).isEnabled()).toBe(false);
  expect(await counts()).toEqual(["0", "1", "0"]);
});
