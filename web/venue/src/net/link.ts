import { type Admission, TICKS_PER_SECOND, type Wish } from "quayside-client";
import { keepCuesHad, takeCuesHad } from "./cues-had.js";
import { type FromWorker, sharedNow, type Timing, type ToWorker } from "./messages.js";
import { takeWishToLeave, Trace } from "./trace.js";
import { Refusal } from "./visit.js";

const ASK_AGAIN_AFTER_MS = 2_000;
/** The whole crowd takes up to 13 s to come back, so a glance at another tab keeps it. */
const HIDDEN_AFTER_MS = 10_000;

export type News =
  Exclude<FromWorker, Timing | { kind: "needsAdmission" | "cuesHad" }> | { kind: "noTicket" };

/** The page's end of the worker that holds the client. */
export class Link {
  timing: Timing | undefined;
  readonly #worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  readonly #trace = new Trace();
  readonly #subscribers: ((news: News) => void)[] = [];

  constructor(admit: () => Promise<Admission>, delayMs: number) {
    const cuesHad = takeCuesHad();
    const ask = async () => {
      const admission = await admit().catch((why) => (why instanceof Refusal ? why : undefined));
      if (admission instanceof Refusal) this.#publish({ kind: "refused", why: admission.message });
      else if (admission) this.#send({ kind: "admit", admission, delayMs, ...(cuesHad && { cuesHad }) });
      return admission !== undefined;
    };
    this.#worker.onmessage = ({ data }: MessageEvent<FromWorker>) => {
      if (data.kind === "timing") this.timing = data;
      else if (data.kind === "needsAdmission") void ask();
      else if (data.kind === "cuesHad") keepCuesHad(data.bytes);
      else this.#publish(data);
    };
    this.#followVisibility();
    if (takeWishToLeave()) this.#send({ kind: "leave", mayHaveBody: true });
    // Once there is a client, it says when to ask again.
    const enter = async () => {
      if (await ask()) return;
      this.#publish({ kind: "noTicket" });
      setTimeout(enter, ASK_AGAIN_AFTER_MS);
    };
    void enter();
  }

  /** With the fraction of it that has passed. */
  get tick(): number {
    return this.timing ? ((sharedNow() - this.timing.tickZero) * TICKS_PER_SECOND) / 1000 : 0;
  }

  /** What `performance.now()` reads when a tick starts. */
  timeOf(tick: number): number {
    return (this.timing?.tickZero ?? NaN) - performance.timeOrigin + (tick * 1000) / TICKS_PER_SECOND;
  }

  subscribe(subscriber: (news: News) => void): void {
    this.#subscribers.push(subscriber);
  }

  act(wish: Wish): void {
    this.#send({ kind: "act", wish });
  }

  say(word: number): void {
    this.#send({ kind: "say", word });
  }

  /** The answer comes as news. */
  who(body: number): void {
    this.#send({ kind: "who", body });
  }

  /** The player's own state in a final tick. The answer comes as news, if it does. */
  askExact(tick: number): void {
    this.#send({ kind: "exact", tick });
  }

  follow(players: string[]): void {
    this.#send({ kind: "follow", players });
  }

  cue(draft: Extract<ToWorker, { kind: "cue" }>["draft"]): void {
    this.#send({ kind: "cue", draft });
  }

  /** The whole crowd is finest around this place. */
  watchFrom({ x, y }: { x: number; y: number }): void {
    this.#send({ kind: "camera", place: { x: Math.round(x), y: Math.round(y) } });
  }

  leave(): void {
    this.#send({ kind: "leave", mayHaveBody: this.#trace.mayHaveBody });
  }

  #followVisibility(): void {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const tell = () => this.#send({ kind: "hidden", isHidden: document.hidden });
    const changed = () => {
      clearTimeout(timer);
      if (document.hidden) timer = setTimeout(tell, HIDDEN_AFTER_MS);
      else tell();
    };
    document.addEventListener("visibilitychange", changed);
    if (document.hidden) changed();
  }

  #send(message: ToWorker): void {
    this.#worker.postMessage(message);
  }

  #publish(news: News): void {
    this.#trace.hear(news);
    this.#subscribers.forEach((subscriber) => subscriber(news));
  }
}
