import { BoxGeometry, type BufferGeometry, CylinderGeometry, Quaternion, Vector3 } from "three";
import { range } from "../maths.js";

export type Triple = [x: number, y: number, z: number];

const TRUSS_BAY_METRES = 1.1;
const TRUSS_HALF_WIDTH = 0.38;

export function box(size: Triple, centre: Triple): BufferGeometry {
  return new BoxGeometry(...size).translate(...centre);
}

export function rod(from: Vector3, to: Vector3, radius: number): BufferGeometry {
  const way = to.clone().sub(from);
  return new CylinderGeometry(radius, radius, way.length(), 4, 1, true)
    .applyQuaternion(new Quaternion().setFromUnitVectors(new Vector3(0, 1, 0), way.normalize()))
    .translate(...from.clone().lerp(to, 0.5).toArray());
}

/** A square lattice girder along a path from 0 to 1, which keeps to one y. */
export function truss(path: (share: number) => Vector3, metres: number): BufferGeometry[] {
  const bays = Math.ceil(metres / TRUSS_BAY_METRES);
  const corners = (bay: number) => {
    const centre = path(bay / bays);
    const along = path(bay / bays + 1e-3)
      .sub(centre)
      .normalize();
    const offsets = [
      [1, 1],
      [1, -1],
      [-1, -1],
      [-1, 1],
    ] as const;
    return offsets.map(([out, deep]) =>
      new Vector3(-along.z * out, deep, along.x * out).multiplyScalar(TRUSS_HALF_WIDTH).add(centre),
    );
  };
  return range(bays).flatMap((bay) => {
    const [from, to] = [corners(bay), corners(bay + 1)];
    return from.flatMap((corner, nth) => [
      rod(corner, to[nth]!, 0.06),
      bay % 2 ? rod(corner, to[(nth + 1) % 4]!, 0.035) : rod(from[(nth + 1) % 4]!, to[nth]!, 0.035),
    ]);
  });
}
