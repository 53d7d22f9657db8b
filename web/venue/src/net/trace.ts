import type { News } from "./link.js";
import { keep, recall } from "./memory.js";

const NOTED_EVERY_MS = 10_000;
/** A body is kept for 90 s, and a hidden page's timers may run only once a minute. */
const TRACE_LASTS_MS = 180_000;

const isRecent = (time = 0): boolean => Date.now() - time < TRACE_LASTS_MS;

/** A body outlasts its page. This is what one page tells the next, so that Leave can take the body out. */
export class Trace {
  #hasBody = false;

  constructor() {
    setInterval(() => this.#hasBody && keep("embodied", Date.now()), NOTED_EVERY_MS);
  }

  get mayHaveBody(): boolean {
    return isRecent(recall("embodied"));
  }

  hear(news: News): void {
    if (news.kind === "connected") this.#hasBody = news.body !== 0;
    if (news.kind === "connected" && this.#hasBody) keep("embodied", Date.now());
    // Nobody who has a body is kept at the doors.
    if (news.kind === "queued" || news.kind === "turnedAway" || (news.kind === "left" && this.#hasBody))
      keep("embodied", 0);
    if (news.kind === "left" || news.kind === "ended") this.#hasBody = false;
  }
}

/** Has the next page leave as soon as it opens, or takes that back. */
export const leaveOnNextPage = (leaves: boolean): void => void keep("leaving", leaves ? Date.now() : 0);

/** True only once. */
export function takeWishToLeave(): boolean {
  const isWished = isRecent(recall("leaving"));
  if (isWished) leaveOnNextPage(false);
  return isWished;
}
