import { type BufferGeometry, Color, CylinderGeometry, Group, Mesh, Vector3 } from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import { Column } from "../play/people.js";
import type { World } from "../play/world.js";
import type { Lighting } from "./lighting.js";
import { box, rod, type Triple } from "./shapes.js";

/** Each is about a player who stands at the origin and faces +y. One that is not worn stands on the floor. */
const KINDS = new Map([
  ["guitar", { isWorn: true, colour: new Color(1.6, 0.15, 0.1), shapes: () => guitar(0.7) }],
  ["bass", { isWorn: true, colour: new Color(1.3, 1.2, 1), shapes: () => guitar(0.95) }],
  ["drums", { isWorn: false, colour: new Color(0.9, 0.7, 0.3), shapes: drums }],
  ["keys", { isWorn: false, colour: new Color(1, 0.1, 0.1), shapes: keys }],
]);

/** Hands each performer the instrument that their look names. */
export class Instruments extends Group {
  readonly #models: Map<string, Mesh>;
  readonly #held = new Map<number, Mesh>();

  constructor(lighting: Lighting) {
    super();
    const model = (shapes: BufferGeometry[], albedo: Color) =>
      new Mesh(mergeGeometries(shapes), lighting.material("surface", "solid", { albedo }));
    this.#models = new Map([...KINDS].map(([look, it]) => [look, model(it.shapes(), it.colour)]));
  }

  hand({ neighbours, directory, people, me }: World, stageFacing: number): void {
    const unused = new Set(this.#held.keys());
    for (const body of neighbours.performers.concat(me?.body ?? [])) {
      const [person, row] = [directory.who(body), people.rowOf(body)];
      const kind = person?.role === "performer" ? KINDS.get(person.look) : undefined;
      if (!kind || !row) continue;
      const mesh = this.#held.get(body) ?? this.#models.get(person!.look)!.clone();
      if (!unused.delete(body)) (this.#held.set(body, mesh), this.add(mesh));
      mesh.position.set(row[Column.x]!, row[Column.y]!, row[kind.isWorn ? Column.z : Column.floor]!);
      mesh.rotation.z = (kind.isWorn ? row[Column.facing]! : stageFacing) - Math.PI / 2;
    }
    for (const body of unused) (this.#held.get(body)!.removeFromParent(), this.#held.delete(body));
  }
}

function guitar(neck: number): BufferGeometry[] {
  return [box([0.42, 0.08, 0.3], [0.1, 0, 0]), box([neck, 0.04, 0.06], [-neck / 2, 0, 0])].map((it) =>
    it.rotateY(0.45).translate(0, 0.2, 1),
  );
}

function drums(): BufferGeometry[] {
  const drum = (radius: number, at: Triple) =>
    new CylinderGeometry(radius, radius, 0.35, 12).translate(...at);
  const cymbal = (at: Triple) => [
    new CylinderGeometry(0.02, 0.3, 0.04, 10).rotateX(1.3).translate(...at),
    rod(new Vector3(at[0], at[1], 0), new Vector3(...at), 0.02),
  ];
  const shells = [drum(0.36, [0, 0.7, 0.36]), drum(0.18, [-0.3, 0.55, 0.88]), drum(0.18, [0.3, 0.55, 0.88])];
  return [...shells, ...cymbal([-0.85, 0.5, 1.35]), ...cymbal([0.85, 0.5, 1.45])];
}

function keys(): BufferGeometry[] {
  const leg = (side: number) => rod(new Vector3(0.5 * side, 0.5, 0), new Vector3(-0.5 * side, 0.5, 1), 0.03);
  return [box([1.5, 0.4, 0.12], [0, 0.5, 1]), leg(-1), leg(1)];
}
