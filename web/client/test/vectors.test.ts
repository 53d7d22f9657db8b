import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { CrowdDecoder } from "../src/crowd/decoder.js";
import type { Member } from "../src/crowd/model.js";
import { refine, type Showing, showingOf } from "../src/crowd/showing.js";
import { decodeFine, decodeSlice, type Slice } from "../src/crowd/slice.js";
import { type Build, buildOf, decode, encode, Malformed, type Up, viewOf, WholeCrowd } from "../src/index.js";
import { readVenue, venueTag } from "../src/wire/venue.js";

type Vector = { name: string; hex: string; messages: object[] };
const text = readFileSync(new URL("../../../docs/protocol-vectors.json", import.meta.url), "utf8");

/** The vectors write names with underscores, and numbers of 64 bits as strings. */
const vectors: Record<"up" | "down" | "malformed", Vector[]> & { venue: any; crowd: any[]; version: number } =
  JSON.parse(
    text.replace(/_([a-z])(?=\w*":)/g, (_, letter) => letter.toUpperCase()),
    (name, value) => {
      if (["player", "cluster", "digest", "echo", "session", "heard", "lacks", "part"].includes(name))
        return BigInt(value);
      if (name === "came" || name === "mark") return BigInt(value);
      if (name === "players") return value.map(BigInt);
      return !/hex$/i.test(name) && typeof value === "string" && /^\d+$/.test(value) ? Number(value) : value;
    },
  );

const bytes = (hex: string) => Uint8Array.from(Buffer.from(hex, "hex"));
const hex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");
const inUnits = ({ radius, height }: Build) => ({ radius: radius * 65_536, height: height * 65_536 });

test.each(vectors.up)("writes $name", (vector) => {
  expect(hex(encode(vector.messages as Up[]))).toBe(vector.hex);
});

test.each(vectors.down)("reads $name", (vector) => {
  const read = decode(bytes(vector.hex)).map((message) => ({
    ...message,
    ...("bytes" in message && { hex: hex(message.bytes) }),
    ...("fragments" in message && {
      fragments: message.fragments.map((it) => ({ ...it, hex: hex(it.bytes) })),
    }),
    ...("state" in message && {
      view: viewOf(message.state),
      state: { ...message.state, build: inUnits(buildOf(message.state.id)) },
    }),
  }));
  expect(read).toMatchObject(vector.messages);
});

// Kinds below 128 go to a gate, and a client skips them unread.
test.each(vectors.malformed.filter((vector) => bytes(vector.hex)[0]! >= 128))("refuses $name", (vector) => {
  expect(() => decode(bytes(vector.hex))).toThrow(Malformed);
});

test("reads the venue", () => {
  const description = bytes(vectors.venue.hex);
  const inUnits = JSON.stringify(readVenue(description), (_, it) =>
    typeof it === "number" ? it * 65_536 : it,
  );
  const { size, blocks, zones, slabs, tag } = vectors.venue;
  const terrain = { tag: expect.any(Number), scenery: "c0ffee00.glb", slabs };
  expect(JSON.parse(inUnits)).toEqual({ size, blocks, zones, terrain });
  expect(venueTag(description)).toBe(tag);
});

test("a packet with any one byte changed or cut off is read or refused, and does nothing worse", () => {
  for (const packet of vectors.down.map((vector) => bytes(vector.hex))) {
    for (const at of packet.keys()) {
      for (const damaged of [packet.slice(0, at), packet.with(at, 0), packet.with(at, 255)]) {
        try {
          decode(damaged);
        } catch (error) {
          expect(error).toBeInstanceOf(Malformed);
        }
      }
    }
  }
});

const membersOf = ({ members }: Slice) =>
  members.map(({ column, row, east, north, eastBefore, northBefore, hasMoves, ...rest }) => ({
    ...rest,
    cell: [column, row],
    moves: hasMoves
      ? [
          [east, north],
          [eastBefore, northBefore],
        ]
      : null,
  }));

test("decodes the whole crowd's keys, its deltas and its fine layer", () => {
  let held: Slice | undefined;
  for (const { tick, keyHex, deltaHex, fineHex, members, fines } of vectors.crowd) {
    const key = decodeSlice(tick, bytes(keyHex)) as Slice;
    expect(members.map((it: object) => ({ ...it, moves: null }))).toMatchObject(membersOf(key));
    const slice = deltaHex ? (decodeSlice(tick, bytes(deltaHex), held) as Slice) : key;
    expect(members).toMatchObject(membersOf(slice));
    const fine = decodeFine(slice, bytes(fineHex))!;
    expect(
      [...fine.indices].map((at, nth) => ({ body: slice.members[at]!.body, byte: fine.bytes[nth] })),
    ).toEqual(fines);
    held = slice;
  }
});

test("decodes the notes before a showing, refuses them if they are damaged, and draws the small small", () => {
  const noted = vectors.crowd.filter((it) => it.keyHex.startsWith("80"));
  expect(noted.length).toBeGreaterThan(3);
  for (const { tick, keyHex, sizes, newcomers, leavers } of noted) {
    const [piece, crowd] = [bytes(keyHex), new WholeCrowd()];
    const slice = decodeSlice(tick, piece) as Slice;
    const listed = [slice.notes!.newcomers, slice.notes!.leavers].map((all) =>
      [...all].map(([body, it]) => ({ body, ...it })),
    );
    expect(listed).toEqual([newcomers, leavers]);
    crowd.add(showingOf(slice));
    crowd.draw(tick);
    expect([...crowd.size.subarray(0, crowd.count)]).toEqual(sizes);
    for (let bit = 0; bit < 8 * (7 + piece[1]! + 256 * piece[2]!); bit++)
      expect(decodeSlice(tick, piece.with(bit >> 3, piece[bit >> 3]! ^ (1 << (bit & 7))))).toBeTypeOf(
        "string",
      );
  }
});

test("a piece of the whole crowd with any bit changed is refused, or means the same", () => {
  let held: Slice | undefined;
  const views = ({ members }: Slice) => members.map((it) => [it.body, it.column, it.row, it.height, it.pose]);
  for (const { tick, keyHex, deltaHex, fineHex } of vectors.crowd) {
    const truth = decodeSlice(tick, bytes(deltaHex || keyHex), held) as Slice;
    for (const piece of [keyHex, deltaHex].map(bytes)) {
      for (let bit = 0; bit < 8 * piece.length; bit++) {
        const slice = decodeSlice(tick, piece.with(bit >> 3, piece[bit >> 3]! ^ (1 << (bit & 7))), held);
        if (typeof slice !== "string") expect(views(slice)).toEqual(views(truth));
      }
    }
    const fine = bytes(fineHex);
    for (let bit = 0; bit < 8 * fine.length; bit++)
      expect(decodeFine(truth, fine.with(bit >> 3, fine[bit >> 3]! ^ (1 << (bit & 7))))).toBeUndefined();
    held = truth;
  }
});

test("draws one who has left until the showing that lacks them", () => {
  const slice = decodeSlice(vectors.crowd[0].tick, bytes(vectors.crowd[0].keyHex)) as Slice;
  const [crowd, first, [leaver, ...rest]] = [new WholeCrowd(), showingOf(slice), slice.members];
  crowd.add(first);
  crowd.add(showingOf({ ...slice, tick: slice.tick + 30, members: rest }, first));
  crowd.draw(slice.tick + 29);
  expect([crowd.count, crowd.slices]).toEqual([slice.members.length, 1]);
  for (const { body } of slice.members) expect(crowd.body[crowd.indexOf(body)]).toBe(body);
  crowd.draw(slice.tick + 30);
  expect([crowd.count, crowd.indexOf(leaver!.body)]).toEqual([rest.length, -1]);
});

test("draws a newcomer and a leaver on the way that the notes give, and only while they may have been there", () => {
  const slice = decodeSlice(vectors.crowd[0].tick, bytes(vectors.crowd[0].keyHex)) as Slice;
  const [crowd, [leaver, newcomer]] = [new WholeCrowd(), slice.members as [Member, Member]];
  const passage = ({ body }: Member) => new Map([[body, { thirds: 1, way: [2, 0] }]]);
  const notes = { sizes: [], leavers: passage(leaver), newcomers: passage(newcomer) };
  const first = showingOf({ ...slice, members: [leaver] });
  crowd.add(first);
  crowd.add(showingOf({ ...slice, tick: slice.tick + 30, members: [newcomer], notes }, first));
  const east = ({ body }: Member, after: number) => (
    crowd.draw(slice.tick + after),
    crowd.position[3 * crowd.indexOf(body)]!
  );
  expect(east(leaver, 10) - east(leaver, 0)).toBeCloseTo(0.5);
  expect(east(newcomer, 30) - east(newcomer, 20)).toBeCloseTo(0.5);
  expect([9, 10, 19, 20].map((after) => (crowd.draw(slice.tick + after), crowd.count))).toEqual([1, 2, 2, 1]);
});

test("one who turns is drawn on a curve, once the fine layer has placed them", () => {
  const slice = decodeSlice(vectors.crowd[0].tick, bytes(vectors.crowd[0].keyHex)) as Slice;
  const [crowd, first] = [new WholeCrowd(), slice.members[0]!];
  let last: Showing | undefined;
  // Out by four cells, and back.
  for (const [nth, east] of [0, 4, 0].entries()) {
    const members = [{ ...first, column: first.column + east }];
    const shown = { ...slice, tick: slice.tick + 30 * nth, members };
    crowd.add((last = showingOf(shown, last)));
    refine(last, shown, Uint32Array.of(0), Uint8Array.of(0));
  }
  const east = (after: number) => (crowd.draw(slice.tick + after), crowd.position[0]!);
  const cells = (after: number) => ((east(after) - east(0)) * 128) / slice.side;
  expect([15, 30, 45, 60].map((after) => cells(after).toFixed(2))).toEqual(["2.00", "4.00", "2.50", "0.00"]);
});

test("a slice that the stream has passed over is not left frozen, but a crowd whose stream stops stays", () => {
  const slice = decodeSlice(vectors.crowd[0].tick, bytes(vectors.crowd[0].keyHex)) as Slice;
  const [crowd, { tick }] = [new WholeCrowd(), slice];
  const slicesAt = (at: number) => (crowd.draw(tick + at), crowd.slices);
  for (const after of [0, 1]) crowd.add(showingOf({ ...slice, tick: tick + after }));
  expect([-1, 1, 200].map(slicesAt)).toEqual([0, 2, 2]);
  crowd.add(showingOf({ ...slice, tick: tick + 31 }));
  expect([19, 20].map(slicesAt)).toEqual([2, 1]);
});

test("draws the whole crowd in its cells, from fragments that come in any order", () => {
  const [decoder, crowd, shown] = [new CrowdDecoder(), new WholeCrowd(), vectors.crowd.slice(0, 4)];
  const fragments = shown.flatMap(({ tick, keyHex, deltaHex, fineHex }, nth) => {
    const [piece, all] =
      nth === 0 ? (["Key", bytes(keyHex)] as const) : (["Delta", bytes(deltaHex)] as const);
    return [
      { tick, piece, offset: 0, isLast: false, bytes: all.subarray(0, 9) },
      { tick, piece, offset: 9, isLast: true, bytes: all.subarray(9) },
      { tick, piece: "Fine" as const, offset: 0, isLast: true, bytes: bytes(fineHex) },
    ];
  });
  const newest = shown.at(-1).tick;
  for (const fragment of fragments.reverse())
    decoder.receive({ attempt: 0, serial: 0, newest, fragments: [fragment] }).forEach((it) => crowd.add(it));

  expect(decoder.holdings).toEqual({ newest, ages: [1, 0, 0, 0] });
  for (const { tick, members, side } of shown) {
    crowd.draw(tick);
    expect([crowd.count, crowd.slices, crowd.indexOf(1)]).toEqual([members.length, 1, -1]);
    for (const { body, corner } of members) {
      const within = [0, 1].map(
        (axis) => ((crowd.position[3 * crowd.indexOf(body) + axis]! - corner[axis]) * 64) / side,
      );
      expect(
        within.every((share) => share > 0 && share < 1),
        `${body}: ${within}`,
      ).toBe(true);
    }
  }
});
