import { createHash } from "node:crypto";
import { existsSync, readdirSync, readFileSync, realpathSync } from "node:fs";
import { join } from "node:path";
import { defineConfig, type Plugin } from "vitest/config";

const root = realpathSync(import.meta.dirname);

/** Each folder with an `index.html` is a page, which the program serves under the folder's name. */
const pages = readdirSync(root)
  .map((folder) => join(root, folder, "index.html"))
  .filter(existsSync);

/** The client's core, which only its build has. */
const CORE = join(root, "client/dist/module.js");

/** Workers are bundled apart from their pages. This makes the client's core one file for all, so that it is fetched once. */
function oneCore(emits: boolean): Plugin {
  const source = () => readFileSync(CORE);
  const name = () => `core-${createHash("sha256").update(source()).digest("hex").slice(0, 8)}.js`;
  return {
    name: "one-core",
    apply: "build",
    enforce: "pre",
    resolveId: (id, from) =>
      from && join(from, "..", id) === CORE ? { id: `./${name()}`, external: true } : null,
    generateBundle() {
      if (emits) this.emitFile({ type: "asset", fileName: `assets/${name()}`, source: source() });
    },
  };
}

export default defineConfig(({ mode }) => ({
  base: "./",
  plugins: [oneCore(true)],
  worker: { format: "es", plugins: () => [oneCore(false)] },
  build: {
    outDir: "dist/pages",
    chunkSizeWarningLimit: 800,
    rolldownOptions: { input: pages },
  },
  // Tests that start a cluster take turns, so that two cores are enough.
  // The time limit only ends a test that hangs: vitest's own 5 s is too short for a busy computer.
  test: {
    alias: [{ find: /^\.\/module\.js$/, replacement: CORE }],
    testTimeout: 120_000,
    fileParallelism: false,
    include: [`**/*.${["timed", "packaged"].includes(mode) ? mode : "test"}.ts`],
  },
}));
