import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { type Build, buildOf, decode, encode, Malformed, type Up, viewOf } from "../src/index.js";
import { readVenue, venueTag } from "../src/wire/venue.js";

type Vector = { name: string; hex: string; messages: object[] };
const text = readFileSync(new URL("../../../docs/protocol-vectors.json", import.meta.url), "utf8");

/** The vectors write names with underscores, and numbers of 64 bits as strings. */
const vectors: Record<"up" | "down" | "malformed", Vector[]> & { venue: any; version: number } = JSON.parse(
  text.replace(/_([a-z])(?=\w*":)/g, (_, letter) => letter.toUpperCase()),
  (name, value) => {
    if (["player", "digest", "echo", "session"].includes(name)) return BigInt(value);
    if (name === "players") return value.map(BigInt);
    return name !== "hex" && typeof value === "string" && /^\d+$/.test(value) ? Number(value) : value;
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
