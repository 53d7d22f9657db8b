import { type Cue, TICKS_PER_SECOND } from "quayside-client";
import { expect, test, vi } from "vitest";
import { chance, range } from "../src/maths.js";
import { Show } from "../src/play/show.js";
import type { Lighting } from "../src/scene/lighting.js";

const SECONDS = 12;
/** A rise and a fall by this share of full brightness make a flash, as in WCAG 2.3.1. */
const FLASH = 0.1;

type Said = [topic: string, data: object | undefined, elapsed?: number];
/** What is cued in each tick. */
type Script = (tick: number) => Said[];

const BRIGHT: Said = ["lights", { colour: "#ffffff", second: "#ffffff", drive: 1 }];
const DARK: Said = ["lights", { colour: "#000000", second: "#000000", drive: 0 }];
const song = (bpm: number, elapsed = 0): Said => ["song", { bpm }, elapsed];

/** After the `opening`, one of `turns` every so many ticks. */
function inTurn(opening: Said[], every: number, ...turns: Said[]): Script {
  return (tick) => (tick === 0 ? opening : tick % every ? [] : [turns[(tick / every) % turns.length]!]);
}

/** How bright each kind of light is, from 0 to 1. The wash is as in `light.glsl`. */
function brightness({
  uniforms: { warm, pulse, drive, blinder, sticks },
  walls,
}: Lighting): Record<string, number> {
  const wash = (warm.value.g * (0.75 + 0.5 * pulse.value) + 0.35 * blinder.value) / 1.6;
  return {
    wash,
    screen: warm.value.g,
    pulse: pulse.value,
    lasers: drive.value,
    blinder: blinder.value,
    sticks: sticks.value,
    ...walls,
  };
}

/** By kind of light, its brightness in each picture. The games' lights are on while the drive is. */
async function watch(script: Script, isCalm: boolean, perSecond = 60): Promise<Record<string, number[]>> {
  vi.stubGlobal("matchMedia", () => ({ matches: isCalm })).resetModules();
  const [lighting, show] = [new (await import("../src/scene/lighting.js")).Lighting(), new Show()];
  const seen: Record<string, number[]> = {};
  let [tick, number] = [0, 0];
  for (const picture of range(SECONDS * perSecond)) {
    const now = (picture * TICKS_PER_SECOND) / perSecond;
    for (; tick <= now; tick++) {
      for (const [topic, fields, elapsed = 0] of script(tick)) {
        const data = JSON.stringify(fields) ?? "";
        show.add(
          { number: ++number, by: 0, tick, lasts: 9_000, elapsed, topic, data } satisfies Cue,
          tick - 1,
        );
      }
    }
    const moment = show.at(now);
    const isOn = moment.lights.drive > 0;
    lighting.advance(moment, 1 / perSecond, { isMatchOn: isOn, isPadOn: isOn, isGlowing: isOn });
    for (const [kind, level] of Object.entries({
      ...brightness(lighting),
      beat: lighting.uniforms.beat.value,
    }))
      (seen[kind] ??= []).push(level);
  }
  return seen;
}

/** The pictures in which a light has risen by a flash's worth, since it last fell by as much. */
function rises(levels: number[]): number[] {
  let [isUp, extreme] = [false, levels[0]!];
  return range(levels.length).filter((picture) => {
    const level = levels[picture]!;
    extreme = isUp ? Math.max(extreme, level) : Math.min(extreme, level);
    if (Math.abs(level - extreme) < FLASH) return false;
    [isUp, extreme] = [!isUp, level];
    return isUp;
  });
}

/** Those in which the lamps and the screens' patterns leap. */
const leaps = (beats: number[]): number[] =>
  range(beats.length).filter((nth) => nth > 0 && Math.abs(beats[nth]! - beats[nth - 1]!) > 0.2);

const mostInASecond = (pictures: number[], perSecond: number): number =>
  Math.max(0, ...pictures.map((from) => pictures.filter((it) => it >= from && it < from + perSecond).length));

const RUNS: [string, (every: number) => Script][] = [
  ["lights", (every) => inTurn([], every, BRIGHT, DARK)],
  ["lights in a fast song", (every) => inTurn([song(180)], every, BRIGHT, DARK)],
  ["songs", (every) => inTurn([BRIGHT], every, song(180), song(170, 37))],
  ["a song and silence", (every) => inTurn([BRIGHT], every, song(120), ["song", undefined])],
  [
    "anything",
    (every) => (tick) =>
      [BRIGHT, DARK, song(40 + 140 * chance(tick), tick % 50)].filter(
        (_, nth) => chance(3 * tick + nth) < 1 / every,
      ),
  ],
];
const PACES = [1, 2, 3, 4, 5, 7, 11, 13, 23];

test.each(RUNS)("a run of cues flashes at most three times a second: %s", async (_, run) => {
  for (const [every, perSecond] of PACES.flatMap((it) => [30, 60, 144].map((rate) => [it, rate] as const))) {
    const { beat, ...lights } = await watch(run(every), false, perSecond);
    for (const [kind, levels] of Object.entries(lights))
      expect(mostInASecond(rises(levels), perSecond), `${kind}, every ${every}`).toBeLessThanOrEqual(3);
    expect(mostInASecond(leaps(beat!), perSecond), `leaps, every ${every}`).toBeLessThanOrEqual(3);
  }
});

test.each(RUNS)("with reduced motion nothing rises and falls within a second: %s", async (_, run) => {
  for (const every of PACES) {
    const { beat, ...lights } = await watch(run(every), true);
    for (const [kind, levels] of Object.entries(lights)) {
      const peaks = levels.map((level, nth) => {
        const sides = [levels.slice(Math.max(0, nth - 30), nth + 1), levels.slice(nth, nth + 31)];
        return level - Math.max(...sides.map((side) => Math.min(...side)));
      });
      expect(Math.max(...peaks), `${kind}, every ${every}`).toBeLessThan(FLASH);
    }
    expect(leaps(beat!)).toEqual([]);
  }
});

test.each([false, true])("the last cue of a run is shown (reduced motion: %s)", async (isCalm) => {
  const run = inTurn([song(180)], 1, BRIGHT, DARK);
  const { screen, lasers } = await watch((tick) => (tick <= 90 ? run(tick) : []), isCalm);
  expect(Math.min(screen!.at(-1)!, lasers!.at(-1)!)).toBeGreaterThan(0.99);
});

test("an ordinary show has every beat, and its lights change in their cue's tick", async () => {
  const script: Script = (tick) => (tick === 0 ? [song(120), DARK] : tick === 91 ? [BRIGHT] : []);
  const { pulse, screen, beat } = await watch(script, false);
  expect(rises(pulse!).map((picture) => Math.floor(picture / 2) / 15)).toEqual(range(24).slice(1));
  expect([rises(screen!), beat![600]]).toEqual([[182], 20]);
});
