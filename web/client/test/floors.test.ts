import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Ground, readVenue } from "../src/index.js";

const whole = (...numbers: number[]) => Buffer.from(new Int32Array(numbers).buffer);
const units = (...metres: number[]) => whole(...metres.map((it) => it * 65_536));

/** The hall with a balcony, with a bridge over its pit and a closed zone upstairs. */
function hall(): Ground {
  const file = readFileSync(new URL("../../../venues/balcony.venue", import.meta.url), "utf8");
  const terrain = Buffer.from(/terrain = "(.*)"/.exec(file)![1]!, "base64");
  const blocks = [whole(1), units(10, 10, 14, 12, 3)];
  const zones = [whole(1), units(18, 26, 22, 30), whole(1), Buffer.from([97, 2, 0]), whole(0)];
  const heights = [units(2.5, 3.5), whole(2 ** 31 - 1)];
  const parts = [whole(0, terrain.length), units(40, 30), ...blocks, ...zones, terrain, ...heights];
  return new Ground(readVenue(new Uint8Array(Buffer.concat(parts))));
}

const near = (metres: number) => expect.closeTo(metres, 1);

test("each has their own floor and ceiling", () => {
  const ground = hall();
  expect([0, 1.3, 3.5].map((z) => ground.floorUnder(12, 25, z))).toEqual([0, 0, near(3.6)]);
  expect([0, 3.6].map((z) => ground.ceilingOver(12, 25, z))).toEqual([near(3.3), Infinity]);
  expect([ground.floorAt(12, 11), ground.floorUnder(12, 11, 0), ground.ceilingOver(12, 11, 0)]).toEqual([
    3, 0, 2.5,
  ]);
  expect([ground.floorAt(12, 20.05), ground.floorAt(20, 28, "fan")]).toEqual([0, 0]);
});

test("a railing and a zone stop only those who are upstairs, and the stairs lead there", () => {
  const ground = hall();
  const ends = (y: number) => [0, 3.6].map((z) => ground.walk({ x: 20, y: 23, z }, [20, y], 0.2).y);
  expect([ends(18), ends(28)]).toEqual([[18, 20.3].map(near), [28, 25.8].map(near)]);
  expect(ground.walk({ x: 1.5, y: 13, z: 0 }, [1.5, 22], 0.2)).toEqual({
    x: 1.5,
    y: near(22),
    floor: near(3.6),
  });
});
