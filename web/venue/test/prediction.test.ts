import { type Figure, intentOf, type Wish, wishOf } from "quayside-client";
import { expect, test } from "vitest";
import { placeAt, standing, type Step } from "../src/play/legs.js";
import { type Place, Prediction } from "../src/play/prediction.js";

/** 300 ms each way. */
const DELAY_TICKS = 9;
const START = 100;

interface Story {
  wishes: Record<number, Wish>;
  neighbours?: Place[];
  /** The venue's say in where the body is, given where its legs would have it. */
  crowd?(tick: number, x: number): number;
}

/** Draws two pictures a tick, for 6 s, against a venue that knows only the inputs that have reached it. */
function drawn({ wishes, neighbours = [], crowd = (_, x) => x }: Story): Place[] {
  const [prediction, steps, places] = [new Prediction(), [] as Step[], [] as Place[]];
  const figure = (tick: number, known: Step[]) => {
    const { x, y, z } = placeAt(standing(0), known, tick);
    return { x: crowd(tick - START, x), y, z, airborne: z > 0 } as Figure;
  };
  for (let now = START; now < START + 180; now++) {
    const [tick, wish] = [now - DELAY_TICKS, wishes[now - START]];
    const known = steps.filter((step) => step.tick + DELAY_TICKS <= tick);
    prediction.onProvisional({ tick, lastInput: known.length, figure: figure(tick, known), neighbours });

    if (wish) {
      const input = { number: steps.length + 1, tick: now, intent: intentOf(wish) };
      steps.push({ ...input, wish: wishOf(input.intent) });
      prediction.onInput(input, now);
    }
    places.push(prediction.place(now)!, prediction.place(now + 0.5)!);
  }
  return places;
}

const moves = (places: Place[]) => places.slice(1).map((place, nth) => place.x - places[nth]!.x);

test("at 300 ms a step and a jump show in the next picture, and on empty ground are never taken back", () => {
  const places = drawn({ wishes: { 0: { pace: 4, jump: true }, 60: {} } });
  expect(places[1]!.x).toBeGreaterThan(0);
  expect(places[1]!.z).toBeGreaterThan(0);
  expect(Math.min(...moves(places))).toBeGreaterThan(-1e-9);
  // The venue's late word of the jump is not drawn as a second one.
  expect(Math.max(...places.slice(28).map((place) => place.z))).toBe(0);
});

test("a correction of half a metre is spread over many pictures, and is made in full", () => {
  const places = drawn({ wishes: {}, crowd: (tick) => (tick < 30 ? 0 : 0.5) });
  expect(Math.max(...moves(places))).toBeLessThan(0.06);
  expect(places.at(-1)!.x).toBeCloseTo(0.5);
});

test("someone who walks into a crowd that does not give is not drawn far inside it", () => {
  const grid = [-3, -2, -1, 0, 1, 2, 3].map((nth) => 0.38 * nth);
  const neighbours = grid.flatMap((x) => grid.map((y) => ({ x, y, z: 0 }))).filter(({ x, y }) => x || y);
  const places = drawn({ wishes: { 0: { pace: 1.6 } }, neighbours, crowd: () => 0 });
  expect(Math.max(...places.map((place) => place.x))).toBeLessThan(0.12);
});
