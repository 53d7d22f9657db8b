// Writes core.wasm as a JavaScript module. Any bundler can carry that, and a client can start without waiting for a file.
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

const at = (/** @type {string} */ path) => new URL(path, import.meta.url);

// This is the build's first step, and the compiler leaves the output of sources that are gone.
rmSync(at("dist"), { recursive: true, force: true });
mkdirSync(at("dist"));
writeFileSync(at("dist/module.js"), `export const MODULE = "${readFileSync(at("core.wasm"), "base64")}";\n`);
