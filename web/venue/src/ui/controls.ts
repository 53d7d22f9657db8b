import { intentOf, type Wish } from "quayside-client";
import { clamp } from "../maths.js";
import type { Look } from "../play/eye.js";
import type { Surf } from "../play/surf.js";

const WALK = 1.6;
const RUN = 4;
/** Once a tick is as often as it is worth steering. */
const STEER_EVERY_MS = 34;
const STICK_PIXELS = 56;
const RADIANS_PER_PIXEL = 0.005;
const CLICK_WITHIN_PIXELS = 5;

const WAYS: Record<string, [right: number, ahead: number]> = {
  KeyW: [0, 1],
  KeyS: [0, -1],
  KeyA: [-1, 0],
  KeyD: [1, 0],
  ArrowUp: [0, 1],
  ArrowDown: [0, -1],
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  RightMouse: [0, 1],
};

/** Whether keys are meant for a form, and not for the game. */
export const isTyping = (): boolean => document.querySelector("dialog[open], form:focus-within") !== null;

/** Turns keys, the mouse and fingers into wishes. A button on the page stands for the key in its `data-key`. */
export class Controls {
  readonly look: Look = { yaw: -Math.PI / 2, pitch: 0.32, distance: 3.8 };
  readonly #act: (wish: Wish) => void;
  readonly #held = new Set<string>();
  #stick: [right: number, ahead: number] = [0, 0];
  #facing = this.look.yaw;
  readonly #surf: Surf;
  #sent = "";

  constructor(surface: HTMLElement, surf: Surf, act: (wish: Wish) => void) {
    [this.#surf, this.#act] = [surf, act];
    addEventListener("keydown", (event) => {
      if (event.ctrlKey || event.metaKey || event.altKey || isTyping()) return;
      if (event.code === "Space" && document.activeElement?.matches("button:not([data-key])")) return;
      if (event.code === "Space" || event.code in WAYS) event.preventDefault();
      if (!event.repeat) this.#press(event.code);
    });
    // Only the keyboard gives a button the focus, or Space would press the last that was clicked, and not jump.
    addEventListener("mousedown", (event) => {
      if (!(event.target as Element).closest("button:not(form *, dialog *)")) return;
      event.preventDefault();
      (document.activeElement as HTMLElement | null)?.blur();
    });
    addEventListener("keyup", (event) => this.#release(event.code));
    addEventListener("blur", () => [...this.#held].forEach((key) => this.#release(key)));
    for (const button of document.querySelectorAll<HTMLElement>("[data-key]")) {
      const key = button.dataset.key!;
      button.onpointerdown = (down) => (
        this.#press(key),
        drag(button, down, { end: () => this.#release(key) })
      );
    }
    surface.onpointerdown = (down) => this.#onPointer(surface, down);
    surface.oncontextmenu = (event) => event.preventDefault();
    surface.onwheel = ({ deltaY }) => this.#zoom(1.001 ** deltaY);
    setInterval(() => {
      this.#send();
      this.#light("KeyE");
    }, STEER_EVERY_MS);
  }

  /** Right, ahead and up, for a free camera. */
  get thrust(): number[] {
    const rise = Number(this.#held.has("Space")) - Number(this.#held.has("KeyQ"));
    return [...this.#way, rise].map((it) => clamp(it, -1, 1) * (this.#runs ? RUN / WALK : 1));
  }

  get #way(): [right: number, ahead: number] {
    const ways = [...this.#held].map((key) => WAYS[key] ?? [0, 0]);
    return ways.reduce<[number, number]>((sum, way) => [sum[0] + way[0]!, sum[1] + way[1]!], this.#stick);
  }

  get #runs(): boolean {
    return this.#held.has("ShiftLeft") || this.#held.has("ShiftRight") || Math.hypot(...this.#stick) > 1.3;
  }

  turnTo(yaw: number): void {
    this.#facing = this.look.yaw = yaw;
  }

  /** For a new body, which holds nothing of what was last sent. */
  sendAgain(): void {
    this.#sent = "";
  }

  #press(key: string): void {
    this.#held.add(key);
    if (key === "KeyZ") this.#zoom(this.look.distance > 20 ? 3.8 / this.look.distance : 2.6);
    if (key === "KeyE") this.#surf.toggle();
    const emote = Number(/^Digit([1-5])$/.exec(key)?.[1] ?? 0);
    this.#send({ jump: key === "Space", shove: key === "KeyF", emote });
    this.#light(key);
  }

  #release(key: string): void {
    this.#held.delete(key);
    this.#send();
    this.#light(key);
  }

  #light(key: string): void {
    const isOn = key === "KeyE" ? this.#surf.isWanted : this.#held.has(key);
    document.querySelectorAll(`[data-key="${key}"]`).forEach((it) => it.classList.toggle("on", isOn));
  }

  #send(deeds: Pick<Wish, "jump" | "shove" | "emote"> = {}): void {
    const wish = this.#steer(deeds.shove ?? false);
    const held = JSON.stringify(intentOf(wish));
    if (held !== this.#sent || Object.values(deeds).some(Boolean)) this.#act({ ...wish, ...deeds });
    this.#sent = held;
  }

  #steer(shoves: boolean): Wish {
    const [right, ahead] = this.#way;
    const [push, presses] = [Math.min(1, Math.hypot(right, ahead)), this.#held.has("KeyQ")];
    const heading = this.look.yaw - Math.atan2(right, ahead);
    if (push > 0 || presses || shoves || this.#surf.isWanted) this.#facing = heading;
    const way = { heading: this.#facing, facing: this.#facing };
    if (this.#surf.isWanted) return { ...way, stance: "surf", pace: push > 0 ? 1 : 0.4 };
    return presses
      ? { ...way, stance: "press", pace: 1 }
      : { ...way, pace: push * (this.#runs ? RUN : WALK) };
  }

  #zoom(factor: number): void {
    this.look.distance = clamp(this.look.distance * factor, 2, 60);
  }

  #onPointer(surface: HTMLElement, down: PointerEvent): void {
    if (down.pointerType === "touch" && down.clientX < innerWidth / 2) return this.#holdStick(surface, down);
    if (down.button === 2) this.#press("RightMouse");
    let [last, travelled] = [down, 0];
    drag(surface, down, {
      move: (event) => {
        const [dx, dy] = [event.clientX - last.clientX, event.clientY - last.clientY];
        this.look.yaw -= dx * RADIANS_PER_PIXEL;
        this.look.pitch = clamp(this.look.pitch + dy * RADIANS_PER_PIXEL, 0, 1.4);
        [last, travelled] = [event, travelled + Math.hypot(dx, dy)];
      },
      end: () => {
        if (down.button === 2) this.#release("RightMouse");
        else if (down.pointerType === "mouse" && travelled < CLICK_WITHIN_PIXELS) this.#send({ shove: true });
      },
    });
  }

  /** A thumb anywhere on the left is a stick. Pushed past its ring, it runs. */
  #holdStick(surface: HTMLElement, down: PointerEvent): void {
    const ring = document.getElementById("stick")!;
    const move = (event: PointerEvent) => {
      const [dx, dy] = [event.clientX - down.clientX, event.clientY - down.clientY];
      this.#stick = [dx / STICK_PIXELS, -dy / STICK_PIXELS];
      const reach = Math.min(1, (1.4 * STICK_PIXELS) / Math.hypot(dx, dy));
      ring.style.cssText = `left:${down.clientX}px; top:${down.clientY}px; --x:${dx * reach}px; --y:${dy * reach}px`;
    };
    move(down);
    drag(surface, down, { move, end: () => ((this.#stick = [0, 0]), (ring.style.cssText = "")) });
  }
}

/** Follows one pointer until it is lifted. */
function drag(
  element: HTMLElement,
  down: PointerEvent,
  on: { move?(event: PointerEvent): void; end(): void },
) {
  const over = new AbortController();
  const listen = (type: "pointermove" | "lostpointercapture", listener: (event: PointerEvent) => void) =>
    element.addEventListener(type, (event) => event.pointerId === down.pointerId && listener(event), over);
  element.setPointerCapture(down.pointerId);
  listen("pointermove", (event) => on.move?.(event));
  listen("lostpointercapture", () => (over.abort(), on.end()));
}
