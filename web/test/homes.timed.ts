// A real browser against the clock. These take minutes and need a computer with time to spare: `npm run timed`.
import type { Transport } from "quayside-client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Demo, PATIENCE_MS } from "./demo.js";
import { bystander, pause, Visitor } from "./home.js";
import { LEAVING_ONLY } from "./player.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
const TRANSPORTS: Transport[] = ["WebTransport", "WebSocket"];
let [demo, visitors] = [undefined as unknown as Demo, 0];
// Frames are full only in a crowd.
beforeAll(async () => void ((demo = await Demo.start(300)), await pause(10_000)));
afterAll(() => demo?.stop());

/** One who has been there for long enough to have a partner. */
async function settled(transport: Transport, delayMs = 10): Promise<Visitor> {
  const only = ({ line, admissions }: Visitor) => {
    if (admissions === 1) line.delayMs = { up: delayMs, down: delayMs };
    return LEAVING_ONLY[transport];
  };
  const visitor = await (await Visitor.join(demo, ++visitors, only)).playing();
  await pause(4_000);
  return visitor;
}

/** Plays through something, and gives what became of the inputs and the final ticks. */
async function playThrough(visitor: Visitor, trouble: () => Promise<unknown>) {
  const [since, stop] = [Date.now(), await visitor.wander()];
  await pause(1_000);
  await trouble();
  await stop();
  await pause(3_000);
  const inputs = await visitor.inputs(since);
  const refused = inputs.filter((it) => it.answer?.answer !== "Accepted").length;
  const changes = (await visitor.told("connected", since)).length;
  const outcome = { inputs: inputs.length, refused, changes, ...(await visitor.finals(since)) };
  console.log(expect.getState().currentTestName, JSON.stringify(outcome));
  expect(outcome.inputs).toBeGreaterThan(30);
  return outcome;
}

const gateOf = async (visitor: Visitor) => (await visitor.told("connected")).at(-1)!.gate;
const LINES = TRANSPORTS.flatMap((transport) => [20, 150].map((delayMs) => ({ transport, delayMs })));

test.each(LINES)(
  "over $transport from $delayMs ms, its gate stalls and dies",
  async ({ transport, delayMs }) => {
    const visitor = await settled(transport, delayMs);
    const outcome = await playThrough(visitor, async () => {
      for (const stallMs of [100, 250, 600, 100, 250, 600]) {
        const gate = await gateOf(visitor);
        demo.signalGate(gate, "SIGSTOP");
        await pause(stallMs);
        demo.signalGate(gate, "SIGCONT");
        await pause(4_000);
      }
      demo.signalGate(await gateOf(visitor), "SIGKILL");
      await pause(4_000);
    });
    expect(outcome).toMatchObject({ refused: 0, skipped: [] });
    expect(outcome.changes).toBeGreaterThan(0);
    expect(outcome.worstAgeMs - delayMs).toBeLessThanOrEqual(500);
  },
);

test.each(TRANSPORTS.flatMap((transport) => [50, 1_000].map((step) => ({ transport, step }))))(
  "over $transport, a download adds $step ms at a time to the way down, and costs no input",
  async ({ transport, step }) => {
    const visitor = await settled(transport);
    const clock = () => visitor.page.evaluate("quayside.link.timing.tickZero") as Promise<number>;
    const before = await clock();
    const outcome = await playThrough(visitor, async () => {
      for (; visitor.line.delayMs.down < 1_000; await pause(100)) visitor.line.delayMs.down += step;
      await pause(20_000);
    });
    expect(outcome.refused).toBe(0);
    expect(Math.abs((await clock()) - before)).toBeLessThan(15);
  },
);

test.each(TRANSPORTS)(
  "over %s, a path that has turned long still brings every final tick",
  async (transport) => {
    const visitor = await settled(transport);
    for (let ms = 10; ms <= 300; ms += 10, await pause(50)) visitor.line.delayMs = { up: ms, down: ms };
    await pause(10_000);
    expect((await playThrough(visitor, () => pause(16_000))).skipped).toEqual([]);
  },
);

test.each(TRANSPORTS)("over %s, a page is soon back after each outage, and walks on", async (transport) => {
  const [visitor, stateOf] = [await settled(transport), await bystander(demo, 1_000 + visitors)];
  const { body } = await visitor.hears("connected", 0);
  await visitor.page.keyboard.down("s");
  for (const [outageMs, withinMs] of [
    [3_000, 2_000],
    [9_000, 2_000],
    [45_000, 5_000],
    [20_000, 5_000],
  ] as const) {
    await pause(3_000);
    await visitor.line.goDown(async () => {
      await pause(outageMs);
      expect((await stateOf(body))!.intent.pace).toBe(0);
    });
    const returned = Date.now();
    const took = (await visitor.hears("connected", returned)).at - returned;
    console.log(`${transport}: back ${took} ms after an outage of ${outageMs} ms`);
    expect(took).toBeLessThan(withinMs);
    await pause(2_000);
    expect((await stateOf(body))!.intent.pace).toBeGreaterThan(0);
  }
});

test("a player who was away for too long is told that their place was not kept", async () => {
  const visitor = await settled("WebTransport");
  await visitor.freeze(() => pause(130_000));
  expect(await visitor.hears("ended", 0)).toMatchObject({ reason: "ShownOut" });
  await pause(500);
  expect(await visitor.words()).toContain("no longer in the venue");
});
