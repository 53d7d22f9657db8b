import { AdditiveBlending, Color, DoubleSide, Group, type Object3D, PlaneGeometry, Vector3 } from "three";
import { across, mix, range } from "../maths.js";
import { Instances } from "./instances.js";
import { type Lighting, SPOTS } from "./lighting.js";
import { ARCHES, onArch } from "./stage.js";

const LIGHT_ONLY = { blending: AdditiveBlending, transparent: true, depthWrite: false, side: DoubleSide };
const TUNGSTEN = new Color(1, 0.55, 0.22);
const WHITE = new Color(0.85, 0.9, 1);
const CONFETTI = 2_500;

/** In the stage's own space. Pan is from straight at the crowd, and tilt from level. */
interface Beam {
  from: Vector3;
  pan: number;
  tilt: number;
  colour: Color;
  metres: number;
  spread: number;
}

export interface Glow {
  at: Vector3;
  radius: number;
  colour: Color;
}

/** All that shines through the air: moving heads, lasers, blinders, lamps' halos, confetti. */
export class Lamps extends Group {
  readonly #lighting: Lighting;
  readonly #stage: Object3D;
  readonly #beams: Instances;
  readonly #glows: Instances;

  constructor(lighting: Lighting, stage: Object3D, steady: Glow[]) {
    super();
    const [square, material] = [
      new PlaneGeometry(2, 2),
      (name: string) => lighting.material(name, name, {}, LIGHT_ONLY),
    ];
    const glows = (most: number) => new Instances(square, material("glow"), most, { source: 4, tint: 3 });
    [this.#lighting, this.#stage, this.#glows] = [lighting, stage, glows(128)];
    this.#beams = new Instances(new PlaneGeometry(2, 1, 1, 16), material("beam"), 128, {
      source: 4,
      aim: 4,
      tint: 3,
    });
    const foil = lighting.material("confetti", "confetti", {}, { side: DoubleSide });
    const [confetti, lanterns] = [new Instances(square, foil, CONFETTI, { unused: 1 }), glows(steady.length)];
    confetti.fill(range(CONFETTI), () => [0]);
    lanterns.fill(steady, glowRow);
    this.add(this.#beams, this.#glows, confetti, lanterns);
  }

  advance(eye: Vector3): void {
    const { spotAt, spotAim, spotColour, blinder } = this.#lighting.uniforms;
    const beams = choreograph(this.#lighting).map(({ from, pan, tilt, ...rest }) => {
      const aim = new Vector3(Math.sin(pan) * Math.cos(tilt), Math.cos(pan) * Math.cos(tilt), Math.sin(tilt));
      return {
        at: this.#stage.localToWorld(from),
        aim: aim.applyQuaternion(this.#stage.quaternion),
        ...rest,
      };
    });
    beams.slice(0, SPOTS).forEach(({ at, aim, colour }, nth) => {
      spotAt.value[nth]!.copy(at);
      spotAim.value[nth]!.copy(aim);
      spotColour.value[nth]!.copy(colour).multiplyScalar(2);
    });
    this.#beams.fill(beams, (it) => [...it.at, it.metres, ...it.aim, it.spread, ...it.colour]);

    const lenses = beams
      .filter((beam) => beam.spread > 0)
      .map(({ at, aim, colour }) => {
        const dazzle = Math.max(0, aim.dot(eye.clone().sub(at).normalize())) ** 24;
        return { at, radius: 1 + 2 * dazzle, colour: colour.clone().multiplyScalar(1.5) };
      });
    const blinders = across(12).map((x) => ({
      at: this.#stage.localToWorld(onArch(ARCHES[0], 0.5 + 0.44 * x, -0.6)),
      radius: 0.7 + 1.6 * blinder.value,
      colour: TUNGSTEN.clone().multiplyScalar(0.25 + 1.5 * blinder.value),
    }));
    const toScale = (glow: Glow) => glowRow({ ...glow, radius: glow.radius * this.#stage.scale.x });
    this.#glows.fill([...lenses, ...blinders], toScale);
  }
}

const glowRow = ({ at, radius, colour }: Glow) => [...at, radius, ...colour];

/** The first {@link SPOTS} sweep the crowd. */
function choreograph({ uniforms, isBeating }: Lighting): Beam[] {
  const [beat, drive, pulse] = [uniforms.beat.value, uniforms.drive.value, uniforms.pulse.value];
  const [warm, cool] = [uniforms.warm.value, uniforms.cool.value];
  const wave = (beats: number, turns = 0) => Math.sin(2 * Math.PI * (beat / beats + turns));
  const dimmed = (colour: Color, level: number) => colour.clone().multiplyScalar(level);
  const chase = (nth: number) => (!isBeating ? 0.65 : Math.floor(beat + nth) % 2 ? 0.55 : 0.55 + 0.5 * pulse);

  const sweepers = across(SPOTS).map((x, nth) => ({
    from: onArch(ARCHES[0], 0.5 - 0.27 * x, 0.9),
    pan: 0.1 * x + 0.5 * wave(16, nth * 0.37),
    tilt: -0.62 + 0.24 * wave(32, nth * 0.29),
    colour: dimmed(WHITE.clone().lerp(nth % 2 ? warm : cool, 0.65), 0.42),
    metres: 42,
    spread: 0.075,
  }));
  const fans = across(10).map((x, nth) => ({
    from: onArch(ARCHES[1], 0.5 - 0.38 * x, 0.9),
    pan: x * (0.25 + 0.55 * wave(16)),
    tilt: mix(-0.5, -0.1, drive) + 0.22 * wave(8, Math.abs(x) * 0.4),
    colour: dimmed(cool, 0.7 * chase(nth)),
    metres: 40,
    spread: 0.04,
  }));
  const risers = across(12).map((x, nth) => ({
    from: new Vector3(12.5 * x, -7.2, 0.3),
    pan: x * 1.3 + 0.5 * wave(32),
    tilt: 0.85 + 0.3 * wave(8, x * 0.5),
    colour: dimmed(warm.clone().lerp(WHITE, 0.12), 0.7 * chase(nth)),
    metres: 48,
    spread: 0.028,
  }));
  const searchlights = [-29, -24.7, -20.5, 20.5, 24.7, 29].map((x, nth) => ({
    from: new Vector3(x, -2, 12.6),
    pan: Math.sign(x) * (0.2 + 0.9 * wave(32, Math.abs(x) / 50)),
    tilt: 0.85 + 0.25 * wave(16, nth / 6),
    colour: dimmed(WHITE.clone().lerp(cool, 0.6), 0.5),
    metres: 130,
    spread: 0.016,
  }));
  const lasers = [-1, 1].flatMap((side) =>
    across(drive > 0 ? 11 : 0).map((x) => ({
      from: new Vector3(side * 10.5, -3, 2.4),
      pan: -side * 0.15 + x * (0.5 + 0.2 * wave(8)),
      tilt: 0.2 + 0.1 * wave(16, x * 0.3 * side),
      colour: new Color(0.15, 2.2, 0.9).multiplyScalar(drive),
      metres: 170,
      spread: 0,
    })),
  );
  return [...sweepers, ...fans, ...risers, ...searchlights, ...lasers];
}
