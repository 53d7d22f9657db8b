// The client never takes its host down. Whatever is thrown from its timer, or from a packet's handler, fails `pass`.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { type Admission, Client, dial, Ground, type Slab } from "../src/index.js";
import { Malformed, unsigned } from "../src/wire/bytes.js";
import { decode } from "../src/wire/down.js";
import { venueTag } from "../src/wire/venue.js";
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
