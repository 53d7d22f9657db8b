import { TICKS_PER_SECOND } from "quayside-client";
import type { Link, News } from "../net/link.js";
import type { GamesState } from "../play/games.js";
import { Standing } from "../play/standing.js";
import type { World } from "../play/world.js";
import { element, write } from "./status.js";

const TEAMS = ["Pink", "Blue"];
const RESULTS_STAY_TICKS = 8 * TICKS_PER_SECOND;

export function resultOf({
  scores: [pink, blue],
  isGlowing,
}: Pick<GamesState, "scores" | "isGlowing">): string {
  if (pink === blue) return "The match is a draw.";
  return `${TEAMS[Number(blue! > pink!)]} has won${isGlowing ? ", and its players glow gold" : ""}.`;
}

function voteWords(isOpen: boolean, { choice, hasVoted, isVoteLost }: Standing): string {
  if (!isOpen) return `The vote is closed${isVoteLost ? ". Yours was not counted" : ""}`;
  if (hasVoted) return "Your vote is counted, and cannot be changed";
  if (choice !== undefined) return "Sending your vote…";
  return isVoteLost ? "Your vote was not counted. Try again" : "Vote for the encore";
}

/** Says which of the demo's games is on, shows the match's score, and takes a vote on the encore. */
export class Scoreboard {
  readonly #choices = [...element("vote").querySelectorAll("button")];
  readonly #standing: Standing;
  /** The last ticks in which each was seen to be on. */
  #matchOn = -Infinity;
  #voteOn = -Infinity;

  constructor(
    link: Link,
    private readonly world: World,
  ) {
    this.#standing = new Standing(link);
    this.#choices.forEach((button, nth) => {
      button.onclick = () => {
        this.#standing.vote(nth);
        button.blur();
      };
    });
  }

  /** Call it once the world has heard. */
  hear(news: News): void {
    this.#standing.hear(news, news.kind === "board" ? this.world.games.latest(news.board.tick) : undefined);
  }

  refresh(now: number): void {
    const [state, { me }, standing] = [this.world.games.latest(now), this.world, this.#standing];
    if (state?.isMatchOn) this.#matchOn = now;
    if (state?.isVoteOn) this.#voteOn = now;
    const lines = [];
    if (state && now < this.#matchOn + RESULTS_STAY_TICKS) {
      lines.push(TEAMS.map((team, nth) => `${team} ${state.scores[nth]!.toLocaleString()}`).join(" : "));
      if (!state.isMatchOn) lines.push(resultOf(state));
      else if (me && standing.team !== undefined)
        lines.push(`You are ${TEAMS[standing.team]}. Jump in the green ring!`);
    }
    if (state?.isDrop) lines.push("Low gravity. Jump!");
    if (state?.isPadOn) lines.push("The orange light is a launch pad.");
    Object.assign(element("score"), { textContent: lines.join("\n"), hidden: lines.length === 0 });
    element("vote").hidden = !state || now >= this.#voteOn + RESULTS_STAY_TICKS;
    write({ "vote-words": voteWords(state?.isVoteOn ?? false, standing) });
    this.#choices.forEach((button, nth) => {
      button.disabled = !state?.isVoteOn || !me || !standing.mayVote;
      button.ariaPressed = String(standing.choice === nth);
      button.querySelector("span")!.textContent = String(state?.votes[nth] ?? 0);
    });
  }
}
