// To whom a client shows its ticket (SECURITY.md).
import { readFileSync } from "node:fs";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { type Admission, Client, type Dial } from "../src/index.js";
import { dialWebSocket } from "../src/line/websocket.js";
import { Gates, pass } from "./gates.js";

const CASES = readFileSync(
  new URL("../../../crates/client/src/client/tests/hosts.txt", import.meta.url),
  "utf8",
);
const [, GIVEN = [], ...VERDICTS] = CASES.trim()
  .split("\n")
  .map((line) => line.split(" "));
const ADMISSION: Admission = { ticket: "t", gates: GIVEN };

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void (vi.useRealTimers(), vi.unstubAllGlobals()));

const naming = (partner?: string) => Object.assign(new Gates(20), { partner });

test.each(VERDICTS)(
  "with no pinned certificate, is a named partner dialled? %s: %s",
  async (may, address) => {
    const gates = naming(address);
    const client = new Client(ADMISSION, gates);
    await pass(3_000);
    expect(client.body).toBe(7);
    expect(gates.dialled.slice(1).includes(address!)).toBe(may === "yes");
  },
);

test("a pattern is never dialled", async () => {
  const gates = naming();
  GIVEN.forEach((gate) => gates.dead.add(gate));
  new Client(ADMISSION, gates);
  await pass(60_000);
  expect(new Set(gates.dialled)).toEqual(new Set(GIVEN.filter((gate) => !gate.startsWith("*"))));
});

test("a partner that is not on the list sends the client to the login service for a newer one", async () => {
  const renew = vi.fn(async () => ADMISSION);
  new Client(ADMISSION, { dial: naming("new.example.com:1").dial, renew });
  await pass(4_000);
  expect(renew).toHaveBeenCalled();
});

test("a partner that refuses the ticket sends the client to the login service for a newer one", async () => {
  const [gates, renew] = [naming(GIVEN[0]), vi.fn(async () => ({ ...ADMISSION, ticket: "new" }))];
  const client = new Client(ADMISSION, { dial: gates.dial, renew });
  gates.refusesTicket = (ticket, asPartner) => asPartner && ticket !== "new";
  await pass(10_000);
  expect([client.body, client.admission.ticket, renew.mock.calls.length]).toEqual([7, "new", 1]);
});

test.each([
  { ticket: "new", hasLostSeat: false },
  { ticket: "t", hasLostSeat: true },
])(
  "a change of gate keeps the partner's seat if a dropped key's ticket is replaced: %o",
  async ({ ticket, hasLostSeat }) => {
    const [gates, replies] = [naming("a.example.com:5000"), [] as number[]];
    new Client(ADMISSION, { dial: gates.dial, renew: async () => ({ ...ADMISSION, ticket }) });
    await pass(4_000);
    gates.refusesTicket = (shown) => shown !== "new";
    gates.after = (kind) => (replies.push(kind), []);
    gates.dead.add(gates.dialled[0]!);
    await pass(1_300);
    expect([128, 129, 143].map((kind) => replies.includes(kind))).toEqual([false, !hasLostSeat, true]);
    await pass(3_000);
    expect(replies.includes(128)).toBe(hasLostSeat);
  },
);

test("with a pinned certificate any host is dialled, but not by a browser's WebSocket, which cannot pin", async () => {
  const [gates, urls] = [naming("thief.net:1"), [] as string[]];
  vi.stubGlobal("WebSocket", function (url: string) {
    urls.push(url);
  });
  const dial: Dial = (route, listener) => {
    dialWebSocket(route, { opened() {}, received() {}, closed() {} });
    return gates.dial(route, listener);
  };
  new Client({ ticket: "t", gates: ["a:1"], certificates: ["00"], plainWebSocket: true }, { dial });
  await pass(3_000);
  expect([gates.dialled, urls]).toEqual([["a:1", "thief.net:1"], ["ws://a:1/play"]]);
});
