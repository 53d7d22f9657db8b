// A whole game on three.js: walk with the arrow keys and jump with the space bar, among everyone, in one draw call.
import { Client, Layer } from "quayside-client";
import * as THREE from "three";

/** @param {import("quayside-client").Admission} admission @param {HTMLCanvasElement} canvas */
export async function play(admission, canvas) {
  const [client, held] = [await Client.join(admission, { wholeCrowd: true }), new Set()];
  onkeydown = onkeyup = ({ type, key, repeat }) => {
    if (repeat) return;
    held[type === "keydown" ? "add" : "delete"](key);
    const east = +held.has("ArrowRight") - +held.has("ArrowLeft");
    const north = +held.has("ArrowUp") - +held.has("ArrowDown");
    const jump = type === "keydown" && key === " ";
    client.act({ heading: Math.atan2(north, east), pace: east || north ? 1.4 : 0, jump }).catch(console.warn);
  };

  const shape = new THREE.BoxGeometry(0.25, 1.7, 0.4).translate(0, 0.85, 0);
  const crowd = new THREE.InstancedMesh(shape, new THREE.MeshLambertMaterial(), 50_000);
  crowd.frustumCulled = false;
  const scene = new THREE.Scene().add(crowd, new THREE.HemisphereLight("white", "black", Math.PI));
  const camera = new THREE.PerspectiveCamera(60, canvas.width / canvas.height).rotateX(-Math.PI / 4);
  const [matrix, gold, teal] = [new THREE.Matrix4(), new THREE.Color("gold"), new THREE.Color("teal")];
  const renderer = new THREE.WebGLRenderer({ canvas });
  renderer.setAnimationLoop((now) => {
    const { count, position, facing, layer } = client.view(now);
    crowd.count = Math.min(count, crowd.instanceMatrix.count);
    for (let nth = 0; nth < crowd.count; nth++) {
      // The venue's z is up, and its y is north. A far body's facing may be NaN.
      const [x = 0, y = 0, z = 0] = position.subarray(3 * nth, 3 * nth + 3);
      crowd.setMatrixAt(nth, matrix.makeRotationY(facing[nth] || 0).setPosition(x, z, -y));
      crowd.setColorAt(nth, layer[nth] === Layer.own ? gold : teal);
      if (nth === 0) camera.position.set(x, z + 9.7, 8 - y);
    }
    for (const it of [crowd.instanceMatrix, crowd.instanceColor]) if (it) it.needsUpdate = true;
    renderer.render(scene, camera);
  });
  return client;
}
