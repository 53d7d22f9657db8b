import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { clipName } from "quayside-client";
import { expect, onTestFinished, test } from "vitest";
import type { Viewer } from "../venue/src/watch/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS, PROGRAM } from "./demo.js";
import { eventually, openPage, PHONE, press } from "./pages.js";
import { serve } from "./static-server.js";

declare const viewer: Viewer;

const BOTS = 40;

const tickOn = (page: Page) => page.evaluate(() => viewer.playhead.tick);

/** Runs in the page. */
function scene() {
  if (!("viewer" in window)) return;
  const { world, playhead, picture } = viewer;
  const names = world.neighbours.performers.map((body) => world.directory.who(body)?.name);
  const hasSong = world.show.song(playhead.tick) !== undefined;
  return {
    isShowing: picture!.isShowing,
    drawn: world.drawn,
    hasBand: names.length > 0 && names.every(Boolean),
    hasSong,
  };
}

const WHOLE_SHOW = { isShowing: true, drawn: BOTS, hasBand: true, hasSong: true };

test(
  "a visitor watches at the doors, gets in, and later replays the show from a static server",
  { timeout: 2 * PATIENCE_MS },
  async () => {
    const [demo, browser] = await Promise.all([Demo.start(BOTS), launchChromium()]);
    const movie = mkdtempSync(join(tmpdir(), "quayside-movie-"));
    onTestFinished(async () => {
      await Promise.all([browser.close(), demo.stop()]);
      rmSync(movie, { recursive: true });
    }, PATIENCE_MS);

    const live = await openPage(
      browser,
      `${await serve(join(demo.folder, "broadcast"))}/watch/index.html?quality=0`,
      PHONE,
    );
    await eventually(() => live.evaluate(scene)).toEqual(WHOLE_SHOW);
    await eventually(() => live.textContent("#line")).toBe("Live");
    const seen = await tickOn(live);
    await live.close();

    await demo.operate("close-doors");
    const visitor = await openPage(browser, `${demo.url}/venue/?quality=0&name=Ada`, PHONE);
    await eventually(() => visitor.frames()[1]?.evaluate(scene)).toMatchObject({
      isShowing: true,
      hasBand: true,
    });
    await demo.operate("open-doors");
    await eventually(() => visitor.getAttribute("body", "data-state")).toBe("playing");
    await eventually(() => visitor.frames().length).toBe(1);
    await visitor.close();

    const remake = async () => {
      await promisify(execFile)(PROGRAM, ["replay", demo.folder, "--broadcast", movie]);
      return JSON.parse(readFileSync(join(movie, "index.json"), "utf8"));
    };
    await eventually(async () => (await remake()).through).toBeGreaterThan(seen + 90);
    const index = await remake();
    const [{ after }] = index.shows;
    await demo.stop();

    const first = join(movie, clipName(after + 30, index));
    const sound = readFileSync(first);
    writeFileSync(first, sound.subarray(1));
    const later = await openPage(browser, `${await serve(movie)}/watch/index.html?quality=0&tick=0`, PHONE);
    await eventually(() => later.textContent("#notice")).toContain("no sound clip");
    const start = await tickOn(later);
    writeFileSync(first, sound);
    await eventually(() => tickOn(later)).toBeGreaterThan(start);

    await press(later, "Pause");
    const second = Math.ceil((seen - start) / 30);
    await later.fill("#seek", String(second));
    await eventually(() => later.evaluate(scene)).toMatchObject({
      ...WHOLE_SHOW,
      drawn: expect.toBeOneOf([BOTS, BOTS + 1]),
    });
    expect(await tickOn(later)).toBe(start + 30 * second);
    await press(later, "Play");
    await eventually(() => tickOn(later)).toBeGreaterThan(start + 30 * second);
  },
);
