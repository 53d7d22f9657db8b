// What the lines and the habits of real homes do to a client, in simulated time.
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { Client, type Dial } from "../src/index.js";
import { knockingFirst } from "../src/line/knock.js";
import { ADMISSION, AHEAD_MS, DISPLACED, Gates, joined, pass, play } from "./gates.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Joins with timers that come only this often. Packets still come at once, as they do to a hidden page. */
async function joinedWithTimersEvery(ms: number, gates: Gates): Promise<Client> {
  const every = setInterval;
  const slowed = vi.spyOn(globalThis, "setInterval");
  slowed.mockImplementationOnce(((run: () => void) => every(run, ms)) as typeof setInterval);
  const client = new Client(ADMISSION, gates);
  slowed.mockRestore();
  await pass(8_000);
  expect(client.body).toBe(7);
  return client;
}

test.each([
  { where: "a page that draws 9 pictures a second", ms: 111 },
  { where: "a hidden page", ms: 1_000 },
])("in $where, a gate that falls silent is left within seconds", async ({ ms }) => {
  const gates = new Gates(20);
  const client = await joinedWithTimersEvery(ms, gates);
  const updates: string[] = [];
  client.subscribe((it) => it.kind !== "frame" && updates.push(it.kind));
  gates.dead.add(gates.dialled[0]!);
  client.act({}).catch(() => {});
  await pass(5_000);
  expect(updates).toContain("connected");
});

test("a queue on the way down leaves inputs in time, and at the tick in which the player acts", async () => {
  const gates = new Gates(15);
  const client = await joined(gates);
  await play(client, 200);
  const wrong = { late: 0, backdated: 0 };
  for (let nth = 0; nth < 300; nth++) {
    gates.downQueueMs = Math.min(1_000, 50 * nth);
    const acted = Math.floor((performance.now() + AHEAD_MS) * 0.03);
    void client.act({}).then((it) => {
      if (it.answer !== "Accepted") wrong.late += 1;
      else if (it.tick < acted - 1) wrong.backdated += 1;
    });
    await pass(100);
  }
  await pass(5_000);
  expect(wrong).toEqual({ late: 0, backdated: 0 });
});

test("a stop that is refused as late is made again, or the body would walk on", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  const paces = new Map<number, number>();
  let holds = 0;
  client.subscribe((it) => {
    if (it.kind === "acted") paces.set(it.input.number, it.input.intent.pace);
    if (it.kind === "answer" && it.answer === "Accepted") holds = paces.get(it.number)!;
  });
  void client.act({ pace: 4 });
  await pass(500);
  gates.dead.add(gates.dialled[0]!);
  void client.act({ pace: 0 });
  await pass(400);
  gates.dead.clear();
  await pass(10_000);
  expect(holds).toBe(0);
});

test("every input is answered after an outage, in a browser whose datagrams hold 1,024 bytes", async () => {
  const gates = Object.assign(new Gates(20), { mostBytesUp: 1_024 });
  const client = await joined(gates);
  let unanswered = 0;
  gates.dead.add("a:1").add("b:1");
  for (; unanswered < 90; await pass(33)) (unanswered++, void client.act({}).then(() => unanswered--));
  gates.dead.clear();
  const dials = gates.dialled.length;
  await pass(60_000);
  expect({ unanswered, hasSettled: gates.dialled.length - dials < 5 }).toEqual({
    unanswered: 0,
    hasSettled: true,
  });
});

test("a page that has stood still does not blame its gate for the packets that it has yet to read", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  const now = performance.now.bind(performance);
  const jump = vi.spyOn(performance, "now").mockImplementation(() => now() + 5_000);
  await pass(3_000);
  jump.mockRestore();
  expect([client.body, gates.dialled.length]).toEqual([7, 1]);
});

function ticketLasting(ms: number): string {
  return `a.${btoa(JSON.stringify({ exp: (performance.now() + AHEAD_MS + ms) / 1000 }))}.b`;
}

test("tickets are renewed before they expire, and no oftener than they need to be", async () => {
  const gates = new Gates(20);
  const renew = vi.fn(async () => ({ ...ADMISSION, ticket: ticketLasting(20_000) }));
  const client = new Client(await renew(), { dial: gates.dial, renew });
  for (let second = 0; second < 60; second++, await pass(1_000))
    expect(JSON.parse(atob(client.admission.ticket.split(".")[1]!)).exp * 1000).toBeGreaterThan(
      performance.now() + AHEAD_MS + 3_000,
    );
  expect(renew.mock.calls.length).toBeLessThan(8);
});

test("a ticket that is refused at a reconnect is replaced, and the session and its inputs go on", async () => {
  const gates = new Gates(20);
  let issued = 0;
  const issue = async () => ({ ...ADMISSION, ticket: `new ${++issued}` });
  const renew = vi.fn(issue).mockRejectedValueOnce(new Error("down"));
  const client = new Client(ADMISSION, { dial: gates.dial, renew });
  await pass(4_000);
  gates.refusesTicket = (ticket) => ticket !== "new 1";
  gates.close(DISPLACED);
  await pass(50);
  const [answer, back] = [client.act({}), client.next("connected")];
  await pass(5_000);
  expect([(await back).resumed, (await answer).answer]).toEqual([true, "Late"]);

  gates.refusesTicket = () => true;
  gates.close(DISPLACED);
  const ending = expect(client.next("connected")).rejects.toThrow("Sign in again");
  await pass(10_000);
  await ending;
  expect(renew).toHaveBeenCalledTimes(5);
});

test("a fan at a full door outlasts any number of tickets, if each new one is good", async () => {
  const gates = new Gates(20);
  let good = 0;
  gates.isFull = true;
  gates.refusesTicket = (ticket) => ticket !== `${good}`;
  const renew = async () => ({ ...ADMISSION, ticket: `${good}` });
  const client = new Client(await renew(), { dial: gates.dial, renew });
  for (; good < 6; good++) await pass(15_000);
  gates.isFull = false;
  await pass(15_000);
  expect(client.body).toBe(7);
});

/** How many handshakes an outage costs a browser that knocks first, and how long after it the player is back. */
async function knockThrough(outageMs: number, gates: Gates) {
  const silent: Dial = () => ((failed += 1), { send() {}, close() {} });
  let failed = 0;
  const dial = knockingFirst(
    (route, listener) => (gates.dead.size > 0 ? silent : gates.dial)(route, listener),
    // As TCP does, it tries again after a second, and then after twice as long each time.
    async () => {
      for (let waitMs = 1_000; gates.dead.size > 0; waitMs *= 2) {
        if (waitMs > 64_000) return false;
        await new Promise((resolve) => setTimeout(resolve, waitMs));
      }
      // TCP, TLS and the request take a round trip each.
      return new Promise((resolve) => setTimeout(resolve, 6 * gates.delayMs, true));
    },
  );
  const client = new Client(ADMISSION, { dial });
  await pass(80 * gates.delayMs);
  gates.dead.add("a:1").add("b:1");
  await pass(outageMs);
  gates.dead.clear();
  const [returned, back] = [performance.now(), client.next("connected").then(() => performance.now())];
  await pass(10_000);
  return { failed, backMs: (await back) - returned };
}

test.each([
  { outageMs: 9_000, withinMs: 2_000 },
  { outageMs: 45_000, withinMs: 5_000 },
  { outageMs: 280_000, withinMs: 5_000 },
])("an outage of $outageMs ms costs too few handshakes for Chromium to mind", async (it) => {
  const { failed, backMs } = await knockThrough(it.outageMs, new Gates(50));
  // Seven would make it wait up to a second.
  expect(failed).toBeLessThanOrEqual(7);
  expect(backMs).toBeLessThan(it.withinMs);
});

// What is left of bug 87: the knock takes three round trips before the handshake can begin.
// `test.fails` takes any error, so a passing test beside it plays the same story and bounds the miss.
describe.each([
  { handshakeTrips: 2, outageMs: 55_823, atWorstMs: 5_600 },
  { handshakeTrips: 3, outageMs: 82_791, atWorstMs: 6_700 },
])("from 300 ms away, with a handshake of $handshakeTrips round trips", (it) => {
  const backMs = async () => {
    const gates = Object.assign(new Gates(300), { handshakeTrips: it.handshakeTrips });
    return (await knockThrough(it.outageMs, gates)).backMs;
  };
  test.fails("the player is back within 5 s too", async () => expect(await backMs()).toBeLessThan(5_000));
  test(`the player is back within ${it.atWorstMs} ms`, async () =>
    expect(await backMs()).toBeLessThan(it.atWorstMs));
});

/** How long after an outage a player hears a gate again, if connections try ever more seldom meanwhile, as TCP's do. */
async function backOverTcp(delayMs: number, outageMs: number): Promise<number> {
  const gates = Object.assign(new Gates(delayMs), { handshakeTrips: 3 });
  let [isDown, returned, back] = [false, Infinity, Infinity];
  const onceUp = (waitMs: number, then: () => void): unknown =>
    isDown ? setTimeout(() => onceUp(2 * waitMs, then), waitMs) : then();
  const oneWay = () => {
    const held: (() => void)[] = [];
    return (arrive: () => void) => {
      if (held.push(arrive) === 1) onceUp(200 + 2 * delayMs, () => held.splice(0).forEach((it) => it()));
    };
  };
  const dial: Dial = (route, listener) => {
    const [up, down] = [oneWay(), oneWay()];
    let [line, isOpen] = [undefined as ReturnType<Dial> | undefined, true];
    const received = (packet: Uint8Array) =>
      down(() => {
        if (!isOpen) return;
        if (returned < Infinity) back = Math.min(back, performance.now());
        listener.received(packet);
      });
    onceUp(1_000, () => isOpen && (line = gates.dial(route, { ...listener, received })));
    return {
      send(packet) {
        const copy = packet.slice();
        up(() => line?.send(copy));
      },
      close: () => ((isOpen = false), line?.close()),
    };
  };
  new Client(ADMISSION, { dial });
  await pass(12_000);
  isDown = true;
  await pass(outageMs);
  [isDown, returned] = [false, performance.now()];
  await pass(10_000);
  return back - returned;
}

test("over TCP a player who is 40 ms away is back within 2 s of an outage of 9 s", async () => {
  expect(await backOverTcp(40, 9_000)).toBeLessThan(2_000);
});

// More of bug 87: TCP's next try can come a second or two after the line is back.
test.fails("over TCP one who is 255 ms away is too", async () => {
  expect(await backOverTcp(255, 9_000)).toBeLessThan(2_000);
});

test("over TCP one who is 255 ms away is back within 2.9 s", async () => {
  expect(await backOverTcp(255, 9_000)).toBeLessThan(2_900);
});

test("a gate whose handshake has failed is dialled again only once it answers a knock, or has a new certificate", async () => {
  const [handshake, listener] = [
    vi.fn(() => ({ send() {}, close() {} })),
    { opened() {}, received() {}, closed() {} },
  ];
  let isThere = false;
  const dial = knockingFirst(handshake, async () => isThere);
  const counts = [];
  for (const certificate of ["old", "old", "new", "new"]) {
    const line = dial({ gate: "a:1", certificates: [certificate], plainWebSocket: false }, listener);
    isThere = counts.length === 3;
    await pass(5_000);
    line.close();
    counts.push(handshake.mock.calls.length);
  }
  expect(counts).toEqual([1, 1, 2, 3]);
});
