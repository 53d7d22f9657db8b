import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Client, type Cue, passedTick, Programme, UNTIL_REPLACED } from "../src/index.js";
import { unsigned } from "./bytes.js";
import { ADMISSION, Gates, joined, message, pass, SHOWN_OUT } from "./gates.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

function cueOf(number: number, tick: number, topic: string, lasts: number): Cue {
  return { number, by: 0, tick, lasts, elapsed: 0, topic, data: "" };
}

test("hours of moments, each on a topic of its own, cost no more for each cue than the first minutes did", () => {
  const programme = new Programme();
  programme.add(cueOf(1, 1, "song", UNTIL_REPLACED), 0);
  let looks = 0;
  // Two a second, as a performer may give them. Work is counted, not timed.
  for (let number = 2; number < 30_000; number++) {
    const cue = cueOf(number, 15 * number + 60, `moment ${number}`, 0);
    programme.add(new Proxy(cue, { get: (_, field: keyof Cue) => (looks++, cue[field]) }), 15 * number);
    if (looks > 200 * number) expect.fail(`cues were looked at ${looks} times for the first ${number}`);
  }
  expect(programme.holding("song", 15 * 30_000)?.number).toBe(1);
});

test("a cue that has ended still replaces one for an earlier tick that is told after it", () => {
  const programme = new Programme();
  programme.add(cueOf(1, 200, "song", 0), 100);
  for (let number = 2; number < 200; number++) programme.add(cueOf(number, 300, "lights", 0), 2_000);
  programme.add(cueOf(200, 190, "song", UNTIL_REPLACED), 2_000);
  expect(programme.holding("song", 2_000)).toBeUndefined();
});

test("however many moments there have been, none takes the place of a cue that holds", () => {
  const programme = new Programme();
  programme.add(cueOf(1, 1, "song", UNTIL_REPLACED), 0);
  for (let number = 2; number < 5_000; number++)
    programme.add(cueOf(number, number + 60, `moment ${number}`, 0), number);
  expect(programme.holding("song", 5_000)?.number).toBe(1);
});

test("a cue that a new generation has moved holds by its new tick", () => {
  const programme = new Programme();
  const [song, moved] = [cueOf(1, 100, "song", 50), cueOf(1, 400, "song", 50)];
  programme.add(song, 90);
  programme.move(moved, 390);
  expect([120, 420].map((tick) => programme.holding("song", tick))).toEqual([undefined, moved]);
});

test.each([0, 3_000])(
  "one who subscribes %d ms after joining is told the cue that holds, once",
  async (waitMs) => {
    const song = message(160, [
      ...[0, 1, 1].flatMap((it) => unsigned(8, it)),
      ...[...unsigned(4, 0), ...unsigned(8, 1), ...unsigned(4, UNTIL_REPLACED), ...unsigned(4, 0)],
      ...[...unsigned(2, 4), ...new TextEncoder().encode("song"), ...unsigned(2, 0)],
    ]);
    // It shares a packet with the pong that lets the player in.
    const gates = Object.assign(new Gates(20), { after: (kind: number) => (kind === 131 ? song : []) });
    const told: number[] = [];
    void Client.join(ADMISSION, gates).then(async (client) => {
      if (waitMs) await new Promise((done) => setTimeout(done, waitMs));
      for (const _ of ["lights", "sound"])
        client.subscribe((it) => it.kind === "cue" && told.push(it.cue.number));
    });
    await pass(10_000);
    expect(told).toEqual([1, 1]);
  },
);

test("a song holds though the ending that it replaced, for the same tick, is forgotten and then moved", () => {
  const programme = new Programme();
  programme.add(cueOf(2, 100, "song", 0), 90);
  programme.add(cueOf(3, 100, "song", UNTIL_REPLACED), 90);
  for (let number = 4; number < 80; number++) programme.add(cueOf(number, 200, "lights", 0), 150);
  programme.move(cueOf(2, 400, "song", 0), 500);
  programme.move(cueOf(3, 400, "song", UNTIL_REPLACED), 500);
  expect(programme.holding("song", 500)?.number).toBe(3);
});

/** A client whose gates show no tick, as when the venue waits, and a way to send it a cue so many ticks ahead of its clock. */
async function whileTheVenueWaits(cuesHad?: Uint8Array, cluster = 1) {
  const gates = new Gates(20);
  const client = await joined(Object.assign(gates, { cluster }, cuesHad && { cuesHad }));
  return { client, give: giver(client, gates), gates };
}

function giver(client: Client, gates: Gates) {
  let number = 0;
  return async (topic: string, ahead: number, lasts: number) => {
    const cue = message(160, [
      ...[number, ++number, number].flatMap((it) => unsigned(8, it)),
      ...[unsigned(4, 0), unsigned(8, Math.floor(client.tick()!) + ahead), unsigned(4, lasts)].flat(),
      ...[unsigned(4, 0), unsigned(2, topic.length), ...new TextEncoder().encode(topic), 0, 0].flat(),
    ]);
    gates.after = () => cue;
    await pass(100);
  };
}

test("each who subscribes while the venue waits is told the cues that only the clock has passed", async () => {
  const [{ client, give }, told] = [await whileTheVenueWaits(), [] as string[]];
  await give("song", 60, 240);
  await give("jump", 60, 0);
  for (const _ of ["lights", "sound"]) {
    await pass(14_000);
    client.subscribe((it) => it.kind === "cue" && told.push(it.cue.topic));
  }
  await pass(100);
  expect(told).toEqual(["song", "jump", "song", "jump"]);
});

test("the clock does not make a client forget the song that holds while the venue waits", async () => {
  const { client, give } = await whileTheVenueWaits();
  await give("song", -10, UNTIL_REPLACED);
  const stopsAt = client.tick()!;
  await give("song", 1_000, UNTIL_REPLACED);
  await pass(42_000);
  for (let nth = 0; nth < 64; nth++) await give("announcement", 60, 0);
  expect(client.holding("song", stopsAt)?.number).toBe(1);
});

test("a tick has passed once it is final, or further back than prediction goes", () => {
  const shown = { section: "Others" as const, tick: 100, views: [] };
  const final = { section: "Final" as const, tick: 90, views: [], digest: 0n };
  expect([[], [shown], [shown, final]].map(passedTick)).toEqual([0, 82, 90]);
});

test("a client that is given the last one's cues tells them as moved, also to those who subscribe late", async () => {
  const first = await whileTheVenueWaits();
  await first.give("song", -10, UNTIL_REPLACED);
  first.client.close();

  const { client, give } = await whileTheVenueWaits(first.client.cuesHad());
  await give("song", -10, UNTIL_REPLACED);
  await give("jump", 60, 0);
  const told: string[] = [];
  for (const _ of ["lights", "sound"])
    client.subscribe((it) => "cue" in it && told.push(`${it.kind} ${it.cue.topic}`));
  await pass(100);
  expect(told).toEqual(["cueMoved song", "cue jump", "cueMoved song", "cue jump"]);
  expect(client.holding("song")?.number).toBe(1);
});

test("a new client after a restore tells the last one's cues as moved, without being given them", async () => {
  const first = await whileTheVenueWaits();
  await first.give("song", -10, UNTIL_REPLACED);
  first.gates.close(SHOWN_OUT);
  await pass(100);

  const [{ client, give }, told] = [await whileTheVenueWaits(undefined, 2), [] as string[]];
  await give("song", -10, UNTIL_REPLACED);
  await give("jump", 60, 0);
  client.subscribe((it) => "cue" in it && told.push(`${it.kind} ${it.cue.topic}`));
  await pass(100);
  expect(told).toEqual(["cueMoved song", "cue jump"]);
});

test("a later subscriber is told no cue that has ended, though the client follows another", async () => {
  const first = await whileTheVenueWaits();
  await first.give("song", -10, UNTIL_REPLACED);
  first.client.close();

  const [gates, told] = [new Gates(20), [] as string[]];
  const client = new Client(ADMISSION, { dial: gates.dial, cuesHad: first.client.cuesHad() });
  client.subscribe(() => {});
  await pass(1_000);
  const give = giver(client, gates);
  // These gates show no tick, so only tick 0 has passed.
  await give("jump", -Math.floor(client.tick()!), 0);
  await give("news", -10, UNTIL_REPLACED);
  client.subscribe((it) => it.kind === "cue" && told.push(it.cue.topic));
  await pass(100);
  expect(told).toEqual(["news"]);
});

test("what is no record of cues is refused", () => {
  for (const cuesHad of [new Uint8Array(5), "bytes" as never])
    expect(() => new Client(ADMISSION, { cuesHad })).toThrow(/cuesHad/);
});
