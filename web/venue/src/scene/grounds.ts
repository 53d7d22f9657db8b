import type { Venue } from "quayside-client";
import {
  BackSide,
  type BufferGeometry,
  Color,
  Group,
  Mesh,
  PlaneGeometry,
  SphereGeometry,
  Vector2,
  Vector3,
} from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import { range, TAU } from "../maths.js";
import type { Glow } from "./lamps.js";
import type { Lighting } from "./lighting.js";
import { box, rod } from "./shapes.js";

export const HORIZON_METRES = 900;
const POLE_METRES = 6;
const MOST_POLES_A_SIDE = 16;
const BULB = new Color(1, 0.55, 0.2);

/** The paving, the walls and blocks, strings of bulbs, a big wheel on the quay, and the sky. */
export class Grounds extends Group {
  readonly lanterns: Glow[] = [];
  readonly #sky: Mesh;
  readonly #ground: Mesh;

  constructor({ size: [width, depth], blocks }: Venue, lighting: Lighting) {
    super();
    const paving = lighting.material("surface", "ground", { size: new Vector2(width, depth) });
    this.#ground = new Mesh(new PlaneGeometry(2 * HORIZON_METRES, 2 * HORIZON_METRES, 16, 16), paving);
    this.#sky = new Mesh(
      new SphereGeometry(HORIZON_METRES),
      lighting.material("surface", "sky", {}, { side: BackSide }),
    );
    // Last of the solid things, so that what is hidden of them is not shaded.
    this.#ground.renderOrder = this.#sky.renderOrder = 1;

    const corners = [
      [0, 0],
      [width, 0],
      [width, depth],
      [0, depth],
    ].map(([x, y]) => new Vector3(x, y, 0));
    const shapes = [
      ...[-0.15, depth + 0.15].map((y) => box([width, 0.3, 1.2], [width / 2, y, 0.6])),
      ...[-0.15, width + 0.15].map((x) => box([0.3, depth, 1.2], [x, depth / 2, 0.6])),
      ...corners.flatMap((corner, nth) => this.#festoon(corner, corners[(nth + 1) % 4]!)),
      ...this.#wheel(new Vector3(width / 2 - 85, -45, 30), 26),
    ];
    const concrete = lighting.material("surface", "solid", { albedo: new Color().setScalar(0.07) });
    this.add(this.#ground, this.#sky, new Mesh(mergeGeometries(shapes), concrete));
    const barriers = blocks.map(({ rect: [x0, y0, x1, y1], height, underside = 0 }) =>
      box([x1 - x0, y1 - y0, height - underside], [(x0 + x1) / 2, (y0 + y1) / 2, (height + underside) / 2]),
    );
    if (barriers.length > 0)
      this.add(new Mesh(mergeGeometries(barriers), lighting.material("surface", "block")));
  }

  /** Sky and ground have no edge to be reached. */
  surround(eye: Vector3): void {
    this.#sky.position.copy(eye);
    this.#ground.position.set(eye.x, eye.y, -0.02);
  }

  #festoon(from: Vector3, to: Vector3): BufferGeometry[] {
    const spans = Math.min(MOST_POLES_A_SIDE, Math.ceil(from.distanceTo(to) / 14));
    const outward = new Vector3(to.y - from.y, from.x - to.x, 0).setLength(2);
    const at = (span: number, z: number) =>
      from
        .clone()
        .lerp(to, span / spans)
        .add(outward)
        .setZ(z);
    for (const span of range(spans * 10).map((bulb) => bulb / 10)) {
      this.lanterns.push({
        at: at(span, POLE_METRES - 1.3 * Math.sin(Math.PI * (span % 1))),
        radius: 0.75,
        colour: BULB,
      });
    }
    return range(spans).map((span) => rod(at(span, 0), at(span, POLE_METRES), 0.08));
  }

  #wheel(hub: Vector3, radius: number): BufferGeometry[] {
    const at = (turn: number, share: number) =>
      new Vector3(Math.cos(TAU * turn), 0, Math.sin(TAU * turn)).multiplyScalar(radius * share).add(hub);
    const bulb = (turn: number, share: number, size: number) =>
      this.lanterns.push({
        at: at(turn, share),
        radius: size,
        colour: new Color().setHSL(0.55 + 0.4 * share, 0.9, 0.4),
      });
    range(80).forEach((nth) => bulb(nth / 80, 1, 1.7));
    range(16 * 9).forEach((nth) => bulb((nth % 16) / 16, Math.floor(nth / 16 + 1) / 10, 1));
    const legs = [-12, 12].map((x) => rod(hub, new Vector3(hub.x + x, hub.y, 0), 0.6));
    return [...legs, ...range(16).map((nth) => rod(hub, at(nth / 16, 1), 0.15))];
  }
}
