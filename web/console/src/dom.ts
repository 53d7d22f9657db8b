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

/** Every panel is asked for at least this often. */
export const OLD_AFTER_MS = 5000;

/** From when the answer that a panel shows fails or is overdue, the panel says "Not known now" in place of its facts. */
export async function vouch<T>(panel: string, answer: Promise<T>): Promise<T> {
  const mark = (isUnknown: boolean) => byId(panel).toggleAttribute("data-unknown", isUnknown);
  const overdue = setTimeout(() => mark(true), OLD_AFTER_MS);
  try {
    const facts = await answer;
    mark(false);
    return facts;
  } catch (error) {
    mark(true);
    throw error;
  } finally {
    clearTimeout(overdue);
  }
}

/** As long as a call on the set list takes to be heard. */
const REST_MS = 2000;

/** For a button whose meaning changes once it has acted. It rests, so that a repeated press does not do the next thing. */
export function onceAtATime(id: string, deed: () => unknown): void {
  const button = byId<HTMLButtonElement>(id);
  button.onclick = () => {
    // A button that is really `disabled` loses the keyboard's focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    setTimeout(() => (button.ariaDisabled = null), REST_MS);
    return deed();
  };
}

/** The cluster's limits are in bytes of UTF-8, which `maxlength` cannot count. A field has its own in `data-bytes`. */
export function checkLength(field: HTMLInputElement, asSent = field.value): void {
  const [bytes, most] = [new TextEncoder().encode(asSent).length, Number(field.dataset.bytes)];
  const words = `Shorten this to ${most} bytes. It has ${bytes}, as only plain Latin letters take one each.`;
  field.setCustomValidity(bytes > most ? words : "");
}

export function empty(field: HTMLInputElement): void {
  field.value = "";
  checkLength(field);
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

/**
 * Asks before a deed that is hard to take back. Nothing else on the page can be used meanwhile.
 * Gives what was typed in the field, which is there if it has a `label`, or nothing if the deed is called off.
 */
export function putQuestion(
  question: string,
  consequence: string,
  yes: string,
  label = "",
): Promise<string | undefined> {
  const [dialog, answer] = [byId<HTMLDialogElement>("question"), byId<HTMLInputElement>("question-answer")];
  write("question-title", question);
  write("question-words", consequence);
  write("question-yes", yes);
  write("question-label", label);
  byId("question-field").hidden = !label;
  dialog.returnValue = "";
  empty(answer);
  answer.oninput = () => checkLength(answer);
  dialog.showModal();
  return new Promise(
    (resolve) =>
      (dialog.onclose = () => resolve(dialog.returnValue === "yes" ? answer.value.trim() : undefined)),
  );
}

export async function isConfirmed(question: string, consequence: string, yes: string): Promise<boolean> {
  return (await putQuestion(question, consequence, yes)) !== undefined;
}
