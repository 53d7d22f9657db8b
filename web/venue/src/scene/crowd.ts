import { Group } from "three";
import { Extras } from "../play/extras.js";
import type { Person } from "../play/person.js";
import type { World } from "../play/world.js";
import { coarseFigure, fineFigure } from "./figure.js";
import { Instances } from "./instances.js";
import type { Lighting } from "./lighting.js";

const COLUMNS = { place: 4, motion: 4, manner: 4 };
const MOST_NEAR = 2_500;
const MOST_FAR = 45_000;
const RECAST_EVERY_SECONDS = 0.25;
/** The grid comes every 2 s. */
const RECOUNT_EVERY_SECONDS = 1;

/** Everybody, in two draw calls. */
export class Crowd extends Group {
  /** The share of the far crowd that is drawn. */
  farShare = 1;
  readonly #lighting: Lighting;
  readonly #near: Instances;
  readonly #far: Instances;
  readonly #extras = new Extras();
  #counted: Parameters<Extras["recast"]>[0] = [];
  #sinceRecast = Infinity;
  #sinceRecount = Infinity;

  constructor(lighting: Lighting) {
    super();
    const material = (defines = {}) => lighting.material("figure", "figure", { energy: 0 }, { defines });
    this.#lighting = lighting;
    this.#near = new Instances(fineFigure(), material(), MOST_NEAR, COLUMNS);
    this.#far = new Instances(coarseFigure(), material({ FAR: true }), MOST_FAR, COLUMNS);
    this.add(this.#near, this.#far);
  }

  advance({ me, neighbours, census }: World, band: Person[], beat: number, seconds: number): void {
    if (census && (this.#sinceRecount += seconds) > RECOUNT_EVERY_SECONDS) {
      [this.#counted, this.#sinceRecount] = [census.extras(), 0];
    }
    if (me && (this.#sinceRecast += seconds) > RECAST_EVERY_SECONDS) {
      this.#sinceRecast = 0;
      this.#extras.recast(this.#counted, me, neighbours.sight(me), this.#lighting.uniforms.stageAt.value);
      // Thinning starts at a distance, where it does not show.
      const isDrawn = (it: Person) => it.seed < this.farShare || Math.hypot(it.x - me.x, it.y - me.y) < 25;
      this.#far.fill(this.#extras.far.filter(isDrawn), row);
    }
    this.#extras.advance(beat, neighbours.energy, seconds);
    this.#far.material.uniforms.energy!.value = neighbours.energy;
    const people = [...(me ? [me] : []), ...band, ...neighbours.people, ...this.#extras.near];
    const seen = people.filter((person) => person.presence > 0);
    this.#near.fill(seen, (person) => row(person, person === me));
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
  ];
}
