import { readFileSync } from "node:fs";
import { afterEach, expect, test, vi } from "vitest";
import {
  Client,
  intentOf,
  Layer,
  LiveView,
  Malformed,
  readVenue,
  type Update,
  type Venue,
  type Wish,
} from "../src/index.js";
import { ADMISSION, Gates, pass } from "./gates.js";

const ME = 7;
const HALL: Venue = {
  size: [100, 20],
  blocks: [],
  zones: [],
  terrain: { tag: 0, scenery: undefined, slabs: [] },
};

afterEach(() => void vi.useRealTimers());

/** The venue shows the player standing, so far east, with none of their inputs. */
function standing(tick: number, x = 10): Update {
  const views = [{ body: ME, x: x * 128, y: 10 * 128, z: 0, facing: 0, pose: 0 }];
  return { kind: "frame", sections: [{ section: "Own", tick, lastInput: 0, views }] };
}

function inTheHall(): LiveView {
  const view = new LiveView();
  view.hear({ kind: "venue", venue: HALL }, 0);
  view.hear({ kind: "connected", body: ME } as Update, 0);
  return view;
}

test("a change to the venue does not read its terrain again, and keeps its floors", () => {
  const corners: Venue["size"][] = [
    [0, 0],
    [8, 0],
    [0, 8],
  ];
  const slabs: Venue["terrain"]["slabs"] = [{ footing: "floor", height: 1, slope: [0, 0], corners }];
  const [view, terrain] = [new LiveView(), { tag: 5, scenery: undefined, slabs }];
  view.hear({ kind: "venue", venue: { ...HALL, terrain } }, 0);
  Object.defineProperty(slabs[0], "corners", { get: () => expect.unreachable() });
  view.hear({ kind: "venue", venue: { ...HALL, terrain, blocks: [{ rect: [20, 0, 22, 2], height: 2 }] } }, 0);
  expect([view.floorUnder(1, 1), view.floorUnder(21, 1)]).toEqual([1, 2]);
});

const own = (view: LiveView) => [...view.position.subarray(0, 3)] as [number, number, number];

test("at 150 ms each way a client's step and jump show in the next frame, and a late view knows of a key that is held", async () => {
  vi.useFakeTimers();
  const drawn = async (before: Wish, after?: Wish) => {
    const joining = Client.join(ADMISSION, new Gates(150));
    await pass(4_000);
    const client = await joining;
    client.act(before).catch(() => {});
    await pass(1_000);
    // These gates show no scenes, and their venue has no room.
    client.view().hear({ kind: "venue", venue: HALL }, 0);
    client.view().hear(standing(Math.floor(client.tick()!) - 5), client.tick()!);
    const first = own(client.view());
    if (after) client.act(after).catch(() => {});
    await pass(16);
    const [second, layer] = [own(client.view()), client.view().layer[0]];
    client.close();
    return { east: second[0] > first[0], up: second[2] > first[2] + 0.01, layer };
  };
  expect(await drawn({})).toEqual({ east: false, up: false, layer: Layer.own });
  expect(await drawn({}, { pace: 1.4, jump: true })).toEqual({ east: true, up: true, layer: Layer.own });
  expect(await drawn({ pace: 1.4 })).toEqual({ east: true, up: false, layer: Layer.own });
});

test("a refused step is taken back, and an accepted one is not", () => {
  const ends = (["Late", "Accepted"] as const).map((answer) => {
    const view = inTheHall();
    view.hear(standing(95), 100);
    view.hear({ kind: "acted", input: { number: 1, tick: 100, intent: intentOf({ pace: 4 }) } }, 100);
    view.hear({ kind: "answer", number: 1, answer, tick: 100 } as Update, 110);
    return own(view.draw(120, 0))[0];
  });
  expect(ends).toEqual([10, expect.closeTo(10.62, 1)]);
});

test("a view gives the floors and zones of a venue with a balcony", () => {
  const file = readFileSync(new URL("../../../venues/balcony.venue", import.meta.url), "utf8");
  const terrain = Buffer.from(/terrain = "(.*)"/.exec(file)![1]!, "base64");
  const head = new Int32Array([0, terrain.length, 40 * 65_536, 30 * 65_536, 0, 0]);
  const venue = readVenue(new Uint8Array(Buffer.concat([Buffer.from(head.buffer), terrain])));
  venue.blocks.push({ rect: [10, 10, 14, 12], height: 3, underside: 2.5 });
  const rect: [number, number, number, number] = [10, 24, 22, 30];
  venue.zones.push({
    name: "upstairs",
    rect,
    admits: [],
    calm: false,
    outline: [],
    heights: [3.5, Infinity],
  });
  const view = new LiveView();
  expect([view.floorUnder(12, 25), view.zonesAt(12, 25, 3.6)]).toEqual([undefined, []]);

  view.hear({ kind: "venue", venue }, 0);
  expect([0, 3.5, undefined].map((z) => view.floorUnder(12, 25, z)?.toFixed(1))).toEqual([
    "0.0",
    "3.6",
    "3.6",
  ]);
  expect([view.floorUnder(12, 11, 0), view.floorUnder(12, 11), view.floorUnder(50, 1)]).toEqual([
    0,
    3,
    undefined,
  ]);
  expect([0, 3.6].map((z) => view.zonesAt(12, 25, z))).toEqual([[], venue.zones]);
});

test("what is no time, place or venue is refused, and the view goes on as it was", () => {
  const view = inTheHall();
  view.hear(standing(95), 100);
  const slabs = [{ footing: "floor" as const, height: 1, slope: [0, 0] as [number, number], corners: [] }];
  const venue = { ...HALL, terrain: { ...HALL.terrain, slabs } };
  expect(() => view.hear({ kind: "venue", venue }, 100)).toThrow(Malformed);
  for (const call of [
    () => view.draw(NaN, 0),
    () => view.hear(standing(96), NaN),
    () => view.zonesAt(1, 1, NaN),
  ])
    expect(call).toThrow(RangeError);
  expect([own(view.draw(100, 0)), view.venue, view.indexOf(ME), view.indexOf(8)]).toEqual([
    [10, 10, 0],
    HALL,
    0,
    -1,
  ]);
  view.hear({ kind: "left" }, 101);
  expect(view.draw(101, 0).count).toBe(0);
});

test("a client that has been closed has no bodies in its view", async () => {
  vi.useFakeTimers();
  const joining = Client.join(ADMISSION, new Gates(15));
  await pass(4_000);
  const client = await joining;
  client.view().hear({ kind: "venue", venue: HALL }, 0);
  client.view().hear(standing(Math.floor(client.tick()!) - 5), client.tick()!);
  expect(client.view().count).toBe(1);
  client.close();
  expect(client.view().count).toBe(0);
});
