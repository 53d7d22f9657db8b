// The client never takes its host down. Whatever is thrown from its timer, or from a packet's handler, fails `pass`.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Renewal } from "../src/admission.js";
import { type Admission, Client, decode, dial, Ground, Malformed, type Slab } from "../src/index.js";
import { unsigned, venueTag } from "./bytes.js";
import { ADMISSION, DISPLACED, Gates, joined, message, pass } from "./gates.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test.each<[string, (client: Client) => unknown, boolean]>([
  ["a tick with its fraction", (it) => it.exact(it.tick()! - 20.5, 7), false],
  ["four beats at 128 bpm", (it) => it.cue({ topic: "a", lasts: 56.25, elapsed: 0.5 }), false],
  ["a cue that lasts for ever", (it) => it.cue({ topic: "a", lasts: Infinity }), false],
  ["an undefined tick", (it) => it.cue({ topic: "a", tick: undefined }), false],
  ["a tick that is no number", (it) => it.exact(NaN, 7), true],
  ["half a body", (it) => it.exact(100, 7.5), true],
  ["half a body's name", (it) => it.who(7.5), true],
  ["a cue that lasts less than no time", (it) => it.cue({ topic: "a", lasts: -1 }), true],
  ["a cue whose data is no text", (it) => it.cue({ topic: "a", data: {} as string }), true],
  ["a camera that is nowhere", (it) => it.setCamera({ x: NaN, y: 0 }), true],
  ["a friend with no number", (it) => it.follow([-1]), true],
  ["an unknown stance", (it) => it.act({ stance: "fly" as "walk" }), true],
])("%s is rounded or refused in its own call", async (_, call, isRefused) => {
  const client = await joined(new Gates(20));
  let refusal: unknown;
  void (async () => call(client))().catch((why) => (refusal = why));
  await pass(3_000);
  expect(refusal instanceof RangeError || refusal instanceof TypeError).toBe(isRefused);
});

test("a client that could not be made leaves nothing running", () => {
  expect(() => new Client({ ...ADMISSION, gates: [] })).toThrow(RangeError);
  expect(() => new Client(ADMISSION, { budgetKbit: 1 })).toThrow(RangeError);
  expect(vi.getTimerCount()).toBe(0);
});

test("a login service that throws, or gives what is no admission, is asked again", async () => {
  const gates = new Gates(20);
  const replies = [
    () => JSON.parse("<html>"),
    () => ({ error: "busy" }),
    () => ({ ...ADMISSION, ticket: "new" }),
  ];
  const client = new Client(ADMISSION, {
    dial: gates.dial,
    renew: () => replies.shift()!() as Promise<Admission>,
  });
  await pass(4_000);
  gates.refusesTicket = (ticket) => ticket !== "new";
  gates.close(DISPLACED);
  await pass(20_000);
  expect(client.admission.ticket).toBe("new");
});

test("a leave that meets an expired ticket is still carried out", async () => {
  const gates = new Gates(20);
  const client = new Client(ADMISSION, {
    dial: gates.dial,
    renew: async () => ({ ...ADMISSION, ticket: "new" }),
  });
  await pass(4_000);
  gates.refusesTicket = (ticket) => ticket !== "new";
  gates.dead.add("a:1").add("b:1");
  await pass(2_000);
  let hasLeft = false;
  void client.leave().then(() => (hasLeft = true));
  await pass(1_000);
  gates.dead.clear();
  await pass(30_000);
  expect(hasLeft).toBe(true);
});

test("a subscriber that throws is reported, and costs no call its answer", async () => {
  const [client, report] = [
    await joined(new Gates(20)),
    vi.spyOn(console, "error").mockImplementation(() => {}),
  ];
  client.subscribe((it) => {
    if (it.kind === "answer") throw new Error("a bug in the game");
  });
  const answer = client.act({});
  await pass(1_000);
  expect(await answer).toMatchObject({ answer: "Accepted" });
  expect(report).toHaveBeenCalledOnce();
  report.mockRestore();
});

test("a venue that cannot be read is not believed, and throws nothing", async () => {
  const venue = Uint8Array.of(1, 2, 3);
  const part = message(137, [
    ...unsigned(4, venueTag(venue)),
    ...unsigned(4, venue.length),
    ...unsigned(4, 0),
    ...venue,
  ]);
  const client = await joined(
    Object.assign(new Gates(20), { after: (kind: number) => (kind === 129 ? part : []) }),
  );
  expect(client.body).toBe(7);
  expect(client.cluster).toBe("00000000000000c1");
});

// What is kept of a venue, of cues and of the crowd is bounded by a count of messages.
test("a message that is longer than the protocol allows is refused", () => {
  const part = (bytes: number) => Uint8Array.from(message(137, Array<number>(bytes - 5).fill(0)));
  expect(decode(part(1_150))).toHaveLength(1);
  expect(() => decode(part(1_151))).toThrow(Malformed);
});

test("a partner whose port is out of range is one that cannot be reached", async () => {
  const gates = Object.assign(new Gates(20), { partner: "a:99999" });
  const client = new Client(ADMISSION, {
    dial: (route, listener) => (route.gate === "a:99999" ? dial : gates.dial)(route, listener),
  });
  await pass(4_000);
  expect(client.body).toBe(7);
});

test("slabs that are far larger than their venue fill no memory", () => {
  const corners: Slab["corners"] = [
    [0, 0],
    [30_000, 0],
    [30_000, 30_000],
    [0, 30_000],
  ];
  const slabs = Array<Slab>(500).fill({ footing: "floor", height: 1, slope: [0, 0], corners });
  const ground = new Ground({
    size: [10, 10],
    blocks: [],
    zones: [],
    terrain: { tag: 0, scenery: undefined, slabs },
  });
  expect(ground.floorAt(5, 5)).toBe(1);
});

test("a look-up that no gate answers fails, and does not say that the body is nobody's", async () => {
  const client = await joined(new Gates(20));
  for (let times = 0; times < 2; times++) {
    const outcome = client.who(7).catch((why) => why.reason);
    await pass(3_000);
    expect(await outcome).toBe("Unanswered");
  }
});

test("whenever a player leaves while they are joining, no body stays behind", async () => {
  for (let after = 0; after < 2_000; after += 100) {
    const gates = new Gates(150);
    let hasSaidLeave = false;
    gates.after = (kind) => ((hasSaidLeave ||= kind === 135), []);
    const client = new Client(ADMISSION, { dial: gates.dial });
    await pass(after);
    const left = client.leave();
    await pass(5_000);
    await left;
    expect(hasSaidLeave, `after ${after} ms`).toBe(gates.hellos.size > 0);
  }
});

test("a player who leaves while they are being turned away has left", async () => {
  const gates = Object.assign(new Gates(150), { isFull: true });
  for (const after of [400, 1_500]) {
    const client = new Client(ADMISSION, { dial: gates.dial });
    await pass(after);
    await Promise.all([client.leave(), pass(1_000)]);
  }
});

test("a leave from within the news of being turned away resolves", async () => {
  const client = new Client(ADMISSION, Object.assign(new Gates(20), { isFull: true }));
  const left = new Promise((resolve) =>
    client.subscribe(({ kind }) => kind === "turnedAway" && resolve(client.leave())),
  );
  await Promise.all([left, pass(2_000)]);
});

const rejection = (call: Promise<unknown>) => {
  const seen = vi.fn();
  call.catch(seen);
  return () => seen.mock.calls[0]?.[0];
};

test("a join gives up at gates that take the connection and say nothing, and does not come in later", async () => {
  const gates = new Gates(20);
  gates.dead.add("a:1").add("b:1");
  const why = rejection(Client.join(ADMISSION, gates));
  await pass(10_100);
  expect(why()?.reason).toBe("Unreachable");
  gates.dead.clear();
  await pass(10_000);
  expect(gates.hellos.size).toBe(0);
});

test("a join with an expired ticket says why the login service gave no other", async () => {
  const [gates, cause] = [Object.assign(new Gates(20), { refusesTicket: () => true }), new Error("401")];
  const why = rejection(Client.join(ADMISSION, { dial: gates.dial, renew: () => Promise.reject(cause) }));
  await pass(10_100);
  expect(why()).toMatchObject({ reason: "BadTicket", cause });
});

test.each([
  ["a leave", (it: Client) => it.leave(), 11_000],
  ["a cue", (it: Client) => it.cue({ topic: "a" }), 301_000],
])("%s settles though a refused ticket is never replaced", async (_, call, withinMs) => {
  const gates = new Gates(20);
  const client = new Client(ADMISSION, { dial: gates.dial, renew: () => new Promise(() => {}) });
  await pass(4_000);
  gates.refusesTicket = () => true;
  gates.close(DISPLACED);
  await pass(2_000);
  await expect(client.act({})).rejects.toMatchObject({ reason: "Renewing" });
  const why = rejection(call(client));
  await pass(withinMs);
  expect(why()?.reason).toBe("BadTicket");
});

test("a cache that gives a refused ticket back does not end the session", async () => {
  const gates = new Gates(20);
  let [admission, asked] = [ADMISSION, 0];
  const client = new Client(ADMISSION, { dial: gates.dial, renew: async () => (asked++, admission) });
  await pass(4_000);
  gates.refusesTicket = () => admission === ADMISSION;
  gates.close(DISPLACED);
  const kinds: string[] = [];
  client.subscribe((it) => void kinds.push(it.kind));
  await pass(120_000);
  expect(kinds).not.toContain("ended");
  expect(asked).toBeLessThan(20);
  admission = { ...ADMISSION, ticket: "new" };
  await pass(20_000);
  expect(kinds).toContain("connected");
});

test("a join whose refused ticket is only ever given back ends in time", async () => {
  const gates = Object.assign(new Gates(20), { refusesTicket: () => true });
  const why = rejection(Client.join(ADMISSION, { dial: gates.dial, renew: async () => ADMISSION }));
  await pass(10_100);
  expect(why()?.reason).toBe("BadTicket");
});

test("renewals that went well do not put off the one that an unreachable gate calls for", () => {
  const renewal = new Renewal();
  const ticket = (nth: number) => `.${btoa(JSON.stringify({ exp: 300 * nth }))}.`;
  for (let nth = 1, now = 0; nth <= 5; nth++) {
    while (!renewal.ask(now, ticket(nth), now)) now += 1_000;
    renewal.onReply(true);
  }
  renewal.onUnreachable(1_500_000);
  expect(renewal.ask(1_502_000, ticket(6), 1_502_000)).toBe(true);
});

test("asking backs off while a gate stays out of reach, and starts anew when the player's own is lost", () => {
  const renewal = new Renewal();
  let now = 0;
  const wait = () => {
    const began = now;
    renewal.onUnreachable(now);
    while (!renewal.ask(now, "t", undefined)) now += 100;
    renewal.onReply(true);
    return now - began;
  };
  renewal.onAccepted();
  expect(Array.from({ length: 6 }, wait).at(-1)).toBeGreaterThanOrEqual(16_000);
  renewal.onRedial();
  expect(wait()).toBeLessThanOrEqual(2_000);
});

test("one who is leaving is told so when they act, and not that inputs are open", async () => {
  const client = await joined(new Gates(20));
  void client.leave();
  await expect(client.act({})).rejects.toMatchObject({ reason: "Gone" });
  await expect(client.say(1)).rejects.toMatchObject({ reason: "Gone" });
  await pass(1_000);
});

test("what is no admission is refused as it is set, and the client plays on", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  for (const wrong of [undefined, { error: "busy" }, { ticket: "t", gates: [] }, { ticket: "t", gates: [1] }])
    expect(() => (client.admission = wrong as never)).toThrow();
  gates.close(DISPLACED);
  await pass(3_000);
  expect(client.admission).toBe(ADMISSION);
});

test("a venue that has come is still the next, once", async () => {
  const [client, told] = [await joined(new Gates(20)), vi.fn()];
  for (let times = 0; times < 2; times++) {
    void client.next("venue").then(told);
    await pass(1_000);
  }
  expect(told).toHaveBeenCalledOnce();
});

test.each([
  { who: "a player who is inside", waiter: undefined, withinMs: 91_000 },
  { who: "one who is at the front of the queue", waiter: { hasBody: true }, withinMs: 11_000 },
])("when no gate confirms the leave of $who, subscribers are told that the client has ended", async (it) => {
  const gates = Object.assign(new Gates(20), { waiter: it.waiter });
  const [client, ends] = [new Client(ADMISSION, { dial: gates.dial, queue: true }), [] as string[]];
  client.subscribe((update) => update.kind === "ended" && ends.push(update.reason));
  await pass(2_000);
  gates.dead.add("a:1").add("b:1");
  const why = rejection(client.leave());
  await pass(it.withinMs);
  expect([why()?.reason, ends]).toEqual(["Unreachable", ["Unreachable"]]);
});

test("every kind of call that is open when a leave goes unconfirmed is settled", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  gates.dead.add("a:1").add("b:1");
  const calls = [
    client.act({}),
    client.say(1),
    client.cue({ topic: "a" }),
    client.exact(1, 7),
    client.who(7),
  ];
  const whys = [...calls, client.numberOf("ann"), client.next("board"), client.leave()].map(rejection);
  await pass(91_000);
  expect(whys.map((why) => why()?.reason)).toEqual(whys.map(() => "Unreachable"));
});
