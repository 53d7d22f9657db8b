// What 40,000 cost the page's thread. docs/page.md says how to record the stream that this plays.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Showing } from "quayside-client";
import { expect, onTestFinished, test } from "vitest";
import { crowdDecoder } from "../client/test/session.js";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS, PROGRAM } from "./demo.js";
import { costOfAPicture, MEASURED_MS, skipRasterising } from "./picture-cost.js";

const { QUAYSIDE_FULL_HOUSE: RECORDING, QUAYSIDE_SCREENSHOTS: SCREENSHOTS } = process.env;

declare const quayside: Quayside;
declare const rig: { pictures: number; rasterises: boolean };

/** Through the client's own decoder, with each array as its type and its bytes. */
function decoded(file: Buffer): string {
  const [hear, showings, began] = [crowdDecoder(), [] as Showing[], process.cpuUsage()];
  for (let at = 0; at < file.length; at += 8 + file.readUInt32LE(at + 4)) {
    const [tick, bytes] = [file.readUInt32LE(at), file.subarray(at + 8, at + 8 + file.readUInt32LE(at + 4))];
    showings.push(...hear({ tick, piece: bytes[0] ? "Delta" : "Key", bytes }));
  }
  console.log(
    `Decoding, off the page's thread: ${(process.cpuUsage(began).user / 1000 / showings.length).toFixed(2)} ms a tick.`,
  );
  return JSON.stringify(showings.slice(showings.findIndex((it) => it.tick % 30 === 0)), (_, it) =>
    ArrayBuffer.isView(it) ? [it.constructor.name, Buffer.from(it.buffer).toString("base64")] : it,
  );
}

/** Runs in a worker of its own, and posts each showing in its tick, as the page's own worker would. */
const PLAYER = `onmessage = ({ data: { json, first } }) => {
  const array = ([type, bytes]) => new self[type](Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0)).buffer);
  const showings = JSON.parse(json, (_, it) => (typeof it[0] === "string" && it.length === 2 ? array(it) : it));
  let next = 0;
  setInterval(() => {
    const tick = (performance.timeOrigin + performance.now() - first.at) * 0.03;
    for (; next < tick; next++) postMessage({ ...showings[next % showings.length], tick: first.tick + next });
  }, 10);
}`;

/** Runs in the page. Frames, the band and cues stay real. The whole crowd is the recording's. */
function playInstead([source, json]: string[]): void {
  const { world, link } = quayside;
  const [add, worker] = [
    world.farCrowd.add.bind(world.farCrowd),
    new Worker(URL.createObjectURL(new Blob([source!]))),
  ];
  const tick = Math.ceil(link.tick / 30) * 30;
  world.farCrowd.add = () => {};
  worker.onmessage = ({ data }) => add(data);
  worker.postMessage({ json, first: { tick, at: performance.timeOrigin + link.timeOf(tick + 12) } });
}

test.skipIf(!RECORDING)(
  "a full house takes at most 4 ms of the page's thread in a picture",
  { timeout: 2 * PATIENCE_MS },
  async () => {
    const json = decoded(readFileSync(RECORDING!));
    const [demo, browser] = await Promise.all([
      Demo.start(300, 2, PROGRAM, "--pages", join(import.meta.dirname, "../dist/pages")),
      launchChromium(),
    ]);
    onTestFinished(async () => void (await Promise.all([browser.close(), demo.stop()])), PATIENCE_MS);
    const views = {
      pit: ["area=99,44,101,46", {}],
      stage: ["role=performer", {}],
      air: ["role=spectator", { x: 100, y: 215, z: 62, pitch: 0.75 }],
    } as const;
    for (const [name, [query, eye]] of Object.entries(views)) {
      const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
      await page.addInitScript(skipRasterising);
      await page.goto(`${demo.url}/venue/?quality=3&${query}`);
      await page.waitForFunction(() => quayside.picture!.isShowing, undefined, {
        polling: 100,
        timeout: PATIENCE_MS,
      });
      if ("pitch" in eye)
        await page.evaluate(
          ({ pitch, ...at }) => (
            Object.assign(quayside.picture!.eye, at),
            (quayside.controls.look.pitch = pitch)
          ),
          eye,
        );
      const without = await costOfAPicture(page);
      await page.evaluate(playInstead, [PLAYER, json]);
      // On a busy computer the worker takes many seconds to read the recording.
      await page.waitForFunction(() => quayside.world.drawn > 10_000, undefined, { timeout: PATIENCE_MS });
      await page.waitForTimeout(MEASURED_MS);
      const cost = await costOfAPicture(page);
      const [figures, count] = await page.evaluate(
        () => [quayside.picture!.figures, quayside.world.drawn] as const,
      );
      console.log(name, JSON.stringify({ count, cost, without, ...figures }));
      expect(count).toBe(40_000);
      expect.soft(cost.all - without.all).toBeLessThan(4);
      if (SCREENSHOTS) {
        await page.evaluate(() => (rig.rasterises = true));
        await page.screenshot({ path: `${SCREENSHOTS}/full-house-${name}.png`, timeout: PATIENCE_MS });
      }
      await page.close();
    }
  },
);
