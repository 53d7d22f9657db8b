import { Color, type IUniform, ShaderMaterial, type ShaderMaterialParameters, Vector3 } from "three";
import { closing, mix, range } from "../maths.js";
import type { Moment } from "../play/show.js";

/** This many of the moving lamps also light the crowd. */
export const SPOTS = 6;
const FADE_SECONDS = 0.12;

const shaders = import.meta.glob<string>("./shaders/*", { query: "?raw", import: "default", eager: true });
const wantsCalm = matchMedia("(prefers-reduced-motion: reduce)").matches;

/** The state of the show's light. It follows from cues and the tick, so everybody sees the same. */
export class Lighting {
  readonly uniforms = {
    beat: { value: 0 },
    /** 1 on each beat, and fading until the next. Nothing flashes faster than this. */
    pulse: { value: 0 },
    /** 1 in a chorus. */
    drive: { value: 0 },
    blinder: { value: 0 },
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

  advance({ song, beat, lights }: Moment, seconds: number): void {
    const { uniforms } = this;
    const [flashes, share] = [song !== undefined && !wantsCalm, closing(seconds, FADE_SECONDS)];
    const drive = mix(uniforms.drive.value, lights.drive, share);
    uniforms.beat.value = beat;
    uniforms.pulse.value = flashes ? Math.exp(-3.5 * (beat % 1)) : 0.4;
    uniforms.drive.value = drive < 0.01 ? 0 : drive;
    uniforms.blinder.value = flashes ? drive * Math.exp(-1.2 * (beat % 8)) : 0;
    uniforms.warm.value.lerp(new Color(lights.colour), share);
    uniforms.cool.value.lerp(new Color(lights.second), share);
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
