import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { BoxGeometry } from "three";
import { expect, onTestFinished, test } from "vitest";
import { Demo, PATIENCE_MS, PROGRAM } from "./demo.js";
import { Player } from "./player.js";

/** A floor with a KTX2 texture, and four green pillars that are instances of one mesh. */
function scene(): object {
  const cube = new BoxGeometry().toNonIndexed().attributes.position!.array;
  const places = new Float32Array([17, 19, 21, 23].flatMap((x) => [x, 0, -12]));
  const columns = [cube, places].map((it) => Buffer.from(it.buffer));
  const instancing = { EXT_mesh_gpu_instancing: { attributes: { TRANSLATION: 1 } } };
  return {
    asset: { version: "2.0" },
    extensionsUsed: ["EXT_mesh_gpu_instancing", "KHR_texture_basisu"],
    extensionsRequired: ["KHR_texture_basisu"],
    scenes: [{ nodes: [0, 1, 2] }],
    nodes: [
      { mesh: 0, translation: [20, -0.5, -15], scale: [40, 1, 30] },
      { mesh: 0, name: "zone_stage", translation: [20, 0, -3], scale: [16, 1, 6] },
      { mesh: 1, scale: [1, 8, 1], extensions: instancing },
    ],
    meshes: [0, 1].map((material) => ({ primitives: [{ attributes: { POSITION: 0 }, material }] })),
    materials: [{ baseColorTexture: { index: 0 } }, { baseColorFactor: [0, 1, 0, 1] }].map((it) => ({
      pbrMetallicRoughness: it,
    })),
    textures: [{ extensions: { KHR_texture_basisu: { source: 0 } } }],
    images: [{ uri: "data:image/ktx2;base64,q0tUWCAyMLsNChoK" }],
    accessors: columns.map((it, bufferView) => ({
      bufferView,
      componentType: 5126,
      type: "VEC3",
      count: it.length / 12,
    })),
    bufferViews: columns.map((it, buffer) => ({ buffer, byteLength: it.length })),
    buffers: columns.map((it) => ({ byteLength: it.length, uri: `data:;base64,${it.toString("base64")}` })),
  };
}

/** Runs in the page, which can decode a PNG. */
async function greenShare(png: number[]): Promise<number> {
  const image = await createImageBitmap(new Blob([new Uint8Array(png)]));
  const canvas = new OffscreenCanvas(image.width, image.height).getContext("2d")!;
  canvas.drawImage(image, 0, 0);
  const { data } = canvas.getImageData(0, 0, image.width, image.height);
  const greens = data.filter(
    (it, at) => at % 4 === 1 && it > 10 + 1.5 * Math.max(data[at - 1]!, data[at + 1]!),
  );
  return greens.length / (image.width * image.height);
}

test(
  "instanced solids are drawn, beside a texture that the page cannot show",
  { timeout: PATIENCE_MS },
  async () => {
    const folder = mkdtempSync(join(tmpdir(), "scenery-"));
    onTestFinished(() => rmSync(folder, { recursive: true }));
    const [gltf, venue] = [join(folder, "hall.gltf"), join(folder, "hall.venue")];
    writeFileSync(gltf, JSON.stringify(scene()));
    execFileSync(PROGRAM, ["venue", "import", gltf, "--out", venue], { stdio: "pipe" });
    const demo = await Demo.start(0, 1, PROGRAM, "--venue", venue);
    onTestFinished(() => demo.stop(), PATIENCE_MS);
    const player = await Player.launch(false);
    onTestFinished(() => player.browser.close(), PATIENCE_MS);

    await player.join(demo, "WebSocket", [20, 16]);
    const seen = async () => player.page.evaluate(greenShare, [...(await player.page.screenshot())]);
    await expect.poll(seen, { timeout: PATIENCE_MS / 4, interval: 500 }).toBeGreaterThan(0.03);
    expect(player.complaints).toEqual([]);
  },
);
