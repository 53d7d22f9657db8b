import { Color, type IUniform, ShaderMaterial, type ShaderMaterialParameters, Vector3 } from "three";
import { range } from "../maths.js";
import type { GamesState } from "../play/games.js";
import { Limiter } from "../play/limiter.js";
import type { Moment } from "../play/show.js";

/** This many of the moving lamps also light the crowd. */
export const SPOTS = 6;

const shaders = import.meta.glob<string>("./shaders/*", { query: "?raw", import: "default", eager: true });
const wantsCalm = matchMedia("(prefers-reduced-motion: reduce)");

/** The state of the show's light. It follows from cues and the tick, so everybody sees the same. */
export class Lighting {
  readonly uniforms = {
    /** That of the lights, which the limiter may hold back. */
    beat: { value: 0 },
    danceBeat: { value: 0 },
    /** 1 on each beat, and fading until the next. */
    pulse: { value: 0 },
    /** 1 in a chorus. */
    drive: { value: 0 },
    blinder: { value: 0 },
    /** 1 while wristbands are as bright as the games' glow sticks. */
    sticks: { value: 0 },
    warm: { value: new Color() },
    cool: { value: new Color() },
    stageAt: { value: new Vector3() },
    stageAhead: { value: new Vector3(0, 1, 0) },
    /** Metres from `stageAt` to its front edge. */
    stageEdge: { value: 0 },
    /** In radians. */
    pixelAngle: { value: 0 },
    spotAt: { value: range(SPOTS).map(() => new Vector3()) },
    spotAim: { value: range(SPOTS).map(() => new Vector3()) },
    spotColour: { value: range(SPOTS).map(() => new Color()) },
  };
  /** How bright the games' walls of light are. */
  readonly walls = { ring: 0, pad: 0 };
  readonly #limiter = new Limiter();

  get isBeating(): boolean {
    return this.#limiter.isBeating;
  }

  advance(
    moment: Moment,
    seconds: number,
    games?: Pick<GamesState, "isMatchOn" | "isPadOn" | "isGlowing">,
  ): void {
    const [{ uniforms }, { lights }, limiter] = [this, moment, this.#limiter];
    const effects = [
      lights.drive,
      ...[games?.isMatchOn, games?.isPadOn, games?.isGlowing].map((it) => (it ? 1 : 0)),
    ];
    const wanted = [...effects, ...new Color(lights.colour), ...new Color(lights.second)];
    limiter.advance(moment, wanted, seconds, wantsCalm.matches);
    const [drive = 0, ring, pad, sticks = 0] = limiter.levels.map((it) => (it < 0.01 ? 0 : it));
    Object.assign(this.walls, { ring, pad });
    uniforms.beat.value = limiter.beat;
    uniforms.danceBeat.value = moment.beat;
    uniforms.pulse.value = limiter.pulse;
    uniforms.drive.value = drive;
    uniforms.blinder.value = drive * limiter.blinder;
    uniforms.sticks.value = sticks;
    uniforms.warm.value.fromArray(limiter.levels, effects.length);
    uniforms.cool.value.fromArray(limiter.levels, effects.length + 3);
  }

  /** Names two files in `shaders/`. Both can use all of `light.glsl`, and any files that are named before them. */
  material(
    vertex: string,
    fragment: string,
    values: Record<string, unknown> = {},
    parameters: ShaderMaterialParameters = {},
  ): ShaderMaterial {
    const source = (files: string) =>
      `#define SPOTS ${SPOTS}\n${`light.glsl ${files}`
        .split(" ")
        .map((it) => shaders[`./shaders/${it}`])
        .join("")}`;
    const own = Object.entries(values).map(([name, value]): [string, IUniform] => [name, { value }]);
    return new ShaderMaterial({
      vertexShader: source(`${vertex}.vert`),
      fragmentShader: source(`${fragment}.frag`),
      uniforms: { ...this.uniforms, ...Object.fromEntries(own) },
      ...parameters,
    });
  }
}
