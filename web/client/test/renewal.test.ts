import { expect, test, vi } from "vitest";
import { Renewal } from "../src/admission.js";

vi.mock("../src/wire/ticket.js", () => ({ expiryOf: (): number => 300_000 }));

test("a service that gives the same ticket back is asked again until that expires", () => {
  vi.spyOn(Math, "random").mockReturnValue(0);
  const renewal = new Renewal();
  const asks = (second: number): boolean =>
    renewal.ask(second * 1000, "same", second * 1000) && !renewal.onReply();
  expect([...Array(600).keys()].filter(asks)).toEqual([240, 286, 297, 300]);
});
