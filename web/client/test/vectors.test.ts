import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import {
  type Build,
  buildOf,
  decode,
  encode,
  Malformed,
  readVenue,
  type Showing,
  type Up,
  viewOf,
  WholeCrowd,
} from "../src/index.js";
import { venueTag } from "./bytes.js";
import { crowdDecoder } from "./session.js";

type Vector = { name: string; hex: string; messages: object[] };
const text = readFileSync(new URL("../../../docs/protocol-vectors.json", import.meta.url), "utf8");

/** The vectors write names with underscores, and numbers of 64 bits as strings. */
const vectors: Record<"up" | "down" | "malformed", Vector[]> & { venue: any; crowd: any[]; version: number } =
  JSON.parse(
    text.replace(/_([a-z])(?=\w*":)/g, (_, letter) => letter.toUpperCase()),
    (name, value) => {
      if (
        ["player", "cluster", "digest", "echo", "session", "heard", "young", "lacks", "part"].includes(name)
      )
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
  const messages = vector.messages.map((it) => ("hex" in it ? { ...it, bytes: bytes(`${it.hex}`) } : it));
  expect(hex(encode(messages as Up[]))).toBe(vector.hex);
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

/** Each member is drawn in their cell, in their pose. */
function expectDrawn(crowd: WholeCrowd, { tick, members, side }: any): void {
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

function showingOfKey({ tick, keyHex }: any): Showing {
  return crowdDecoder()({ tick, piece: "Key", bytes: bytes(keyHex) })[0]!;
}

function crowdOf(...showings: Showing[]): WholeCrowd {
  const crowd = new WholeCrowd();
  showings.forEach((it) => crowd.add(it));
  return crowd;
}

const columnsOf = ({ body, pose, onset, at }: Showing) =>
  [...body].map((it, nth) => [it, pose[nth], onset[nth], 2 * at[3 * nth + 2]!]);

test("decodes the whole crowd's keys, its deltas and its fine layer", () => {
  const hear = crowdDecoder();
  for (const vector of vectors.crowd) {
    const { tick, keyHex, deltaHex, fineHex, members, fines } = vector;
    const [held] = hear({ tick, piece: deltaHex ? "Delta" : "Key", bytes: bytes(deltaHex || keyHex) });
    for (const showing of [showingOfKey(vector), held!]) {
      expect(columnsOf(showing)).toEqual(members.map((it: any) => [it.body, it.pose, it.onset, it.height]));
      expectDrawn(crowdOf(showing), vector);
    }
    const { body, at, facing } = hear({ tick, piece: "Fine", bytes: bytes(fineHex) })[0]!;
    for (const fine of fines) {
      const nth = body.indexOf(fine.body);
      const quarter = (axis: number) =>
        Math.floor(((at[3 * nth + axis]! - members[nth].corner[axis]) * 256) / vector.side);
      expect(quarter(0) + 4 * quarter(1) + Math.round((facing[nth]! * 128) / Math.PI)).toBe(fine.byte);
    }
  }
});

test("decodes the notes before a showing, refuses them if they are damaged, and draws the small small", () => {
  const noted = vectors.crowd.filter((it) => it.keyHex.startsWith("80"));
  expect(noted.length).toBeGreaterThan(3);
  for (const vector of noted) {
    const [{ tick, sizes, newcomers, leavers }, piece] = [vector, bytes(vector.keyHex)];
    const [showing, crowd] = [showingOfKey(vector), crowdOf(showingOfKey(vector))];
    const stays = [...showing.body].flatMap((body, nth) =>
      showing.stay?.[nth] ? [[body, showing.stay[nth]]] : [],
    );
    expect(stays).toEqual(newcomers.map((it: any) => [it.body, 10 * (it.thirds + 1)]));
    expect(showing.leavers ?? []).toEqual(leavers);
    crowd.draw(tick);
    expect([...crowd.size.subarray(0, crowd.count)]).toEqual(sizes);
    const hear = crowdDecoder();
    for (let bit = 0; bit < 8 * (7 + piece[1]! + 256 * piece[2]!); bit++)
      expect(hear({ tick, piece: "Key", bytes: flipped(piece, bit) })).toEqual([]);
  }
});

const flipped = (piece: Uint8Array, bit: number) => piece.with(bit >> 3, piece[bit >> 3]! ^ (1 << (bit & 7)));

test("a piece of the whole crowd with any bit changed is refused, or means the same", () => {
  const pieceOf = ({ tick, keyHex, deltaHex }: any) =>
    ({ tick, piece: deltaHex ? "Delta" : "Key", bytes: bytes(deltaHex || keyHex) }) as const;
  const after = (earlier: any[]) => {
    const hear = crowdDecoder();
    earlier.forEach((it) => hear(pieceOf(it)));
    return hear;
  };
  for (const [nth, { tick, keyHex, deltaHex, fineHex }] of vectors.crowd.entries()) {
    const earlier = vectors.crowd.slice(0, nth);
    for (const [piece, sound] of [
      ["Key", bytes(keyHex)],
      ["Delta", bytes(deltaHex)],
    ] as const) {
      const truth = after(earlier)({ tick, piece, bytes: sound });
      for (let bit = 0, hear = after(earlier); bit < 8 * sound.length; bit++) {
        const [showing] = hear({ tick, piece, bytes: flipped(sound, bit) });
        if (!showing) continue;
        expect([columnsOf(showing), showing.at]).toEqual([columnsOf(truth[0]!), truth[0]!.at]);
        hear = after(earlier);
      }
    }
    const [hear, fine] = [after(vectors.crowd.slice(0, nth + 1)), bytes(fineHex)];
    for (let bit = 0; bit < 8 * fine.length; bit++)
      expect(hear({ tick, piece: "Fine", bytes: flipped(fine, bit) })).toEqual([]);
    expect(hear({ tick, piece: "Fine", bytes: fine })).toHaveLength(1);
  }
});

test("draws one who has left until the showing that lacks them", () => {
  const first = showingOfKey(vectors.crowd[0]);
  const { tick, body } = first;
  const lessOne = (it: any) =>
    ArrayBuffer.isView(it) ? (it as Uint8Array).slice((it as Uint8Array).length / body.length) : it;
  const rest = Object.fromEntries(Object.entries(first).map(([name, it]) => [name, lessOne(it)])) as Showing;
  const crowd = crowdOf(first, { ...rest, tick: tick + 30 });
  crowd.draw(tick + 29);
  expect([crowd.count, crowd.slices]).toEqual([body.length, 1]);
  for (const it of body) expect(crowd.body[crowd.indexOf(it)]).toBe(it);
  crowd.draw(tick + 30);
  expect([crowd.count, crowd.indexOf(body[0]!)]).toEqual([body.length - 1, -1]);
});

test("a slice that the stream has passed over is not left frozen, but a crowd whose stream stops stays", () => {
  const showing = showingOfKey(vectors.crowd[0]);
  const { tick } = showing;
  const crowd = crowdOf(showing, { ...showing, tick: tick + 1 });
  const slicesAt = (at: number) => (crowd.draw(tick + at), crowd.slices);
  expect([-1, 1, 200].map(slicesAt)).toEqual([0, 2, 2]);
  crowd.add({ ...showing, tick: tick + 31 });
  expect([19, 20].map(slicesAt)).toEqual([2, 1]);
});

test("draws the whole crowd in its cells, from fragments that come in any order", () => {
  const [hear, shown] = [crowdDecoder(), vectors.crowd.slice(0, 4)];
  const fragments = shown.flatMap(({ tick, keyHex, deltaHex, fineHex }, nth) => {
    const [piece, all] =
      nth === 0 ? (["Key", bytes(keyHex)] as const) : (["Delta", bytes(deltaHex)] as const);
    return [
      { tick, piece, offset: 0, isLast: false, bytes: all.subarray(0, 9) },
      { tick, piece, offset: 9, isLast: true, bytes: all.subarray(9) },
      { tick, piece: "Fine" as const, offset: 0, isLast: true, bytes: bytes(fineHex) },
    ];
  });
  const crowd = crowdOf(...fragments.toReversed().flatMap((it) => hear(it, shown.at(-1).tick)));
  for (const vector of shown) expectDrawn(crowd, vector);
});
