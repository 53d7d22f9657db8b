/** core.wasm, in base 64. `npm run build` writes the file, into `dist`. */
export const MODULE: string;
