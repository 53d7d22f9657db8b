// The gates' own QUIC against each browser's, on one connection that lives through one trouble after another.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as pause } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { describe, expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./chromium.js";
import { BUILD, PATIENCE_MS } from "./demo.js";
import { launchFirefox } from "./firefox.js";
import { Relay, type Trouble } from "./relay.js";

/** What the page has heard on its connection. */
interface Heard {
  frames: number[];
  echoes: number[];
  isTakenOver: boolean;
  ending?: string;
}
declare const session: { heard: Heard; transport: WebTransport; send(bytes: Uint8Array): void };

/** Runs in the page. It sends 20 numbered messages a second. */
async function connect([port, hash]: [number, number[]]): Promise<void> {
  const serverCertificateHashes = [{ algorithm: "sha-256", value: new Uint8Array(hash) }];
  const transport = new WebTransport(`https://127.0.0.1:${port}/play`, { serverCertificateHashes });
  await transport.ready;
  const [writer, reader] = [
    transport.datagrams.writable.getWriter(),
    transport.datagrams.readable.getReader(),
  ];
  const send = (bytes: Uint8Array) => void writer.write(bytes).catch(() => {});
  const heard: Heard = { frames: [], echoes: [], isTakenOver: false };
  Object.assign(window, { session: { heard, transport, send } });
  transport.closed.then(
    (info) => (heard.ending = info.reason),
    (error) => (heard.ending = String(error)),
  );
  let sent = 0;
  setInterval(() => send(Uint8Array.of(0, 0, ++sent >> 8, sent)), 50);
  const listen = async () => {
    for (;;) {
      const { buffer, byteOffset, length } = (await reader.read()).value as Uint8Array;
      const message = new DataView(buffer, byteOffset);
      (length === 4 ? heard.echoes : heard.frames).push(message.getUint32(0));
      if (length > 4) heard.isTakenOver = message.getUint32(4) === 1;
    }
  };
  listen().catch(() => {});
}

async function start(launch: () => Promise<Browser>, trouble: Trouble) {
  const gate = spawn(join(BUILD, "examples/echo"), { stdio: ["pipe", "pipe", "inherit"] });
  onTestFinished(() => void gate.kill());
  const [lines, said] = [createInterface(gate.stdout), [] as string[]];
  const [port, hash] = String(await once(lines, "line")).split(" ");
  lines.on("line", (line) => said.push(line));
  const [relay, browser] = [await Relay.before(Number(port)), await launch()];
  onTestFinished(() => browser.close(), PATIENCE_MS);
  const page = await browser.newPage();
  // Any page of this computer's may use WebTransport, the gate's "not found" too.
  await page.goto(`http://127.0.0.1:${port}/`);
  relay.trouble = trouble;
  await page.evaluate(connect, [relay.port, [...Buffer.from(hash!, "hex")]] as [number, number[]]);

  const heard = () => page.evaluate(() => session.heard);
  /** Waits for so many more frames, and a third as many echoes. Gives the frames. */
  const carries = async (count: number): Promise<number[]> => {
    for (const before = await heard(); ; await pause(100)) {
      const { frames, echoes, ending } = await heard();
      expect([ending, said]).toEqual([undefined, []]);
      const fresh = frames.slice(before.frames.length);
      if (fresh.length >= count && echoes.length - before.echoes.length >= count / 3) return fresh;
    }
  };
  return { page, relay, said, heard, carries };
}

describe.for([
  { name: "Chromium", launch: launchChromium },
  { name: "Firefox", launch: launchFirefox },
])("$name", { timeout: PATIENCE_MS }, ({ launch }) => {
  test("keeps its connection on a bad path, hears nothing twice, and is told why it is closed", async () => {
    const { page, relay, heard, carries } = await start(launch, { loss: 0.1, jitterMs: 80 });
    // The gate's first key update falls within these.
    const shuffled = await carries(200);
    expect(relay.lost).toBeGreaterThan(10);
    expect(shuffled).not.toEqual(shuffled.toSorted((a, b) => a - b));
    expect((await heard()).isTakenOver).toBe(true);

    for (const address of ["127.0.0.1", "127.0.0.2"]) {
      await relay.moveTo(address);
      // For longer than an address can stay in use without having been validated.
      await carries(120);
    }

    relay.trouble = { junk: true };
    await carries(60);

    relay.trouble = { loss: 1 };
    await pause(3_000);
    relay.trouble = {};
    await carries(60);

    // Half of what it needs. A gate that skipped no frames would build a queue of five seconds.
    relay.trouble = { kbitPerS: 150 };
    await carries(160);
    expect(relay.longestQueueMs).toBeGreaterThan(200);
    expect(relay.longestQueueMs).toBeLessThan(3_000);
    relay.trouble = {};
    await carries(60);

    await page.evaluate(() => session.send(new TextEncoder().encode("close")));
    while ((await heard()).ending === undefined) await pause(100);
    const { frames, echoes, ending } = await heard();
    expect(ending).toBe("as you wish");
    for (const numbers of [frames, echoes]) expect(new Set(numbers).size).toBe(numbers.length);
  });

  test("is heard to close its session", async () => {
    const { page, said, heard, carries } = await start(launch, {});
    await carries(30);
    expect((await heard()).isTakenOver).toBe(true);
    await page.evaluate(() => session.transport.close({ reason: "going home" }));
    while (said.length === 0) await pause(100);
    expect(said).toEqual(["left: going home"]);
  });
});

// It still sends one in each round trip. Unasked, it sends one for each frame.
test("Firefox holds its acknowledgements, as it is asked to", { timeout: PATIENCE_MS }, async () => {
  const { relay, heard, carries } = await start(launchFirefox, { oneWayMs: 60 });
  const bareAcks = async () => -(await heard()).echoes.length + relay.fromPlayer;
  await carries(30);
  const [before, frames] = [await bareAcks(), (await carries(150)).length];
  expect((await bareAcks()) - before).toBeLessThan(frames / 2);
});
