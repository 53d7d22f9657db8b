import { expect, test } from "vitest";
import { resultOf } from "../src/ui/scoreboard.js";

test.each([
  [[0, 0], true, "The match is a draw."],
  [[7, 3], true, "Pink has won, and its players glow gold."],
  [[3, 7], false, "Blue has won."],
])("a match that ends at %j names only a winner that it has", (scores, isGlowing, words) => {
  expect(resultOf({ scores, isGlowing })).toBe(words);
});
