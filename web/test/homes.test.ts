// What homes do to a real browser, as far as that is quick and needs no idle computer. `homes.timed.ts` has the rest.
import { sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { wishOf } from "quayside-client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Demo, PATIENCE_MS } from "./demo.js";
import { bystander, pause, Visitor } from "./home.js";
import { LEAVING_ONLY } from "./player.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo;
beforeAll(async () => void (demo = await Demo.start(0)));
afterAll(() => demo?.stop());

function ticketLasting(seconds: number, player: number): string {
  const claims = { sub: String(player), exp: Math.floor(Date.now() / 1000) + seconds };
  const parts = [{ alg: "EdDSA" }, claims].map((it) => Buffer.from(JSON.stringify(it)).toString("base64url"));
  const key = readFileSync(join(demo.folder, "keys/tickets.key"), "utf8");
  return `${parts.join(".")}.${sign(null, Buffer.from(parts.join(".")), key).toString("base64url")}`;
}

test("a body stops when its tab is closed in mid-stride", async () => {
  const [visitor, stateOf] = [await (await Visitor.join(demo, 1)).playing(), await bystander(demo, 100)];
  const { body } = await visitor.hears("connected", 0);
  // The body is there by the tick of an accepted input, which may be under half a second ago.
  const [isIn] = (await visitor.told("answer")).flatMap((it) => (it.answer === "Accepted" ? [it.tick] : []));
  const walks = async () => wishOf((await stateOf(body, isIn))!.intent).pace > 0;
  for (await visitor.page.keyboard.down("s"); !(await walks()););
  await visitor.page.close();
  // Being shown out after 90 s is no way to stop.
  for (let state; (state = await stateOf(body, isIn))?.intent.pace !== 0;) expect(state).toBeDefined();
});

test("where UDP lets a handshake through and then cuts the flow, the page takes to a WebSocket", async () => {
  const cut = ({ line }: Visitor) => ((line.dropsDatagram = (_, nth) => nth > 25), {});
  const visitor = await Visitor.join(demo, 2, cut);
  const transports = async () => (await visitor.told("connected")).map((it) => it.transport);
  while (!(await transports()).includes("WebSocket")) {
    expect((await transports()).length).toBeLessThan(10);
    await pause(200);
  }
});

test("a page whose ticket has run out, and whose gates have a new certificate, asks for the way in again", async () => {
  const stale = { ticket: ticketLasting(-1, 3), certificates: ["00".repeat(32)], plainWebSocket: false };
  const admissions = [stale, { ticket: stale.ticket }];
  const visitor = await Visitor.join(demo, 3, (it) => admissions[it.admissions - 1] ?? {});
  while (!(await visitor.words()).includes("from the venue")) {
    expect(await visitor.told("ended")).toEqual([]);
    await pause(200);
  }
  expect(visitor.admissions).toBeGreaterThan(2);
});

test.each(["WebTransport", "WebSocket"] as const)(
  "over %s, a page whose gate stalls is sent every final tick, by its partner",
  async (transport) => {
    const number = transport === "WebSocket" ? 5 : 4;
    const visitor = await (await Visitor.join(demo, number, () => LEAVING_ONLY[transport])).playing();
    // It may not have reached its partner yet, and a busy computer may have stalled more than the gate.
    for (let wasCovered = false; !wasCovered;) {
      await pause(1_000);
      const [since, { gate }] = [Date.now(), (await visitor.told("connected")).at(-1)!];
      await pause(200);
      demo.signalGate(gate, "SIGSTOP");
      const stalled = Date.now();
      const during = await pause(500).then(() => visitor.told("frame", stalled));
      demo.signalGate(gate, "SIGCONT");
      wasCovered = during.filter(({ sections }) => sections[0]?.section === "Final").length >= 10;
      await pause(1_000);
      if (wasCovered) expect((await visitor.finals(since)).skipped).toEqual([]);
    }
  },
);
