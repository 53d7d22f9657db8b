import { Ground, type Venue } from "quayside-client";
import {
  type BufferGeometry,
  CanvasTexture,
  CatmullRomCurve3,
  Color,
  CylinderGeometry,
  Group,
  Mesh,
  PlaneGeometry,
  TubeGeometry,
  Vector3,
  AdditiveBlending,
} from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import { across, range } from "../maths.js";
import { Gesture, Person } from "../play/person.js";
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

/**
 * Stands on the zone "stage", or else the largest block, facing the middle; if there is none, outside the south wall. Its own
 * origin is the middle of the front edge of its floor, and +y is toward the crowd.
 */
export class Stage extends Group {
  readonly band: Person[];

  constructor(venue: Venue, lighting: Lighting) {
    super();
    this.#stand(venue);
    lighting.uniforms.stageAt.value.copy(this.localToWorld(new Vector3(0, -3, 5)));
    lighting.uniforms.stageAhead.value.set(0, 1, 0).applyQuaternion(this.quaternion);

    const solid = (shapes: BufferGeometry[], grey: number) =>
      new Mesh(
        mergeGeometries(shapes),
        lighting.material("surface", "solid", { albedo: new Color().setScalar(grey) }),
      );
    this.add(solid(steel(), 0.3), solid([...cabinets(), ...backline()], 0.035), ...screens(lighting));
    this.add(new Mesh(mergeGeometries(neon()), lighting.material("surface", "neon")));
    this.band = BAND.map(({ at, gesture }, nth) => {
      const person = new Person(7 * nth + 3, {
        ...this.localToWorld(new Vector3(...at)),
        facing: this.rotation.z + Math.PI / 2,
      });
      return Object.assign(person, { gesture, raise: 1, presence: 1 });
    });
  }

  #stand(venue: Venue): void {
    const { size, blocks, zones } = venue;
    const area = ({ rect }: Venue["blocks"][number]) => (rect[2] - rect[0]) * (rect[3] - rect[1]);
    const fitting = blocks.filter(
      ({ rect, height }) => Math.min(rect[2] - rect[0], rect[3] - rect[1]) >= 3 && height < 5,
    );
    const outside = { rect: [size[0] / 2 - 30, -10, size[0] / 2 + 30, 0], height: 2 } as const;
    const named = zones.find((zone) => zone.name === "stage")?.rect;
    const floor = named && new Ground(venue).floorAt((named[0] + named[2]) / 2, (named[1] + named[3]) / 2);
    const largest = fitting.sort((a, b) => area(b) - area(a))[0] ?? outside;
    const { rect, height } = named ? { rect: named, height: floor ?? 0 } : largest;
    const [x, y, width, depth] = [
      (rect[0] + rect[2]) / 2,
      (rect[1] + rect[3]) / 2,
      rect[2] - rect[0],
      rect[3] - rect[1],
    ];
    const [east, north] = width >= depth ? [0, y < size[1] / 2 ? 1 : -1] : [x < size[0] / 2 ? 1 : -1, 0];
    this.position.set(x + (east * width) / 2, y + (north * depth) / 2, height);
    this.rotation.z = Math.atan2(north, east) - Math.PI / 2;
    this.scale.setScalar(Math.min(1, Math.max(width, depth) / FULL_WIDTH));
    this.updateMatrixWorld();
  }
}

const BAND: { at: Triple; gesture: number }[] = [
  { at: [0, -1.2, 0], gesture: Gesture.fist },
  { at: [-4, -2, 0], gesture: Gesture.guitar },
  { at: [4.2, -2, 0], gesture: Gesture.guitar },
  { at: [1.8, -5.6, 0.7], gesture: Gesture.drums },
  { at: [-2.4, -5.4, 0.9], gesture: Gesture.drums },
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
  const backs = [
    box([25, 0.4, 10.4], [0, -9.6, 5.2]),
    ...[-1, 1].map((side) => box([7.8, 0.3, 10], [side * 24.75, -2.2, 6.2])),
  ];
  return [...arrays, ...monitors, ...backs];
}

function backline(): BufferGeometry[] {
  const drum = (radius: number, at: Triple) => new CylinderGeometry(radius, radius, 0.4, 12).translate(...at);
  const cymbal = (at: Triple) => [
    new CylinderGeometry(0.02, 0.3, 0.04, 10).rotateX(1.3).translate(...at),
    rod(new Vector3(at[0], at[1], 0.9), new Vector3(...at), 0.02),
  ];
  const guitar = ([x, y]: Triple) =>
    [box([0.42, 0.08, 0.3], [0.1, 0, 0]), box([0.75, 0.04, 0.06], [-0.4, 0, 0])].map((it) =>
      it.rotateY(0.45).translate(x, y + 0.2, 1),
    );
  return [
    box([8, 2.6, 0.9], [0, -5.3, 0.45]),
    ...[drum(0.36, [1.8, -4.6, 1.26]), drum(0.2, [1.45, -4.8, 1.75]), drum(0.2, [2.15, -4.8, 1.75])],
    ...[...cymbal([0.9, -4.9, 2.3]), ...cymbal([2.7, -4.9, 2.4])],
    ...[box([1.6, 0.4, 0.12], [-2.4, -4.9, 1.85]), box([0.08, 0.08, 0.9], [-2.4, -4.9, 1.35])],
    ...[-8.3, -7, 7, 8.3].map((x) => box([1.2, 0.7, 1.9], [x, -5, 0.95])),
    ...BAND.filter((it) => it.gesture === Gesture.guitar).flatMap((it) => guitar(it.at)),
    rod(new Vector3(0, -0.85, 0), new Vector3(0, -0.95, 1.5), 0.018),
  ];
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
