import { expect, test } from "vitest";
import type { News } from "../src/net/link.js";
import { Status } from "../src/ui/status.js";

const CONNECTED: News = {
  kind: "connected",
  body: 1,
  cluster: "c1",
  resumed: false,
  gate: "a:1",
  transport: "WebSocket",
};
const QUEUED: News = { kind: "queued", place: 12_000, waitMs: 1_490_000 };
const LATE: News = { kind: "answer", number: 1, answer: "Late" };

test.each<[string, News[], number]>([
  ["300 ms from the venue, so you see others late · WebSocket", [CONNECTED], 0],
  ["too late, and did not count", [CONNECTED, LATE], 1_000],
  ["Trying another; your place is kept", [CONNECTED, { kind: "reconnecting" }], 1_000],
  ["No gate answers. Check your network", [{ kind: "reconnecting" }], 10_000],
  ["Leaving Waiting for the venue", [CONNECTED, { kind: "leaving" }, { kind: "reconnecting" }], 10_000],
  ["You have left", [CONNECTED, { kind: "leaving" }, { kind: "left" }], 0],
  [
    "Not in the venue The venue could not be reached to confirm",
    [CONNECTED, { kind: "leaving" }, { kind: "ended", reason: "Unreachable", why: "" }],
    0,
  ],
  ["The venue is full", [{ kind: "turnedAway", reason: "Full", retryMs: 5_000 }], 0],
  [
    "Number 12,000 in the queue You should be in after about 25 minutes.",
    [QUEUED, { kind: "reconnecting" }, QUEUED],
    60_000,
  ],
  ["Number 12,000 in the queue", [QUEUED, { kind: "reconnecting" }], 1_000],
  ["Reconnecting No gate answers", [QUEUED, { kind: "reconnecting" }], 10_000],
  ["or its doors are closed", [{ kind: "queued", place: 1, waitMs: undefined }], 0],
  ["your place is kept for 90 s", [CONNECTED, { kind: "reconnecting" }], 80_000],
  ["you may have to join again", [CONNECTED, { kind: "reconnecting" }], 125_000],
  ["You have stopped trying", [{ kind: "noTicket" }, { kind: "gaveUp" }, { kind: "noTicket" }], 0],
  [
    "You have stopped trying",
    [QUEUED, { kind: "gaveUp" }, { kind: "ended", reason: "Unreachable", why: "" }],
    0,
  ],
  ["Leaving", [{ kind: "gaveUp" }, CONNECTED], 0],
  ["Sign in again", [{ kind: "ended", reason: "BadTicket", why: "" }], 0],
])("the player is told: %s", (words, story, laterMs) => {
  const status = new Status();
  story.forEach((news) => status.hear(news, 0));
  const { line, notice } = status.words(laterMs, 600);
  expect(`${line} ${notice}`).toContain(words);
});

test.each<[News[]]>([[[]], [[CONNECTED, { kind: "reconnecting" }]]])(
  "the player's network is blamed only while no gate can be reached (%#)",
  (story) => {
    const status = new Status();
    story.forEach((news) => status.hear(news, 0));
    status.hear({ kind: "reachedGate" }, 9_000);
    expect(status.words(10_000).notice).toContain("The venue can be reached");
    expect(status.words(30_000).notice).toContain("Check your network");
  },
);
