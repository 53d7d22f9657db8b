import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS, PROGRAM } from "./demo.js";
import { Visitor } from "./home.js";

const BOTS = 24;
const MARKUP = "<img src=x onerror=alert(1)>";

declare const quayside: Quayside;
/** Of each song that was handed to the sound card: when its first sample is, or would have been, heard. */
declare const downbeats: { at: number; loudness: number }[];

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
const eventually = <T>(look: () => T | Promise<T>) =>
  expect.poll(look, { timeout: PATIENCE_MS / 2, interval: 200 });

/** Runs in the page. It reads the sound card's clock for itself, and puts it on the computer's. */
function noteDownbeats(): void {
  Object.assign(window, { downbeats: [] });
  const { start } = AudioBufferSourceNode.prototype;
  AudioBufferSourceNode.prototype.start = function (when = 0, offset = 0) {
    const { contextTime, performanceTime } = (this.context as AudioContext).getOutputTimestamp();
    downbeats.push({
      at: performance.timeOrigin + performanceTime! + 1000 * (when - offset - contextTime!),
      loudness: Math.max(...this.buffer!.getChannelData(0).subarray(0, 2_000)),
    });
    start.call(this, when, offset);
  };
}

test("two players, 15 and 300 ms away, start a song within 20 ms of each other", async () => {
  const demo = await Demo.start(1);
  onTestFinished(() => demo.stop(), PATIENCE_MS);
  const pages = await Promise.all(
    [15, 300].map(async (ms) => {
      const { page } = await Visitor.join(
        demo,
        ms,
        ({ line }) => ((line.delayMs = { up: ms, down: ms }), {}),
      );
      await page.evaluate(noteDownbeats);
      await page.keyboard.press("x");
      // Each is a latecomer to the first song.
      await eventually(() => page.evaluate(() => downbeats.length)).toBeGreaterThan(0);
      expect(await page.evaluate(() => quayside.link.timing!.roundTripMs)).toBeGreaterThanOrEqual(2 * ms - 2);
      return page;
    }),
  );

  const skippedAt = Date.now();
  await demo.operate("set-list", "skip");
  const started = async (page: Page) =>
    (await page.evaluate(() => downbeats)).find((it) => it.at > skippedAt);
  for (const page of pages) await eventually(() => started(page)).toBeDefined();
  const [near, far] = await Promise.all(pages.map(started));
  console.log(`The far player's song starts ${(far!.at - near!.at).toFixed(1)} ms after the near one's.`);
  expect(Math.abs(far!.at - near!.at)).toBeLessThan(20);
  expect(near!.loudness).toBeGreaterThan(0.2);
  expect(far!.loudness).toBe(near!.loudness);

  await pages[0]!.getByRole("button", { name: "Mute", exact: true }).click();
  await pages[0]!.getByRole("button", { name: "Unmute" }).waitFor();
});

let demo: Demo, browser: Browser;
beforeAll(async () => {
  [demo, browser] = await Promise.all([
    Demo.start(BOTS, 2, PROGRAM, "--listen", "127.0.0.2"),
    launchChromium(),
  ]);
});
afterAll(() => Promise.all([browser?.close(), demo?.stop()]));

/** Runs in the page. Drawing in software can overload a busy computer's venue, which would then keep this very page out. */
function drawOnlyOnceInside(): void {
  const request = requestAnimationFrame;
  const drawIfInside = (draw: FrameRequestCallback): number =>
    request((now) => (typeof quayside === "object" && quayside.world.venue ? draw(now) : drawIfInside(draw)));
  window.requestAnimationFrame = drawIfInside;
}

/** As a phone does: over TLS, with the certificate accepted. The test fails if the page has an error. */
async function visit(query: string): Promise<Page> {
  const viewport = { width: 320, height: 480 };
  const page = await browser.newPage({ viewport, ignoreHTTPSErrors: true, hasTouch: true, isMobile: true });
  const complaints: string[] = [];
  page.setDefaultTimeout(PATIENCE_MS / 2);
  page.on("pageerror", (error) => complaints.push(String(error)));
  page.on("console", (it) => it.text().includes("THREE.") && complaints.push(it.text()));
  onTestFinished(async () => (await page.close(), expect(complaints).toEqual([])));
  await page.addInitScript(drawOnlyOnceInside);
  await page.goto(`${demo.outerUrl}/venue/?quality=0&${query}`);
  return page;
}

test("a friend lands beside whoever sent the link, follows them, and sees their name as text", async () => {
  const ann = await visit(`name=${encodeURIComponent(MARKUP)}&look=<b>red</b>&area=20,100,21,101`);
  await eventually(() => ann.inputValue("#invitation")).toContain("?beside=");
  const bob = await visit(new URL(await ann.inputValue("#invitation")).search.slice(1));

  await eventually(() => bob.locator("#tags .friend").allTextContents()).toEqual([
    expect.stringMatching(/^<img src=x onerror=alert\(1\)> · <b>red<\/b> · [0-3] m$/),
  ]);
  expect(await bob.locator("img, b").count()).toBe(0);
  await bob.locator("#tags .friend").dispatchEvent("click");
  await eventually(() => bob.locator("#tags .friend").count()).toBe(0);
});

test("a spectator sees the band and a visiting singer on the stage, and hears the singer's call", async () => {
  const [singer, spectator] = [await visit("role=performer&name=Ann"), await visit("role=spectator")];
  const onStage = () => {
    const { neighbours, people, directory } = quayside.world;
    const standing = neighbours.performers.filter((body) => people.rowOf(body)?.[2]! > 1.9);
    return standing.map((body) => directory.who(body)?.name).sort();
  };
  await eventually(() => spectator.evaluate(onStage)).toEqual([
    "Ann",
    "Imani",
    "Jun",
    "Nina",
    "Oskar",
    "Theo",
  ]);
  await eventually(() => spectator.evaluate(() => quayside.world.drawn)).toBeGreaterThan(BOTS);

  const called = spectator.evaluate(
    () =>
      new Promise((resolve) =>
        quayside.link.subscribe((it) => it.kind === "cue" && it.cue.by && resolve(it.cue.topic)),
      ),
  );
  await singer.getByRole("button", { name: "Call the crowd up" }).tap();
  expect(await called).toBe("jump");
});

test("the band's arms are drawn by the poses that it streams", async () => {
  const page = await visit("role=spectator");
  const gestures = () => {
    const { neighbours, people } = quayside.world;
    return neighbours.performers.map((body) => people.rowOf(body)?.[9]!).filter((it) => it >= 8);
  };
  await eventually(() => page.evaluate(gestures).then((it) => new Set(it).size)).toBe(5);
  const arms = () => page.evaluate(() => [...quayside.world.dancers.arms.subarray(0, 30)]);
  const before = await arms();
  const moved = (now: number[]) => Math.max(...now.map((it, nth) => Math.abs(it - before[nth]!)));
  await eventually(() => arms().then(moved)).toBeGreaterThan(0.3);
});

test("a name that is too long for a ticket is refused in words", async () => {
  const page = await visit(`name=${"é".repeat(30)}`);
  await eventually(() => page.innerText("#notice")).toMatch(/name.*48/);
});
