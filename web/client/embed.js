// Writes core.wasm as a JavaScript module. Any bundler can carry that, and a client can start without waiting for a file.
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

const at = (/** @type {string} */ path) => new URL(path, import.meta.url);

// Each byte is a digit in base 86, from "$" on. In front of it "{" adds 86, and "|" twice that. Base 64 is as long, but it
// cuts across bytes, and so compresses a fifth worse. core.ts reads this.
const digits = (/** @type {number} */ byte) =>
  ["", "{", "|"][Math.floor(byte / 86)] + String.fromCharCode(36 + (byte % 86));
const text = Array.from(readFileSync(at("core.wasm")), digits).join("");

// This is the build's first step, and the compiler leaves the output of sources that are gone.
rmSync(at("dist"), { recursive: true, force: true });
mkdirSync(at("dist"));
writeFileSync(at("dist/module.js"), `export const MODULE = ${JSON.stringify(text)};\n`);
