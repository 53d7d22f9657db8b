import { TICKS_PER_SECOND } from "quayside-client";
import type { Link } from "../net/link.js";
import type { GamesState } from "../play/games.js";
import type { World } from "../play/world.js";

const TEAMS = ["Pink", "Blue"];
const RESULTS_STAY_TICKS = 8 * TICKS_PER_SECOND;

const element = (id: string): HTMLElement => document.getElementById(id)!;

export function resultOf({
  scores: [pink, blue],
  isGlowing,
}: Pick<GamesState, "scores" | "isGlowing">): string {
  if (pink === blue) return "The match is a draw.";
  return `${TEAMS[Number(blue! > pink!)]} has won${isGlowing ? ", and its players glow gold" : ""}.`;
}

/** Says which of the demo's games is on, shows the match's score, and takes a vote on the encore. */
export class Scoreboard {
  readonly #choices = [...element("vote").querySelectorAll("button")];
  /** The last ticks in which each was seen to be on. */
  #matchOn = -Infinity;
  #voteOn = -Infinity;

  constructor(
    link: Link,
    private readonly world: World,
  ) {
    this.#choices.forEach((button, nth) => {
      button.onclick = () => {
        link.say(nth + 1);
        button.blur();
      };
    });
  }

  refresh(now: number): void {
    const [state, { me }] = [this.world.games.latest(now), this.world];
    if (state?.isMatchOn) this.#matchOn = now;
    if (state?.isVoteOn) this.#voteOn = now;
    const lines = [];
    if (state && now < this.#matchOn + RESULTS_STAY_TICKS) {
      lines.push(TEAMS.map((team, nth) => `${team} ${state.scores[nth]!.toLocaleString()}`).join(" : "));
      if (!state.isMatchOn) lines.push(resultOf(state));
      else if (me) lines.push(`You are ${TEAMS[me.body % 2]}. Jump in the green ring!`);
    }
    if (state?.isDrop) lines.push("Low gravity. Jump!");
    if (state?.isPadOn) lines.push("The orange light is a launch pad.");
    Object.assign(element("score"), { textContent: lines.join("\n"), hidden: lines.length === 0 });
    element("vote").hidden = !state || now >= this.#voteOn + RESULTS_STAY_TICKS;
    this.#choices.forEach((button, nth) => {
      button.disabled = !state?.isVoteOn || !me;
      button.querySelector("span")!.textContent = String(state?.votes[nth] ?? 0);
    });
  }
}
