import { expect, test, vi } from "vitest";
import { Renewal } from "../src/admission.js";

vi.mock("../src/ticket.js", () => ({ expiryOf: (): number => 300_000 }));

test("a service that gives the same ticket back is asked again until that expires", () => {
  vi.spyOn(Math, "random").mockReturnValue(0);
  const renewal = new Renewal();
  const asks = (second: number): boolean =>
    renewal.ask(second * 1000, "same", second * 1000) && !renewal.onReply(false);
  expect([...Array(600).keys()].filter(asks)).toEqual([240, 286, 297, 300]);
});

test.each([
  [-150, 0],
  [150, 0],
  [0, -150],
  [0, 150],
])(
  "a ticket is renewed in time, and not at once, with the venue's clock out by %i s and the player's by %i",
  (venue, own) => {
    vi.spyOn(Math, "random").mockReturnValue(0);
    const date = vi.spyOn(Date, "now").mockReturnValue((270 + own) * 1000);
    const renewal = new Renewal();
    const first = [...Array(600).keys()].find((second) =>
      renewal.ask(second * 1000, "t", (270 + venue + second) * 1000),
    );
    date.mockRestore();
    expect(first).toBe(23);
  },
);
