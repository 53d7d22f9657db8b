import { Color, type IUniform, ShaderMaterial, type ShaderMaterialParameters, Vector3 } from "three";
import { clamp, range } from "../maths.js";

/** This many of the moving lamps also light the crowd. */
export const SPOTS = 6;

/** The demo's bots keep to the same song: a verse, a chorus in which all jump, and a pause. */
const SONG_BEATS = 128;
const CHORUS = [48, 96] as const;
const PALETTES = [
  ["#ff3d8b", "#2f9dff"],
  ["#ff8a2a", "#7a45ff"],
  ["#ff4545", "#19c8d8"],
  ["#e04dff", "#3a6bff"],
].map((pair) => pair.map((hex) => new Color(hex)) as [Color, Color]);

const shaders = import.meta.glob<string>("./shaders/*", { query: "?raw", import: "default", eager: true });
const wantsCalm = matchMedia("(prefers-reduced-motion: reduce)").matches;

/** The state of the show's light. It follows from the beat alone, so everybody sees the same. */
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
    spotAt: { value: range(SPOTS).map(() => new Vector3()) },
    spotAim: { value: range(SPOTS).map(() => new Vector3()) },
    spotColour: { value: range(SPOTS).map(() => new Color()) },
  };

  advance(beat: number): void {
    const { uniforms } = this;
    const inSong = beat % SONG_BEATS;
    uniforms.beat.value = beat;
    uniforms.pulse.value = wantsCalm ? 0.4 : Math.exp(-3.5 * (beat % 1));
    uniforms.drive.value = clamp(Math.min(inSong - CHORUS[0] + 1, (CHORUS[1] - inSong) / 4 + 1), 0, 1);
    uniforms.blinder.value = wantsCalm ? 0 : uniforms.drive.value * Math.exp(-1.2 * (beat % 8));

    const palette = (spell: number) => PALETTES.at(Math.floor(spell) % PALETTES.length)!;
    const [from, to, share] = [palette(beat / 32 - 1), palette(beat / 32), Math.min(1, beat % 32)];
    uniforms.warm.value.lerpColors(from[0], to[0], share);
    uniforms.cool.value.lerpColors(from[1], to[1], share);
  }

  /** Names two files in `shaders/`. Both can use all of `light.glsl`. */
  material(
    vertex: string,
    fragment: string,
    values: Record<string, unknown> = {},
    parameters: ShaderMaterialParameters = {},
  ): ShaderMaterial {
    const source = (file: string) =>
      `#define SPOTS ${SPOTS}\n${shaders["./shaders/light.glsl"]}${shaders[`./shaders/${file}`]}`;
    const own = Object.entries(values).map(([name, value]): [string, IUniform] => [name, { value }]);
    return new ShaderMaterial({
      vertexShader: source(`${vertex}.vert`),
      fragmentShader: source(`${fragment}.frag`),
      uniforms: { ...this.uniforms, ...Object.fromEntries(own) },
      ...parameters,
    });
  }
}
