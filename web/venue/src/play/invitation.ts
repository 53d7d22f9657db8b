import type { News } from "../net/link.js";
import type { Directory } from "./directory.js";

const NOT_IN =
  "Your friend is not in the venue just now, so you have come in with the crowd. A marker will show them when they are back.";
const YOUR_OWN =
  "That was your own invitation. A browser is one player: to be two, open it in a private window.";

/** Follows whoever sent the link that this page was opened with, and finds out whether they are there. */
export class Invitation {
  #ownBody: number | undefined;
  #isSettled = false;

  /** `onSettled` is called once, with a sentence for the visitor unless they are beside their friend. */
  constructor(
    private readonly friend: string,
    private readonly directory: Directory,
    private readonly onSettled: (sentence?: string) => void,
  ) {
    if (!directory.follows(friend)) directory.toggle(friend);
  }

  hear(news: News): void {
    if (news.kind === "connected") this.#ownBody = news.body;
    const found = news.kind === "following" && news.friends.find((it) => String(it.player) === this.friend);
    if (!found || this.#isSettled) return;
    this.#isSettled = true;
    if (!found.body) return this.onSettled(NOT_IN);
    if (found.body !== this.#ownBody) return this.onSettled();
    this.directory.toggle(this.friend);
    this.onSettled(YOUR_OWN);
  }
}
