/** core.wasm, as text. embed.js writes the file, into `dist`. */
export const MODULE: string;
