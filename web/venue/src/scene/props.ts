import {
  AdditiveBlending,
  Color,
  CylinderGeometry,
  DoubleSide,
  Float32BufferAttribute,
  Group,
  Mesh,
  MeshBasicMaterial,
  SphereGeometry,
} from "three";
import type { World } from "../play/world.js";
import type { Lighting } from "./lighting.js";

// In metres, as in rules/assemblyscript/games.ts.
const BALL_RADIUS = 1;
const RING_RADIUS = 4;
const PAD = { east: 7, reach: 0.75 };
const MOST_BALLS = 8;
const PANELS = ["#ff3d6e", "#ffffff", "#2f9dff", "#ffffff", "#ffc21f", "#ffffff"].map((it) => new Color(it));

/** The demo's beach balls, and walls of light round the match's ring and the launch pad, which a crowd would hide on the floor. */
export class Props extends Group {
  readonly #balls: Mesh[];
  readonly #ring = wallOfLight(RING_RADIUS, 48, 3.2, new Color(0.03, 0.2, 0.09));
  readonly #pad = wallOfLight(PAD.reach * Math.SQRT2, 4, 6, new Color(1, 0.45, 0.05));

  constructor() {
    super();
    const ball = beachBall();
    this.#balls = Array.from({ length: MOST_BALLS }, () => ball.clone());
    this.add(...this.#balls, this.#ring, this.#pad);
  }

  place({ balls, gamesState }: World, { walls }: Lighting): void {
    this.#balls.forEach((mesh, nth) => {
      const at = balls[nth];
      mesh.visible = at !== undefined;
      if (!at) return;
      mesh.position.copy(at);
      mesh.rotation.set(nth - at.y, at.x, 0);
    });
    [this.#ring.visible, this.#pad.visible] = [walls.ring > 0, walls.pad > 0];
    [this.#ring.material.opacity, this.#pad.material.opacity] = [walls.ring, walls.pad];
    if (!gamesState) return;
    this.#ring.position.copy(gamesState.middle);
    this.#pad.position.copy(gamesState.middle).x += PAD.east;
  }
}

function beachBall(): Mesh {
  const shape = new SphereGeometry(BALL_RADIUS, 24, 14).toNonIndexed();
  const at = shape.attributes.position!;
  const colours = Array.from({ length: at.count }, (_, nth) => {
    const corners = [0, 1, 2].map((it) => nth - (nth % 3) + it);
    const [x, z] = [0, 2].map((axis) => corners.reduce((sum, it) => sum + at.getComponent(it, axis), 0));
    const panel = Math.floor((Math.atan2(z!, x!) / (2 * Math.PI) + 1) * PANELS.length) % PANELS.length;
    return PANELS[panel]!.toArray().map((it) => it * (0.42 + 0.22 * at.getY(nth)));
  });
  shape.setAttribute("color", new Float32BufferAttribute(colours.flat(), 3));
  return new Mesh(shape, new MeshBasicMaterial({ vertexColors: true }));
}

/** It fades toward its top. */
function wallOfLight(
  radius: number,
  sides: number,
  height: number,
  colour: Color,
): Mesh<CylinderGeometry, MeshBasicMaterial> {
  const shape = new CylinderGeometry(radius, radius, height, sides, 1, true, Math.PI / 4);
  const at = shape.rotateX(Math.PI / 2).translate(0, 0, height / 2).attributes.position!;
  const shade = (_: unknown, nth: number): number[] =>
    at.getZ(nth) < height / 2 ? colour.toArray() : [0, 0, 0];
  shape.setAttribute("color", new Float32BufferAttribute(Array.from({ length: at.count }, shade).flat(), 3));
  const glow = { vertexColors: true, blending: AdditiveBlending, transparent: true, depthWrite: false };
  return new Mesh(shape, new MeshBasicMaterial({ ...glow, side: DoubleSide }));
}
