import {
  type BufferGeometry,
  CanvasTexture,
  CatmullRomCurve3,
  Color,
  Group,
  type Matrix4,
  Mesh,
  PlaneGeometry,
  TubeGeometry,
  Vector3,
  AdditiveBlending,
} from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import { across, range } from "../maths.js";
import type { StagePlan } from "../play/stage-plan.js";
import type { Lighting } from "./lighting.js";
import { box, rod, type Triple, truss } from "./shapes.js";

/** The rig is drawn for a stage this wide, and scaled down for a narrower one. */
const FULL_WIDTH = 60;
/** From the front: how far back each arch stands, half its span, and its height. */
export const ARCHES = [
  { y: -1.2, half: 17, rise: 13.5 },
  { y: -4.6, half: 15.2, rise: 12.2 },
  { y: -8, half: 13.4, rise: 10.9 },
] as const;

/** A point of an arch, from one foot at 0 to the other at 1. It is squarer than a half circle. */
export function onArch({ y, half, rise }: (typeof ARCHES)[number], share: number, inset = 0): Vector3 {
  const [cos, sin] = [Math.cos(Math.PI * share), Math.sin(Math.PI * share)];
  const fuller = (cos ** 2) ** 1.5 + (sin ** 2) ** 1.5;
  return new Vector3((half - inset) * cos, 0, (rise - inset) * sin).divideScalar(Math.cbrt(fuller)).setY(y);
}

/** The rig. Its own origin is the middle of the front edge of the stage's floor, and +y is toward the crowd. */
export class Stage extends Group {
  readonly #toLocal: Matrix4;
  readonly #probe = new Vector3();

  constructor({ x, y, z, facing, width }: StagePlan, lighting: Lighting) {
    super();
    this.position.set(x, y, z);
    this.rotation.z = facing - Math.PI / 2;
    this.scale.setScalar(Math.min(1, width / FULL_WIDTH));
    this.updateMatrixWorld();
    this.#toLocal = this.matrixWorld.clone().invert();
    lighting.uniforms.stageAt.value.copy(this.localToWorld(new Vector3(0, -3, 5)));
    lighting.uniforms.stageEdge.value = 3 * this.scale.y;
    lighting.uniforms.stageAhead.value.set(0, 1, 0).applyQuaternion(this.quaternion);

    const solid = (shapes: BufferGeometry[], grey: number) =>
      new Mesh(
        mergeGeometries(shapes),
        lighting.material("surface", "solid", { albedo: new Color().setScalar(grey) }),
      );
    this.add(solid(steel(), 0.3), solid([...cabinets()], 0.035), ...screens(lighting));
    this.add(new Mesh(mergeGeometries(neon()), lighting.material("surface", "neon")));
  }

  /** How high its screens rise at a place. Bodies do not feel them, but the camera must. */
  heightAt(x: number, y: number): number {
    const at = this.#probe.set(x, y, 0).applyMatrix4(this.#toLocal);
    const covers = ([[width], [across, out]]: [Triple, Triple]) =>
      Math.abs(at.x - across) < width / 2 && Math.abs(at.y - out) < 0.4;
    return BACKS.some(covers) ? this.position.z + 11.2 * this.scale.z : 0;
  }
}

/** The size and the middle of each wall that carries a screen. */
const BACKS: [Triple, Triple][] = [
  [
    [25, 0.4, 10.4],
    [0, -9.6, 5.2],
  ],
  [
    [7.8, 0.3, 10],
    [-24.75, -2.2, 6.2],
  ],
  [
    [7.8, 0.3, 10],
    [24.75, -2.2, 6.2],
  ],
];

function steel(): BufferGeometry[] {
  const arches = ARCHES.flatMap((arch) =>
    truss((share) => onArch(arch, share), 2 * arch.half + 1.3 * arch.rise),
  );
  const wings = [-1, 1].flatMap((side) => [
    ...[20.5, 29].flatMap((x) => truss((share) => new Vector3(side * x, -2, 12 * share), 12)),
    ...truss((share) => new Vector3(side * (17.5 + 11.9 * share), -2, 12), 12),
  ]);
  const rail = [rod(new Vector3(-30, -0.05, 0), new Vector3(30, -0.05, 0), 0.05)];
  return [...arches, ...wings, ...rail];
}

/** Line arrays that curve down toward the pit, the roof's back wall, and monitors along the edge. */
function cabinets(): BufferGeometry[] {
  const arrays = [-1, 1].flatMap((side) =>
    range(11).map((nth) =>
      box([1.5, 0.9, 0.5], [0, 0, 0])
        .rotateX(-0.004 * nth ** 2)
        .translate(side * 18.8, -1 - 0.009 * nth ** 2, 11.2 - 0.56 * nth),
    ),
  );
  const monitors = across(8).map((x) =>
    box([0.9, 0.5, 0.4], [0, 0, 0])
      .rotateX(0.5)
      .translate(9 * x, -0.5, 0.12),
  );
  const backs = BACKS.map(([size, middle]) => box(size, middle));
  const amplifiers = [-8.3, -7, 7, 8.3].map((x) => box([1.2, 0.7, 1.9], [x, -6.5, 0.95]));
  return [...arrays, ...monitors, ...backs, ...amplifiers];
}

function neon(): BufferGeometry[] {
  const tube = (points: Vector3[]) =>
    new TubeGeometry(new CatmullRomCurve3(points), 4 * points.length, 0.06, 4);
  const arches = ARCHES.map((arch) => tube(range(25).map((nth) => onArch(arch, nth / 24, 0.75))));
  return [...arches, tube(across(3).map((x) => new Vector3(30 * x, 0.03, -0.15)))];
}

/** Made once: a stage is built again whenever a barrier moves, and nothing frees a texture with it. */
const wordmark = lettering("QUAYSIDE");

function screens(lighting: Lighting): Mesh[] {
  const screen = (picture: number, [width, height]: [number, number], centre: Triple, parameters = {}) => {
    const shape = new PlaneGeometry(width, height)
      .rotateX(Math.PI / 2)
      .rotateZ(Math.PI)
      .translate(...centre);
    const values = { picture, wordmark, aspect: width / height, rows: height / 0.11 };
    return new Mesh(shape, lighting.material("surface", "screen", values, parameters));
  };
  return [
    screen(0, [24, 9.6], [0, -9.3, 5.2]),
    ...[-1, 1].map((side) => screen(1, [7.4, 9.6], [side * 24.75, -2, 6.2])),
    screen(2, [13.6, 1.7], [0, -7.2, 8.9], {
      blending: AdditiveBlending,
      transparent: true,
      depthWrite: false,
    }),
  ];
}

function lettering(word: string): CanvasTexture {
  const canvas = Object.assign(document.createElement("canvas"), { width: 1024, height: 128 });
  const pen = canvas.getContext("2d")!;
  pen.fillRect(0, 0, canvas.width, canvas.height);
  Object.assign(pen, { font: "900 124px system-ui, sans-serif", fillStyle: "white", textAlign: "center" });
  [...word].forEach((letter, nth) => pen.fillText(letter, ((nth + 0.5) * canvas.width) / word.length, 106));
  return new CanvasTexture(canvas);
}
