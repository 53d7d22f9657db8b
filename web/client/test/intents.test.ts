// The latest intent holds, whatever became of the input that carried it.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Client, type Wish } from "../src/index.js";
import { ADMISSION, DISPLACED, Gates, joined, pass } from "./gates.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** The pace of the latest input that the venue has accepted, and when it was told. */
function watchPace(client: Client) {
  const [paces, held] = [new Map<number, number>(), { pace: 0, at: 0 }];
  client.subscribe((it) => {
    if (it.kind === "acted") paces.set(it.input.number, it.input.intent.pace);
    if (it.kind === "answer" && it.answer === "Accepted")
      Object.assign(held, { pace: paces.get(it.number), at: performance.now() });
  });
  return held;
}

const wish = (client: Client, it: Wish) => void client.act(it).catch(() => {});

test("a stop that is made while the ticket is being renewed is not lost", async () => {
  const gates = new Gates(20);
  const renew = async () => (
    await new Promise((done) => setTimeout(done, 2_000)),
    { ...ADMISSION, ticket: "new" }
  );
  const client = new Client(ADMISSION, { dial: gates.dial, renew });
  await pass(4_000);
  const held = watchPace(client);
  wish(client, { pace: 4 });
  await pass(500);
  gates.refusesTicket = (ticket) => ticket !== "new";
  gates.close(DISPLACED);
  await pass(500);
  wish(client, { pace: 0 });
  await pass(20_000);
  expect(held.pace).toBe(0);
});

test("a stop at the end of an outage is not lost, however many inputs are waiting", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  const held = watchPace(client);
  gates.dead.add("a:1").add("b:1");
  // The page sends one in each tick while the player runs and looks about.
  for (let nth = 0; nth < 1_030; nth++, await pass(34)) wish(client, { pace: 4, heading: nth / 30 });
  wish(client, { pace: 0 });
  await pass(5_000);
  gates.dead.clear();
  await pass(20_000);
  expect(held).toMatchObject({ pace: 0, at: expect.toSatisfy((at) => at > 0) });
});

test("a key that is pressed again during an outage walks on after it", async () => {
  const gates = new Gates(20);
  const client = await joined(gates);
  const held = watchPace(client);
  wish(client, { pace: 1.6 });
  await pass(1_000);
  gates.dead.add("a:1").add("b:1");
  // The venue ends the intent after 2 s.
  await pass(2_400);
  wish(client, { pace: 0 });
  await pass(100);
  wish(client, { pace: 1.6 });
  await pass(500);
  gates.dead.clear();
  const returned = performance.now();
  await pass(20_000);
  expect(held.at).toBeGreaterThan(returned);
});

test("no two words that are said at once share a tick, in which the rules would hear only the first", async () => {
  const client = await joined(new Gates(20));
  const answers = Array.from({ length: 100 }, () => client.say(1));
  await pass(2_000);
  const ticks = (await Promise.all(answers)).flatMap((it) => ("tick" in it ? [it.tick] : []));
  expect(new Set(ticks).size).toBe(100);
});
