import { ADVICE, QuaysideError, type Answer, type Transport, type UpdateOf } from "quayside-client";
import type { News } from "../net/link.js";

const SHORTEST_REMARK_MS = 4_000;
const MS_PER_LETTER = 80;
const HINT_AFTER_MS = 8_000;
const BODY_KEPT_MS = 90_000;
const STILL_TRYING = "No gate answers. Check your network. This page keeps trying";
const PLACE_KEPT = `${STILL_TRYING}, and your place is kept for 90 s.`;
const PLACE_IN_DOUBT = `${STILL_TRYING}, but you may have to join again.`;
const VENUE_AT_FAULT = "The venue can be reached, but cannot let you in just now. This page keeps trying.";
const LEAVING = "Waiting for the venue to confirm that you have left. You may close this page.";
const UNCONFIRMED =
  "The venue could not be reached to confirm that you have left. It takes you out by itself once it has not heard from you for 90 s.";
const FAR_ONE_WAY_MS = 200;

const REFUSALS: Record<Exclude<Answer["answer"], "Accepted">, string> = {
  Late: "A move reached the venue too late, and did not count.",
  Early: "A move was ahead of the venue's clock, and did not count. The clock is being set.",
  Absent: "A move did not count, as you were not in the venue yet.",
  TooOldToTell: "You were away so long that the venue cannot say whether a move counted.",
};

export interface Words {
  state: "joining" | "queued" | "playing" | "reconnecting" | "out";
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
  #place = 0;
  /** When one who is in the queue lost their gate, unless they have been told their place since. */
  #outOfTouchSince = Infinity;
  #reachedGateAt = -Infinity;
  #isLeaving = false;
  /** They left before they were ever in. */
  #hasGivenUp = false;
  #remark = { sentence: "", until: -Infinity };

  /** Shows a sentence to somebody who is playing, for as long as it takes to read. */
  remark(sentence: string, now: number): void {
    this.#remark = { sentence, until: now + Math.max(SHORTEST_REMARK_MS, sentence.length * MS_PER_LETTER) };
  }

  hear(news: News, now: number): void {
    const enter = (state: Words["state"], setback = "") => {
      if (state !== this.#state) this.#since = now;
      [this.#state, this.#setback] = [state, setback];
    };
    if (this.#hasGivenUp && news.kind !== "connected") return;
    switch (news.kind) {
      case "connected":
        // They were let in just as they gave up.
        [this.#isLeaving, this.#hasGivenUp] = [this.#isLeaving || this.#hasGivenUp, false];
        this.#transport = news.transport;
        return enter("playing");
      case "reconnecting":
        this.#outOfTouchSince = Math.min(this.#outOfTouchSince, now);
        return this.#state === "playing" ? enter("reconnecting") : undefined;
      case "reachedGate":
        return void (this.#reachedGateAt = now);
      case "leaving":
        return void (this.#isLeaving = true);
      case "noTicket":
        if (this.#state === "out") return;
        return enter("joining", "This page cannot get a ticket. Check that the show is still running.");
      case "refused":
        return enter("out", news.why);
      case "cueRefused":
        return this.remark(news.why, now);
      case "turnedAway":
        return enter("joining", `${ADVICE[news.reason]} This page keeps trying.`);
      case "queued":
        [this.#place, this.#outOfTouchSince] = [news.place, Infinity];
        return enter(
          "queued",
          `${describeWait(news.waitMs)} Keep this page open. A reload keeps your place.`,
        );
      case "ended":
        if (news.reason === "Unreachable" && this.#isLeaving) return enter("out", UNCONFIRMED);
        return enter("out", new QuaysideError(news.reason, news.why).message + stewardsWords(news));
      case "left":
        return enter("out", "You have left the venue.");
      case "gaveUp":
        this.#hasGivenUp = true;
        return enter("out", "You have stopped trying to join.");
      case "answer":
        // On a bad line these are many, and must not wipe out what is still being read.
        if (news.answer !== "Accepted" && now >= this.#remark.until) this.remark(REFUSALS[news.answer], now);
    }
  }

  words(now: number, roundTripMs = 0): Words {
    const state = this.#state;
    const isLong = now > (state === "queued" ? this.#outOfTouchSince : this.#since) + HINT_AFTER_MS;
    const hint = isLong ? "No gate answers. Check your network, and that the show is on, then reload." : "";
    if (this.#isLeaving && state !== "out") return { state, line: "Leaving", notice: LEAVING };
    const blame = isLong && now < this.#reachedGateAt + HINT_AFTER_MS ? VENUE_AT_FAULT : "";
    if (state === "joining") return { state, line: "Joining", notice: this.#setback || blame || hint };
    if (state === "queued" && isLong)
      return { state, line: "Reconnecting", notice: blame || `${STILL_TRYING}.` };
    if (state === "queued")
      return {
        state,
        line: `Number ${this.#place.toLocaleString("en")} in the queue`,
        notice: this.#setback,
      };
    if (state === "out") return { state, line: "Not in the venue", notice: this.#setback };
    if (state === "reconnecting") {
      const outlook = now < this.#since + BODY_KEPT_MS ? PLACE_KEPT : PLACE_IN_DOUBT;
      return {
        state,
        line: "Reconnecting",
        notice: isLong ? blame || outlook : "Lost the gate. Trying another; your place is kept.",
      };
    }
    const delay = Math.max(1, Math.round(roundTripMs / 2));
    const line = `${delay} ms from the venue${delay > FAR_ONE_WAY_MS ? ", so you see others late" : ""}`;
    const notice = now < this.#remark.until ? this.#remark.sentence : "";
    return { state, line: `${line} · ${this.#transport}`, notice };
  }
}

/** It is only a guess, and a notice that changed every second would be read out as often. */
function describeWait(ms: number | undefined): string {
  if (ms === undefined)
    return "The venue is full, or its doors are closed. You will be let in when it is your turn.";
  if (ms < 60_000) return "You should be in within a minute.";
  const [count, unit] = ms < 90 * 60_000 ? [ms / 60_000, "minute"] : [ms / 3_600_000, "hour"];
  return `You should be in after about ${Math.round(count).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" })}.`;
}

/** A ban's `why` has them after its first colon, if the steward wrote any for the player. */
function stewardsWords({ reason, why }: UpdateOf<"ended">): string {
  const words = reason === "Banned" && /: (.+)/s.exec(why)?.[1];
  return words ? ` They wrote: “${words}”` : "";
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
