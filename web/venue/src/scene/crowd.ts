import {
  type Camera,
  Color,
  ConeGeometry,
  Frustum,
  Group,
  Matrix4,
  Mesh,
  MeshBasicMaterial,
  Sphere,
  Vector3,
} from "three";
import type { Census } from "../play/census.js";
import { Extras } from "../play/extras.js";
import type { Person } from "../play/person.js";
import type { World } from "../play/world.js";
import { coarseFigure, fineFigure } from "./figure.js";
import { Instances } from "./instances.js";
import type { Lighting } from "./lighting.js";

const COLUMNS = { place: 4, motion: 4, manner: 4, build: 3 };
const MOST_NEAR = 2_500;
const MOST_FAR = 45_000;
/** Metres. Further off, a thinner crowd hardly shows. */
const THINNED_FROM = 25;
const RECAST_EVERY_SECONDS = 0.25;
/** Of each picture's time. */
const RECAST_SHARE = 0.15;

/** Everybody, in three draw calls. */
export class Crowd extends Group {
  /** The share of the far crowd that is drawn. */
  farShare = 1;
  /** Metres from the camera. */
  fineWithin = Infinity;
  readonly #lighting: Lighting;
  readonly #fine: Instances;
  readonly #coarse: Instances;
  readonly #far: Instances;
  readonly #marker = new Mesh(
    new ConeGeometry(0.055, 0.12, 4).rotateX(-Math.PI / 2),
    new MeshBasicMaterial({ color: new Color(2.2, 1.4, 0.15), depthTest: false, transparent: true }),
  );
  readonly #extras = new Extras();
  #recasting: Generator<void> | undefined;
  #sinceRecast = Infinity;

  constructor(lighting: Lighting) {
    super();
    const material = (defines = {}) => lighting.material("figure", "figure", { energy: 0 }, { defines });
    this.#lighting = lighting;
    this.#fine = new Instances(fineFigure(), material(), MOST_NEAR, COLUMNS);
    this.#coarse = new Instances(coarseFigure(), material(), MOST_NEAR, COLUMNS);
    this.#far = new Instances(coarseFigure(), material({ FAR: true }), MOST_FAR, COLUMNS);
    this.add(this.#fine, this.#coarse, this.#far, this.#marker);
  }

  advance({ me, neighbours, census }: World, beat: number, seconds: number): void {
    if (me && census && (this.#sinceRecast += seconds) > RECAST_EVERY_SECONDS) {
      this.#recasting ??= this.#recast(census, me, neighbours.sight(me, census.total));
      const until = performance.now() + 1000 * seconds * RECAST_SHARE;
      while (!this.#recasting.next().done && performance.now() < until);
    }
    this.#extras.advance(beat, neighbours.energy, seconds);
    this.#far.material.uniforms.energy!.value = neighbours.energy;
  }

  *#recast(census: Census, me: Person, sight: number): Generator<void> {
    yield* this.#extras.recast(census.extras(), me, sight, this.#lighting.uniforms.stageAt.value);
    const isDrawn = (it: Person) =>
      it.seed < this.farShare || Math.hypot(it.x - me.x, it.y - me.y) < THINNED_FROM;
    this.#far.fill(this.#extras.far.filter(isDrawn), row);
    [this.#recasting, this.#sinceRecast] = [undefined, 0];
  }

  pose({ me, neighbours }: World, band: Person[], camera: Camera): void {
    if (!me) return;
    const view = new Frustum().setFromProjectionMatrix(
      new Matrix4().multiplyMatrices(camera.projectionMatrix, camera.matrixWorldInverse),
    );
    const reach = new Sphere(new Vector3(), 1.4);
    const [fine, coarse]: [Person[], Person[]] = [[me, ...band], []];
    for (const person of [...neighbours.people, ...this.#extras.near]) {
      reach.center.set(person.x, person.y, person.z + 1);
      if (person.presence === 0 || !view.intersectsSphere(reach)) continue;
      (reach.center.distanceTo(camera.position) < this.fineWithin ? fine : coarse).push(person);
    }
    this.#fine.fill(fine, (person) => row(person, person === me));
    this.#coarse.fill(coarse, row);
    this.#marker.position.set(me.x, me.y, me.z + me.build.height + 0.3 - 1.3 * me.recline);
    this.#marker.scale.setScalar(Math.max(1, this.#marker.position.distanceTo(camera.position) / 5));
  }
}

/** The shader knows the player by the sign of the seed. */
function row(it: Person, isMe = false): number[] {
  const seed = isMe ? -it.seed : it.seed;
  return [
    it.x,
    it.y,
    it.z,
    it.facing,
    it.stride,
    it.gait,
    it.recline,
    it.shove,
    seed,
    it.gesture,
    it.raise,
    it.presence,
    it.build.radius,
    it.build.height,
    it.floor,
  ];
}
