import { existsSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { defineConfig } from "vitest/config";

const root = import.meta.dirname;

/** Each folder with an `index.html` is a page, which the program serves under the folder's name. */
const pages = readdirSync(root)
  .map((folder) => join(root, folder, "index.html"))
  .filter(existsSync);

export default defineConfig(({ mode }) => ({
  base: "./",
  build: {
    outDir: "dist/pages",
    chunkSizeWarningLimit: 800,
    rolldownOptions: { input: pages },
  },
  // Tests that start a cluster take turns, so that two cores are enough.
  // The time limit only ends a test that hangs: vitest's own 5 s is too short for a busy computer.
  test: {
    testTimeout: 120_000,
    fileParallelism: false,
    include: [`**/*.${["timed", "packaged"].includes(mode) ? mode : "test"}.ts`],
  },
}));
