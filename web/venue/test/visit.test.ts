import { expect, test } from "vitest";
import { visitIn } from "../src/net/visit.js";

const beside = (text: string) => visitIn(new URLSearchParams({ beside: text })).beside;

test("an invitation keeps its friend's number, whatever its size", () => {
  const large = ["76561198012345679", "18446744073709551615"];
  expect(["0", "42", ...large].map(beside)).toEqual([0, 42, ...large]);
  expect(["", "-1", "1.5", "me", "18446744073709551616"].map(beside)).toEqual(Array(5).fill(undefined));
});

test.each([
  [" Ann\r\n", "Ann"],
  ["Ann\tLee", "Ann Lee"],
  ["\u202aAnn Lee\u202c", "Ann Lee"],
  ["  ", ""],
  ["\u200b\u3164", ""],
  ["Zoë O’Neil <b> 100%", "Zoë O’Neil <b> 100%"],
  ["👩\u200d🎤 علی\u200cرضا", "👩\u200d🎤 علی\u200cرضا"],
])("a name or a look of %j in the address is %j", (given, taken) => {
  expect(visitIn(new URLSearchParams({ name: given, look: given }))).toMatchObject({
    name: taken,
    look: taken,
  });
});
