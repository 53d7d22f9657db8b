import type { Slab, Terrain } from "quayside-client";
import { BufferGeometry, Color, DoubleSide, Group, Matrix3, Mesh, type Texture, Vector3 } from "three";
import type { Lighting } from "./lighting.js";

/** Nodes that mark something for the importer. It leaves them out, but the scenery of a stored world may have them. */
const UNSEEN = /^(zone|collider)(?![a-z])/i;
/** Each file is fetched once, however often the venue changes. */
const scenes = new Map<string, Promise<Group>>();

/** A venue's terrain: the glTF scene that it was baked from, and until that has come, its bare slabs. */
export class TerrainView extends Group {
  constructor({ slabs, scenery }: Terrain, lighting: Lighting) {
    super();
    const paint = (albedo: Color, map: Texture | null = null, vertexColors = false) => {
      map?.updateMatrix();
      const values = { albedo, map, hasMap: map !== null, mapMatrix: map?.matrix ?? new Matrix3() };
      return lighting.material("scenery", "scenery", values, { side: DoubleSide, vertexColors });
    };
    this.add(
      new Mesh(new BufferGeometry().setFromPoints(slabs.flatMap(faces)), paint(new Color(0.4, 0.4, 0.4))),
    );
    if (!scenery) return;
    if (!scenes.has(scenery)) scenes.set(scenery, load(`scenery/${scenery}`));
    const show = (scene: Group) => {
      const copy = scene.clone();
      copy.traverse((node) => {
        node.visible &&= !UNSEEN.test(node.name);
        if (node instanceof Mesh)
          node.material = paint(node.material.color, node.material.map, node.material.vertexColors);
      });
      this.clear().add(copy);
    };
    scenes.get(scenery)!.then(show, (why) => console.warn(`The venue is drawn without ${scenery}:`, why));
  }
}

/** In the venue's axes, and where the importer put it. */
async function load(url: string): Promise<Group> {
  const { GLTFLoader } = await import("three/addons/loaders/GLTFLoader.js");
  const { scene, asset } = await new GLTFLoader().loadAsync(url);
  scene.rotation.x = Math.PI / 2;
  scene.position.fromArray(asset.extras.offset);
  return scene;
}

/** The corners of the triangles of its top, its sides and any underside. */
function faces({ corners, height, slope, underside = 0 }: Slab): Vector3[] {
  const [fromX, fromY] = corners[0]!;
  const top = corners.map(
    ([x, y]) => new Vector3(x, y, height + slope[0] * (x - fromX) + slope[1] * (y - fromY)),
  );
  return top.flatMap((corner, nth) => {
    const next = top[(nth + 1) % top.length]!;
    const [foot, nextFoot] = [corner.clone().setZ(underside), next.clone().setZ(underside)];
    const under = underside > 0 ? [top[0]!.clone().setZ(underside), nextFoot, foot] : [];
    return [top[0]!, corner, next, foot, nextFoot, next, foot, next, corner, ...under];
  });
}
