import { TICKS_PER_SECOND } from "./board";

export function byId<T extends HTMLElement>(id: string): T {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found as T;
}

export function make<K extends keyof HTMLElementTagNameMap>(tag: K, ...children: (Node | string)[]) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/** Leaves the same words alone, so that they can be selected, and are not read out again. */
export function write(element: string | Element, words: string) {
  const target = typeof element === "string" ? byId(element) : element;
  if (target.textContent !== words) target.textContent = words;
}

export function swatch(background: string) {
  const element = make("i");
  element.style.background = background;
  return element;
}

/** Gives a canvas one pixel for each of the screen's. */
export function sharpen(canvas: HTMLCanvasElement) {
  const width = Math.round(canvas.clientWidth * devicePixelRatio);
  const height = Math.round(canvas.clientHeight * devicePixelRatio);
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
}

/** A blank canvas, measured in the page's pixels. */
export function blank(canvas: HTMLCanvasElement) {
  sharpen(canvas);
  const pen = canvas.getContext("2d")!;
  pen.reset();
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return pen;
}

export const count = (value: number) => Math.round(value).toLocaleString("en");

/** Since the venue opened. */
export function clock(tick: number) {
  const seconds = Math.floor(tick / TICKS_PER_SECOND);
  const [minutes, rest] = [Math.floor(seconds / 60) % 60, seconds % 60].map((n) => `${n}`.padStart(2, "0"));
  return `${seconds >= 3600 ? `${Math.floor(seconds / 3600)}:` : ""}${minutes}:${rest}`;
}

const TOAST_MS = 6000;
let toastTimer = 0;

export function toast(words: string) {
  const element = byId("toast");
  write(element, words);
  element.hidden = false;
  clearTimeout(toastTimer);
  toastTimer = window.setTimeout(() => (element.hidden = true), TOAST_MS);
}
