// A hidden page's timers run once a second. In Chromium, one that repeats or was set by another runs once a minute.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Client, type Dial } from "../src/index.js";
import { either } from "../src/line/dial.js";
import { message, unsigned } from "./bytes.js";
import { ADMISSION, pass } from "./gates.js";

/** What is not a timer of the page's: the network, and messages. */
let soon: (deed: () => void, ms: number) => void;

beforeEach(() => {
  vi.useFakeTimers();
  const [once, every] = [setTimeout, setInterval];
  let isInATimer = false;
  const asTimer = (deed: () => void) => () => {
    isInATimer = true;
    deed();
    isInATimer = false;
  };
  const aligned = (ms: number, grain: number) =>
    grain * Math.ceil((performance.now() + ms) / grain) - performance.now();
  soon = (deed, ms) => void once(deed, ms);
  vi.stubGlobal("setTimeout", (deed: () => void, ms = 1) =>
    once(asTimer(deed), aligned(ms, isInATimer ? 60_000 : 1_000)),
  );
  vi.stubGlobal("setInterval", (deed: () => void) => every(asTimer(deed), 60_000));
  vi.stubGlobal("document", { hidden: true });
  vi.stubGlobal(
    "MessageChannel",
    class {
      port1 = { onmessage: () => {}, close: () => (this.port1.onmessage = () => {}) };
      port2 = { postMessage: () => soon(() => this.port1.onmessage(), 1) };
    },
  );
});
afterEach(() => void (vi.unstubAllGlobals(), vi.useRealTimers()));

/** Gates that tell whoever says hello to come again after so long. It notes by how much each is overdue. */
function queue(againMs: number) {
  const overdue: number[] = [];
  let due = performance.now();
  const dial: Dial = (_, listener) => {
    let isOpen = true;
    soon(() => isOpen && listener.opened("WebSocket"), 80);
    return {
      close: () => void (isOpen = false),
      send(packet) {
        if (packet[0] !== 1) return;
        const reply = message(170, [
          ...packet.subarray(7, 11),
          ...[70, 9, againMs].flatMap((it) => unsigned(4, it)),
        ]);
        overdue.push(performance.now() - due);
        due = performance.now() + againMs;
        soon(() => isOpen && listener.received(Uint8Array.from(reply)), 40);
      },
    };
  };
  return { dial, overdue };
}

const droppingUdp: Dial = () => ({ send() {}, close() {} });

test.each([
  { where: "near the front", againMs: 3_000, hasUdp: true },
  { where: "far back", againMs: 20_000, hasUdp: true },
  { where: "far back, on a network that drops UDP,", againMs: 20_000, hasUdp: false },
])(
  "a fan who waits $where in a hidden page is never so late as to be passed over",
  async ({ againMs, hasUdp }) => {
    const { dial, overdue } = queue(againMs);
    const client = new Client(ADMISSION, { dial: hasUdp ? dial : either(droppingUdp, dial), queue: true });
    await pass(600_000);
    expect(overdue.length).toBeGreaterThan(600_000 / (againMs + 3_000));
    // The venue allows 6 s.
    expect(Math.max(...overdue)).toBeLessThan(3_000);
    client.close();
    await pass(2_000);
    expect(vi.getTimerCount()).toBe(0);
  },
);
