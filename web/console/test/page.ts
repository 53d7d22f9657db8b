import { vi } from "vitest";

/** As much of an element as the console's logic uses. */
class Element {
  dataset: Record<string, string> = {};
  style = {};
  textContent = "";
  value = "";
  hidden = false;
  disabled = false;
  clientWidth = 520;
  clientHeight = 420;
  returnValue = "";
  validationMessage = "";
  [handler: `on${string}`]: (event?: object) => unknown;

  append(): void {}
  replaceChildren(): void {}
  toggleAttribute(): void {}
  setPointerCapture(): void {}
  getContext = (): null => null;
  querySelectorAll = (): Element[] => [];
  reportValidity = (): boolean => !this.validationMessage;

  setCustomValidity(words: string): void {
    this.validationMessage = words;
  }

  /** Every question is answered with yes. */
  showModal(): void {
    this.returnValue = "yes";
    setTimeout(() => this.onclose!());
  }
}

const elements = new Map<string, Element>();

export function element(id: string): Element {
  if (!elements.has(id)) elements.set(id, new Element());
  return elements.get(id)!;
}

/** An empty page, in virtual time. */
export function openPage(): void {
  elements.clear();
  vi.useFakeTimers();
  vi.stubGlobal("window", globalThis);
  const createElement = (): Element => new Element();
  vi.stubGlobal("document", { body: new Element(), getElementById: element, createElement });
  for (const name of ["addEventListener", "requestAnimationFrame"]) vi.stubGlobal(name, () => 1);
  vi.stubGlobal(
    "ResizeObserver",
    class {
      observe(): void {}
    },
  );
}

export async function press(id: string): Promise<void> {
  if (!element(id).disabled) element(id).onclick!({});
  await vi.advanceTimersByTimeAsync(1);
}
