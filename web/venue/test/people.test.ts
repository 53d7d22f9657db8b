import { buildOf, type Showing, type Venue, type View } from "quayside-client";
import { expect, test } from "vitest";
import { Directory } from "../src/play/directory.js";
import { SPECK } from "../src/play/far-crowd.js";
import { Column, People, Pose, Sighting } from "../src/play/people.js";
import { World } from "../src/play/world.js";

const BODY = 60;
const PICTURES_A_TICK = 2;
const HALL: Venue = {
  size: [200, 100],
  blocks: [],
  zones: [],
  terrain: { tag: 0, scenery: undefined, slabs: [] },
};

/** Someone who goes east past a spectator's camera at 50 m, and is in its frames while they are within 4 m of it. */
function passerBy(speed: number, focusMetres: number, pose = 0, size = 8): Float32Array[] {
  const world = new World(new Directory({ who() {}, follow() {} }));
  const xAt = (tick: number) => 50 + (speed * (tick - 450)) / 30;
  const [floats, bytes] = [(...all: number[]) => Float32Array.from(all), (it: number) => Uint8Array.of(it)];
  const showing = (tick: number): Showing => ({
    ...{ tick, body: Uint32Array.of(BODY), at: floats(xAt(tick), 50, 0), way: floats(speed, 0, 0) },
    ...{ facing: floats(0), turn: floats(0), pose: bytes(pose), earlierPose: bytes(pose) },
    ...{ onset: bytes(0), walks: bytes(1), size: bytes(size), leastSize: bytes(size) },
  });
  const view = (tick: number): View => ({
    body: BODY,
    x: xAt(tick) * 128,
    y: 50 * 128,
    z: 0,
    facing: 0,
    pose,
    size,
  });
  const focus = { x: 50, y: 0, z: 2, yaw: Math.PI / 2, tilt: 0, metres: focusMetres };
  const rows: Float32Array[] = [];
  world.hear({ kind: "venue", venue: HALL }, 0);
  for (let tick = 150; tick < 800; tick++) {
    if (tick % 30 === 15) world.hear({ kind: "crowd", showing: showing(tick - 15) }, tick);
    const views = tick % 6 === 0 && Math.abs(xAt(tick) - 50) < 4 ? [view(tick)] : [];
    world.hear({ kind: "frame", sections: [{ section: "Farther", tick, views }] }, tick);
    for (let nth = 0; nth < PICTURES_A_TICK; nth++) {
      world.advance(tick + nth / PICTURES_A_TICK, 100, 1 / 30 / PICTURES_A_TICK, focus);
      if (tick < 300) continue;
      expect(world.drawn).toBe(1);
      rows.push((world.people.rowOf(BODY) ?? world.farCrowd.specks).slice());
    }
  }
  return rows;
}

test("a small body is drawn no larger than it is, from frames and from the whole crowd, in full and as a speck", () => {
  const [grown, half] = [buildOf(BODY), buildOf(BODY, 0.5)];
  expect([half.radius / grown.radius, half.height < grown.height / 3]).toEqual([0.5, true]);
  for (const row of passerBy(1.4, 1_000, 0, 4)) {
    expect(row[Column.radius]).toBeCloseTo(half.radius);
    expect(row[Column.height]).toBeCloseTo(half.height);
  }
  expect(passerBy(1.4, 10, 0, 4)[0]![SPECK - 1]).toBe(4 * 256);
});

test.each([
  [1.4, 1_000, 0.13],
  [4, 1_000, 0.26],
  [1.4, 10, 0.13],
  [4, 10, 0.26],
])(
  "one who passes by at %d m/s, with a focus of %d m, is one person throughout, who never jumps or goes back",
  (speed, focus, longestStep) => {
    const xs = passerBy(speed, focus).map((row) => row[Column.x]!);
    const steps = xs.slice(1).map((x, nth) => x - xs[nth]!);
    expect(Math.max(...steps)).toBeLessThan(longestStep);
    expect(Math.min(...steps)).toBeGreaterThan(-0.01);
    // They did change tier: far off they were drawn over 1.5 s late, and at the camera, much less.
    const lateSeconds = (tick: number) =>
      (50 - xs[(tick - 300) * PICTURES_A_TICK]!) / speed + (tick - 450) / 30;
    expect([310, 790].map((tick) => lateSeconds(tick) > 1.5)).toEqual([true, true]);
    expect(lateSeconds(470)).toBeLessThan(0.35);
  },
);

test("surfing and an emote show from afar as they do close by", () => {
  for (const row of passerBy(1.4, 1_000, 1 | (2 << 4))) {
    expect(
      [Column.recline, Column.raise, Column.emoting, Column.gesture].map((it) => Math.round(row[it]!)),
    ).toEqual([1, 1, 1, 2]);
  }
});

/** As the venue steps one: lifted upright, lying only after a second at head height, and upright again before sinking. */
function surferAt(tick: number): { z: number; pose: number } {
  const z = Math.max(0, Math.min(1.8, (tick - 300) / 30, (500 - tick) / 30));
  return { z, pose: (z > 0 ? Pose.airborne : 0) | (tick > 375 && tick < 440 ? Pose.surfing : 0) };
}

test.each([
  ["near", 0],
  ["far", 0],
  ["far", 10],
  ["far", 20],
])("a %s surfer is never drawn standing on heads, as they climb or as they let go (%d)", (tier, phase) => {
  const world = new World(new Directory({ who() {}, follow() {} }));
  const focus = { x: 50, y: 45, z: 2, yaw: Math.PI / 2, tilt: 0, metres: 1_000 };
  const [floats, bytes] = [(...all: number[]) => Float32Array.from(all), (it: number) => Uint8Array.of(it)];
  const showing = (tick: number): Showing => {
    const [now, before] = [surferAt(tick + phase), surferAt(tick + phase - 30)];
    const [z, zBefore] = [Math.floor(2 * now.z) / 2, Math.floor(2 * before.z) / 2];
    return {
      ...{ tick, body: Uint32Array.of(BODY), at: floats(50, 50, z), way: floats(0, 0, z - zBefore) },
      ...{ facing: floats(0), turn: floats(0), pose: bytes(now.pose), earlierPose: bytes(before.pose) },
      ...{ onset: bytes(0), walks: bytes(0), size: bytes(8), leastSize: bytes(8) },
    };
  };
  const drawn: [z: number, recline: number][] = [];
  world.hear({ kind: "venue", venue: HALL }, 0);
  for (let tick = 150; tick < 650; tick++) {
    const { z, pose } = surferAt(tick);
    const views = [{ body: BODY, x: 50 * 128, y: 50 * 128, z: z * 50, facing: 0, pose }];
    if (tier === "near") world.hear({ kind: "frame", sections: [{ section: "Farther", tick, views }] }, tick);
    else if (tick % 30 === 15) world.hear({ kind: "crowd", showing: showing(tick - 15) }, tick);
    world.advance(tick, 100, 1 / 30, focus);
    const row = world.people.rowOf(BODY);
    if (row) drawn.push([row[Column.z]!, row[Column.recline]!]);
  }
  const aloft = drawn.filter(([z]) => z > 1.3).map(([, recline]) => recline);
  expect(aloft.length).toBeGreaterThan(60);
  expect(Math.min(...aloft)).toBeGreaterThan(0.7);
  expect(drawn.at(-1)![1]).toBe(0);
});

test("10,000 whose numbers are scattered over a long night each keep a row of their own", () => {
  const [people, seen] = [new People(), new Sighting()];
  const bodyOf = (nth: number) => 1 + (Math.imul(nth, 0x9e37_79b1) >>> 1);
  for (const first of [0, 2_000, 4_000]) {
    people.begin(1 / 60, 0, 0);
    for (let nth = first; nth < first + 10_000; nth++)
      people.place(Object.assign(seen, { body: bodyOf(nth), x: nth }));
    expect(people.count).toBe(10_000);
    expect([first, first + 9_999].map((nth) => people.rowOf(bodyOf(nth))![Column.x])).toEqual([
      first,
      first + 9_999,
    ]);
  }
});
