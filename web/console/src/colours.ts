import { match, NOBODY, type Overview } from "./overview";

export type Colouring = "owner" | "island" | "pressure";
type Rgb = readonly [number, number, number];

/** A body that touches nobody, or has no owner yet. */
const GREY: Rgb = [74, 86, 108];
const GOLDEN_ANGLE = 137.508;
/** Lightness and saturation. They tell apart those whose hues come round to nearly the same. */
const TONES = [
  [0.62, 0.75],
  [0.76, 0.8],
  [0.57, 0.5],
] as const;

/** Numbers that are close get hues that are far apart. */
const PALETTE = Array.from({ length: 89 }, (_, index): Rgb => {
  const [hue, [lightness, saturation]] = [205 + index * GOLDEN_ANGLE, TONES[index % TONES.length]!];
  const channel = (phase: number) => {
    const sector = (phase + hue / 30) % 12;
    const wave = Math.max(-1, Math.min(sector - 3, 9 - sector, 1));
    return Math.round(255 * (lightness - saturation * (1 - lightness) * wave));
  };
  return [channel(0), channel(8), channel(4)];
});

export const MOST_NEWTONS = 2000;
export const HEAT_STOPS: Rgb[] = [
  [52, 70, 120],
  [122, 70, 190],
  [226, 72, 128],
  [255, 150, 60],
  [255, 246, 170],
];
const HEAT = Array.from({ length: MOST_NEWTONS + 1 }, (_, newtons): Rgb => {
  // By the root, so that a nudge shows beside a crush.
  const at = Math.sqrt(newtons / MOST_NEWTONS) * (HEAT_STOPS.length - 1);
  const [low, high] = [HEAT_STOPS[Math.floor(at)]!, HEAT_STOPS[Math.ceil(at)]!];
  const channel = (index: 0 | 1 | 2) => low[index] + (high[index] - low[index]) * (at % 1);
  return [channel(0), channel(1), channel(2)];
});

export const css = (colour: Rgb) => `rgb(${colour.join(" ")})`;

/** By its number, so that a node keeps its colour for the whole show. */
export function nodeColour(name: string | undefined): Rgb {
  return name ? PALETTE[Number(name.split("-")[1]) % PALETTE.length]! : GREY;
}

/** Islands have no names, so each takes the colour that most of its bodies had, the largest first. */
export class IslandColours {
  private before = NOBODY;
  /** By body. 0 is none. */
  private labels = new Uint32Array();
  private lastLabel = 0;

  follow(now: Overview) {
    if (now === this.before) return;
    const chosen = this.vote(now);
    const islands = [...now.sizes.keys()].filter((island) => now.sizes[island]! > 1);
    const taken = new Set([0]);
    for (const island of islands.sort((a, b) => now.sizes[b]! - now.sizes[a]!)) {
      if (taken.has(chosen[island]!)) chosen[island] = ++this.lastLabel;
      taken.add(chosen[island]!);
    }
    this.labels = now.islands.map((island) => (now.sizes[island]! > 1 ? chosen[island]! : 0));
    this.before = now;
  }

  of(body: number): Rgb {
    const label = this.labels[body];
    return label ? PALETTE[label % PALETTE.length]! : GREY;
  }

  /** Boyer and Moore's majority vote, in every island at once. */
  private vote(now: Overview) {
    const [chosen, margins] = [new Uint32Array(now.ids.length), new Int32Array(now.ids.length)];
    match(this.before, now).forEach((was, body) => {
      const [island, label] = [now.islands[body]!, this.labels[was]];
      if (!label) return;
      if (margins[island] === 0) chosen[island] = label;
      margins[island]! += chosen[island] === label ? 1 : -1;
    });
    return chosen;
  }
}

export const heat = (newtons: number) => HEAT[Math.min(newtons, MOST_NEWTONS)]!;

/** Four bytes a body. */
export function paint(overview: Overview, colourOf: (body: number) => Rgb, isLit: (body: number) => boolean) {
  const bytes = new Uint8Array(4 * overview.ids.length);
  for (let body = 0; body < overview.ids.length; body++) {
    bytes.set(colourOf(body), 4 * body);
    bytes[4 * body + 3] = isLit(body) ? 255 : 110;
  }
  return bytes;
}
