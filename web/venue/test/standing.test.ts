import { expect, test, vi } from "vitest";
import type { News } from "../src/net/link.js";
import type { GamesState } from "../src/play/games.js";
import { Standing } from "../src/play/standing.js";

const BLUE = 2 << 18;

/** Body 2, in a match and the first ballot. `board` has a gate answer any question with `memo`. */
function join() {
  const link = { askExact: vi.fn(), say: vi.fn() };
  const standing = new Standing(link);
  standing.hear({ kind: "connected", body: 2 } as News, undefined);
  const board = (tick: number, memo: number, ballot = 1): void => {
    standing.hear({ kind: "board" } as News, { tick, match: 1, ballot } as GamesState);
    if (link.askExact.mock.lastCall?.[0] !== tick) return;
    const state = { ruled: true, trail: memo };
    standing.hear({ kind: "exact", finding: "Found", tick, body: 2, state } as unknown as News, undefined);
  };
  return { link, standing, board };
}

test("the team is the memo's, and is asked for only until it is known", () => {
  const { link, standing, board } = join();
  const teams = [0, BLUE, BLUE].map((memo, nth) => (board(30 * nth, memo), standing.team));
  expect([teams, link.askExact.mock.calls.length]).toEqual([[undefined, 1, 1], 2]);
});

test.each([
  ["counted", BLUE | 1, [1, true, false, false]],
  ["not counted", BLUE, [undefined, false, true, true]],
])("a vote is judged by the tick that heard it: one that was %s", (_, memo, outcome) => {
  const { link, standing, board } = join();
  board(0, BLUE);
  [1, 2].forEach((choice) => standing.vote(choice));
  board(30, BLUE);
  standing.hear({ kind: "said", tick: 70 }, undefined);
  board(60, BLUE);
  board(90, memo);
  expect(link.say.mock.calls).toEqual([[2]]);
  expect([standing.choice, standing.hasVoted, standing.isVoteLost, standing.mayVote]).toEqual(outcome);
});

test("a vote from before a reload is known of, until the next ballot opens", () => {
  const { standing, board } = join();
  const voted = [1, 2, 3].map((ballot) => (board(30 * ballot, BLUE | 1, ballot), standing.hasVoted));
  expect(voted).toEqual([true, true, false]);
});
