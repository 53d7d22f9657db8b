import { ADVICE, type Answer, type Transport } from "quayside-client";
import type { News } from "../net/link.js";

const REFUSAL_SHOWN_MS = 4_000;
const HINT_AFTER_MS = 8_000;
const STILL_TRYING =
  "No gate answers. Check your network. This page keeps trying, and your place is kept for 90 s.";
const FAR_ONE_WAY_MS = 200;

const REFUSALS: Record<Exclude<Answer["answer"], "Accepted">, string> = {
  Late: "A move reached the venue too late, and did not count.",
  Early: "A move was ahead of the venue's clock, and did not count. The clock is being set.",
  Absent: "A move did not count, as you were not in the venue yet.",
  TooOldToTell: "You were away so long that the venue cannot say whether a move counted.",
};

export interface Words {
  state: "joining" | "playing" | "reconnecting" | "out";
  /** A few words that are always shown. */
  line: string;
  /** A sentence about what is wrong, if anything is. */
  notice: string;
}

/** How the connection stands, in plain words. */
export class Status {
  #state: Words["state"] = "joining";
  #since = 0;
  #transport: Transport | undefined;
  #setback = "";
  #refusal = { sentence: "", at: -Infinity };

  hear(news: News, now: number): void {
    const enter = (state: Words["state"], setback = "") => {
      if (state !== this.#state) this.#since = now;
      [this.#state, this.#setback] = [state, setback];
    };
    switch (news.kind) {
      case "connected":
        this.#transport = news.transport;
        return enter("playing");
      case "reconnecting":
        return this.#state === "playing" ? enter("reconnecting") : undefined;
      case "noTicket":
        if (this.#state === "out") return;
        return enter("joining", "This page cannot get a ticket. Check that the show is still running.");
      case "refused":
        return enter("out", news.why);
      case "cueRefused":
        return void (this.#refusal = { sentence: news.why, at: now });
      case "turnedAway":
        return enter("joining", `${ADVICE[news.reason]} This page keeps trying.`);
      case "ended":
        return enter("out", ADVICE[news.reason]);
      case "left":
        return enter("out", "You have left the venue.");
      case "gaveUp":
        return enter("out", "You have stopped trying to join.");
      case "answer":
        if (news.answer !== "Accepted") this.#refusal = { sentence: REFUSALS[news.answer], at: now };
    }
  }

  words(now: number, roundTripMs = 0): Words {
    const [state, isLong] = [this.#state, now > this.#since + HINT_AFTER_MS];
    const hint = isLong ? "No gate answers. Check your network, and that the show is on, then reload." : "";
    if (state === "joining") return { state, line: "Joining", notice: this.#setback || hint };
    if (state === "out") return { state, line: "Not in the venue", notice: this.#setback };
    if (state === "reconnecting") {
      return {
        state,
        line: "Reconnecting",
        notice: isLong ? STILL_TRYING : "Lost the gate. Trying another; your place is kept.",
      };
    }
    const delay = Math.max(1, Math.round(roundTripMs / 2));
    const line = `${delay} ms from the venue${delay > FAR_ONE_WAY_MS ? ", so you see others late" : ""}`;
    const notice = now < this.#refusal.at + REFUSAL_SHOWN_MS ? this.#refusal.sentence : "";
    return { state, line: `${line} · ${this.#transport}`, notice };
  }
}

export function show({ state, line, notice }: Words, people: number): void {
  document.body.dataset.state = state;
  write({ line, notice, crowd: people > 1 ? `${people.toLocaleString("en")} people here` : "" });
}

export const element = (id: string) => document.getElementById(id)!;

/** Gives elements their text, by id. It is never taken for markup. */
export function write(texts: Record<string, string>): void {
  for (const [id, text] of Object.entries(texts)) {
    // A screen reader would read an unchanged notice again.
    if (element(id).textContent !== text) element(id).textContent = text;
  }
}
