import {
  AdditiveBlending,
  type Camera,
  Color,
  ConeGeometry,
  Frustum,
  GreaterDepth,
  Group,
  Matrix4,
  Mesh,
  MeshBasicMaterial,
  PlaneGeometry,
} from "three";
import { Dancers } from "../play/dancers.js";
import { Column, Gesture, MOST_PEOPLE, type People, ROW } from "../play/people.js";
import type { World } from "../play/world.js";
import { coarseFigure, fineFigure } from "./figure.js";
import { Instances } from "./instances.js";
import type { Lighting } from "./lighting.js";

const COLUMNS = { place: 4, motion: 4, manner: 4, build: 4 };
const MOST = { fine: 2_500, coarse: MOST_PEOPLE, sprites: 48_000 };
/** From a person's middle to the tips of their fingers. */
const REACH = 1.4;

/** Everybody, in one draw call for each level of detail; and the player, who shows through all of them. */
export class Crowd extends Group {
  readonly #levels: Instances[];
  readonly #arms = new Dancers().arms;
  readonly #own: Instances[];
  readonly #marker = new Mesh(
    new ConeGeometry(0.075, 0.15, 4).rotateX(-Math.PI / 2),
    new MeshBasicMaterial({ color: new Color(1.6, 0.62, 0), depthTest: false, transparent: true }),
  );

  constructor(lighting: Lighting) {
    super();
    const figure = (shader: string, parameters = {}) =>
      lighting.material(`looks.glsl ${shader}`, shader, { liveliness: 0, arms: this.#arms }, parameters);
    this.#levels = [
      new Instances(fineFigure(), figure("figure"), MOST.fine, COLUMNS),
      new Instances(coarseFigure(), figure("figure"), MOST.coarse, COLUMNS),
      new Instances(new PlaneGeometry(2, 2), figure("sprite", { defines: { SPECK: true } }), MOST.sprites, {
        place: 4,
        speck: 2,
      }),
    ];
    // The glow is drawn where others hide the player, and before the player, so that one limb does not hide another.
    const glow = {
      defines: { OWN: true, HIDDEN: true },
      depthFunc: GreaterDepth,
      depthWrite: false,
      blending: AdditiveBlending,
    };
    this.#own = [glow, { defines: { OWN: true } }].map((parameters, nth) =>
      Object.assign(new Instances(fineFigure(), figure("figure", parameters), 1, COLUMNS), {
        renderOrder: 2 + nth,
      }),
    );
    this.add(...this.#levels, ...this.#own, this.#marker);
  }

  /** How many were drawn at each level of detail. */
  get counts(): number[] {
    return this.#levels.map((it) => it.geometry.instanceCount);
  }

  pose({ people, farCrowd, me, liveliness, dancers }: World, camera: Camera, fineWithin: number): void {
    this.#arms.set(dancers.arms);
    const own = me && people.rowOf(me.body);
    this.#own.forEach((it) => it.fill(own ? [own] : [], (row) => [...row]));
    this.#marker.visible = own !== undefined;
    if (own) {
      const over = own[Column.height]! + 0.3 - 1.3 * own[Column.recline]!;
      this.#marker.position.set(own[Column.x]!, own[Column.y]!, own[Column.z]! + over);
      const scale = Math.max(1, this.#marker.position.distanceTo(camera.position) / 3.5);
      this.#marker.scale.setScalar(scale);
      this.#marker.position.z += 0.075 * (scale - 1);
    }
    // The player is always the first to be placed.
    this.#sort(people, own ? 1 : 0, camera, fineWithin);
    const sprites = this.#levels[2]!;
    sprites.copyRows(farCrowd.specks, farCrowd.speckCount);
    sprites.material.uniforms.liveliness!.value = liveliness;
    this.#levels.forEach((it) => it.send());
  }

  #sort({ rows, count }: People, from: number, camera: Camera, fineWithin: number): void {
    const view = new Matrix4().multiplyMatrices(camera.projectionMatrix, camera.matrixWorldInverse);
    const sides = new Frustum().setFromProjectionMatrix(view).planes.slice(0, 4);
    const planes = Float64Array.from(
      sides.flatMap(({ normal, constant }) => [...normal, constant + normal.z + REACH]),
    );
    const [fine, coarse] = this.#levels as [Instances, Instances];
    const [eyeX, eyeY, eyeZ] = [camera.position.x, camera.position.y, camera.position.z - 1];
    people: for (let nth = from; nth < count; nth++) {
      const at = nth * ROW;
      const x = rows[at]!;
      const y = rows[at + 1]!;
      const z = rows[at + 2]!;
      for (let side = 0; side < 16; side += 4) {
        if (planes[side]! * x + planes[side + 1]! * y + planes[side + 2]! * z + planes[side + 3]! < 0)
          continue people;
      }
      // Each changes level at a distance of their own, so that no line shows. Whoever stands out is finer for longer.
      const spread = rows[at + Column.recline]! > 0.5 ? 0.1 : 0.7 + 0.6 * rows[at + Column.seed]!;
      const away = (x - eyeX) * (x - eyeX) + (y - eyeY) * (y - eyeY) + (z - eyeZ) * (z - eyeZ);
      const squared = away * (rows[at + Column.gesture]! > Gesture.light ? 0.05 : spread);
      if (squared >= fineWithin * fineWithin || !fine.copyRow(rows, at)) coarse.copyRow(rows, at);
    }
  }
}
