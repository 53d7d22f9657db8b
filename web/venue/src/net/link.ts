import { type Admission, TICKS_PER_SECOND, type Wish } from "quayside-client";
import { type FromWorker, sharedNow, type Timing, type ToWorker } from "./messages.js";

const ASK_AGAIN_AFTER_MS = 2_000;

export type News = Exclude<FromWorker, Timing | { kind: "needsAdmission" }> | { kind: "noTicket" };

/** The page's end of the worker that holds the client. */
export class Link {
  timing: Timing | undefined;
  readonly #worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  readonly #subscribers: ((news: News) => void)[] = [];

  constructor(admit: () => Promise<Admission>, delayMs: number) {
    const ask = async () => {
      const admission = await admit().catch(() => undefined);
      if (admission) this.#send({ kind: "admit", admission, delayMs });
      return admission !== undefined;
    };
    this.#worker.onmessage = ({ data }: MessageEvent<FromWorker>) => {
      if (data.kind === "timing") this.timing = data;
      else if (data.kind === "needsAdmission") void ask();
      else this.#publish(data);
    };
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

  /** The venue's clock, or this computer's until that is known. */
  get venueMs(): number {
    return sharedNow() + (this.timing?.venueOffset ?? 0);
  }

  subscribe(subscriber: (news: News) => void): void {
    this.#subscribers.push(subscriber);
  }

  act(wish: Wish): void {
    this.#send({ kind: "act", wish });
  }

  leave(): void {
    this.#send({ kind: "leave" });
  }

  #send(message: ToWorker): void {
    this.#worker.postMessage(message);
  }

  #publish(news: News): void {
    this.#subscribers.forEach((subscriber) => subscriber(news));
  }
}

/** Asks the server of this page. The number is kept for the tab, so that a reload finds the same body. */
export async function askForAdmission(area: number[] | undefined): Promise<Admission> {
  const number = Number((sessionStorage.visitor ??= crypto.getRandomValues(new Uint32Array(1))[0]));
  const response = await fetch("/api/admission", { method: "POST", body: JSON.stringify({ number, area }) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
