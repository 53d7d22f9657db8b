import {
  BoxGeometry,
  type BufferGeometry,
  Float32BufferAttribute,
  LatheGeometry,
  SphereGeometry,
  Vector2,
} from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";

// `figure.vert` knows these numbers, and the heights of the joints.
const Limb = { trunk: 0, head: 1, upperArm: 2, forearm: 3, thigh: 4, shin: 5 };
const Paint = { shirt: 0, skin: 1, trousers: 2, hair: 3, wristband: 4, longHair: 5, light: 6, sleeve: 7 };

type Profile = [height: number, radius: number][];

/** A person of 1.73 m, for close by. */
// prettier-ignore
export function fineFigure(): BufferGeometry {
  const skull = (radius: number, share = 1) =>
    new SphereGeometry(radius, 10, Math.ceil(7 * share), 0, undefined, 0, share * Math.PI);
  const chest = round([[0.92, 0.155], [1.1, 0.145], [1.3, 0.175], [1.41, 0.18], [1.46, 0.11], [1.48, 0.04]], 10);
  const hair = skull(0.104, 0.58).rotateX(Math.PI / 2 + 0.6).scale(0.92, 1.02, 1.12);
  const longHair = round([[1.33, 0.03], [1.4, 0.085], [1.65, 0.088]], 8).scale(1.08, 0.7, 1);
  const limbs = [-1, 1].flatMap((side) => {
    const arm = (profile: Profile) => round(profile, 6).translate(0.195 * side, 0, 0);
    const leg = (profile: Profile) => round(profile, 6).translate(0.08 * side, 0, 0);
    return [
      part(arm([[1.24, 0.052], [1.39, 0.058], [1.44, 0]]), Limb.upperArm, Paint.shirt, side),
      part(arm([[1.08, 0], [1.12, 0.04], [1.25, 0.046]]), Limb.upperArm, Paint.sleeve, side),
      part(arm([[0.88, 0.026], [1.06, 0.041], [1.14, 0.034]]), Limb.forearm, Paint.sleeve, side),
      part(arm([[0.74, 0], [0.77, 0.03], [0.83, 0.04], [0.88, 0.024]]), Limb.forearm, Paint.skin, side),
      part(arm([[0.875, 0.032], [0.905, 0.034]]), Limb.forearm, Paint.wristband, side),
      part(new BoxGeometry(0.05, 0.012, 0.09).translate(0.195 * side, 0, 0.71), Limb.forearm, Paint.light, side),
      part(leg([[0.45, 0.058], [0.78, 0.085], [0.93, 0.07]]), Limb.thigh, Paint.trousers, side),
      part(leg([[0.05, 0.042], [0.36, 0.06], [0.52, 0.05]]), Limb.shin, Paint.trousers, side),
      part(new BoxGeometry(0.09, 0.24, 0.07).translate(0.08 * side, 0.05, 0.035), Limb.shin, Paint.shirt, side),
    ];
  });
  return mergeGeometries([
    part(chest.scale(1, 0.64, 1), Limb.trunk, Paint.shirt),
    part(round([[0.8, 0.14], [0.94, 0.15]], 10).scale(1, 0.64, 1), Limb.trunk, Paint.trousers),
    part(round([[1.45, 0.048], [1.56, 0.043]], 6), Limb.head, Paint.skin),
    part(skull(0.096).rotateX(Math.PI / 2).scale(0.9, 1, 1.18).translate(0, 0.01, 1.615), Limb.head, Paint.skin),
    part(hair.translate(0, 0.004, 1.625), Limb.head, Paint.hair),
    part(longHair.translate(0, -0.062, 0), Limb.head, Paint.longHair),
    ...limbs,
  ]);
}

/** The same in under a hundred triangles. Its wristbands are large, so that they still show as dots. */
// prettier-ignore
export function coarseFigure(): BufferGeometry {
  const arms = [-1, 1].flatMap((side) => {
    const arm = (profile: Profile) => round(profile, 3).translate(0.195 * side, 0, 0);
    return [
      part(arm([[1.1, 0.052], [1.43, 0.065]]), Limb.upperArm, Paint.sleeve, side),
      part(arm([[0.76, 0.036], [1.14, 0.052]]), Limb.forearm, Paint.skin, side),
      part(arm([[0.86, 0.052], [0.91, 0.055]]), Limb.forearm, Paint.wristband, side),
    ];
  });
  return mergeGeometries([
    part(round([[0, 0.12], [0.92, 0.18]], 4).scale(1, 0.65, 1), Limb.thigh, Paint.trousers),
    part(round([[0.9, 0.17], [1.41, 0.22], [1.49, 0]], 4).scale(1, 0.65, 1), Limb.trunk, Paint.shirt),
    part(round([[1.47, 0.05], [1.6, 0.104]], 6), Limb.head, Paint.skin),
    part(round([[1.6, 0.104], [1.7, 0.08], [1.74, 0]], 6), Limb.head, Paint.hair),
    ...arms,
  ]);
}

/** Turned on an upright axis. */
function round(profile: Profile, sides: number): BufferGeometry {
  const points = profile.map(([height, radius]) => new Vector2(radius, height));
  return new LatheGeometry(points, sides).rotateX(Math.PI / 2);
}

function part(shape: BufferGeometry, limb: number, paint: number, side = 0): BufferGeometry {
  const rows = Array.from({ length: shape.attributes.position!.count }, () => [limb, side, paint]);
  return shape.deleteAttribute("uv").setAttribute("part", new Float32BufferAttribute(rows.flat(), 3));
}
