// How the page reads the player's memo in the demo's games, which rules/assemblyscript/games.ts writes.
import { memoOf, TICKS_PER_SECOND } from "quayside-client";
import type { Link, News } from "../net/link.js";
import type { GamesState } from "./games.js";

const VOTED_IN = 0xff;
const TEAM_SHIFT = 18;
const ASK_AGAIN_AFTER_TICKS = TICKS_PER_SECOND;

/** The player's team and vote, as the rules have them. A gate is asked only when those may have changed. */
export class Standing {
  /** The song that this page has voted for in the latest ballot, from 0. */
  choice: number | undefined;
  /** The last vote was not counted. */
  isVoteLost = false;
  #memo: number | undefined;
  /** The memo is wanted as of this tick or a later one. Infinity while a vote is on its way. */
  #wantedFrom: number | undefined = 0;
  #askedAt = -Infinity;
  #body = 0;
  /** The latest to have opened, or 0. */
  #ballot = 0;

  constructor(private readonly link: Pick<Link, "askExact" | "say">) {}

  /** From 0, once it is known. */
  get team(): number | undefined {
    return this.#memo === undefined ? undefined : (this.#memo >> TEAM_SHIFT) - 1;
  }

  get hasVoted(): boolean {
    return this.#memo !== undefined && this.#ballot > 0 && (this.#memo & VOTED_IN) === this.#ballot;
  }

  /** The rules count only a player's first word. */
  get mayVote(): boolean {
    return this.#memo !== undefined && !this.hasVoted && this.choice === undefined;
  }

  vote(choice: number): void {
    if (!this.mayVote) return;
    [this.choice, this.isVoteLost, this.#wantedFrom] = [choice, false, Infinity];
    this.link.say(choice + 1);
  }

  /** `games` is as of the latest board, this one included. */
  hear(news: News, games: GamesState | undefined): void {
    if (news.kind === "connected" && news.body !== this.#body) {
      this.#body = news.body;
      this.#forget();
    }
    if (news.kind === "said") this.#wantedFrom = news.tick ?? 0;
    if (news.kind === "board") this.#follow(games);
    if (news.kind === "exact" && news.finding === "Found" && news.body === this.#body)
      this.#read(news.tick, memoOf(news.state).own);
  }

  #follow(games: GamesState | undefined): void {
    const ballot = games?.ballot ? (games.ballot - 1) | 1 : 0;
    if (ballot !== this.#ballot) [this.#ballot, this.choice, this.isVoteLost] = [ballot, undefined, false];
    // Rules that are loaded anew count from 0, and may give another team.
    if (!games || games.match + games.ballot === 0) return this.#forget();
    if (!this.#body || games.tick < this.#askedAt + ASK_AGAIN_AFTER_TICKS) return;
    if (games.tick >= (this.#wantedFrom ?? Infinity)) this.link.askExact((this.#askedAt = games.tick));
  }

  #forget(): void {
    [this.#memo, this.#wantedFrom] = [undefined, 0];
  }

  #read(tick: number, memo: number): void {
    // The rules give a team in their first call for a body.
    if (tick < (this.#wantedFrom ?? Infinity) || memo >> TEAM_SHIFT === 0) return;
    [this.#memo, this.#wantedFrom] = [memo, undefined];
    if (this.choice !== undefined && !this.hasVoted) [this.choice, this.isVoteLost] = [undefined, true];
  }
}
