import { Malformed, Reader } from "./bytes.js";
import { type CrowdPacket, readCrowdPacket } from "./crowd.js";
import { readFrame, type Section } from "./frame.js";
import { type Board, readBoard } from "./rules.js";
import { type CueDown, readShow, type WhoDown } from "./show.js";
import type { Terms } from "./time.js";
import { readState, type State } from "./view.js";

/** A message is at most 1,150 bytes, with its header. */
const MOST_CONTENTS = 1_145;
const ANSWERS = ["Accepted", "Late", "Early", "Absent", "TooOldToTell"] as const;
const TURNAWAYS = ["Full", "Overloaded", "Closed", "NoSuchArea", "TooOften", "QueueFull"] as const;
const FINDINGS = ["Found", "Absent", "NotFinalYet", "NoLongerKept", "TryAgain"] as const;
// prettier-ignore
const REASONS = [
  "Malformed", "Version", "BadTicket", "Forbidden", "Replaced", "Idle", "Draining", "Flood", "ShownOut",
  "Displaced", "Removed", "Banned",
] as const;

export type Turnaway = (typeof TURNAWAYS)[number];
export type Reason = (typeof REASONS)[number];

/** An accepted input is on a majority of disks, and is applied exactly once, at `tick`. */
export type Answer = { number: number } & (
  { answer: "Accepted"; tick: number } | { answer: Exclude<(typeof ANSWERS)[number], "Accepted"> }
);

export type Finding =
  | { finding: "Found"; digest: bigint; state: State }
  | { finding: Exclude<(typeof FINDINGS)[number], "Found"> };

export interface Welcome {
  attempt: number;
  player: bigint;
  body: number;
  since: number;
  lastInput: number;
  terms: Terms;
  cluster: bigint;
}

/** The top of the tree of parts that holds one version of the venue. */
export interface VenueRoot {
  version: number;
  tag: number;
  /** At depth 0 the bytes are the description. Otherwise they name the parts that make the bytes of one depth less. */
  depth: number;
  bytes: Uint8Array;
}

export interface VenuePart {
  /** Its name, which stands for these bytes at every gate and in every version of the venue. */
  part: bigint;
  bytes: Uint8Array;
}

/** How a player stands in the queue. Each is 0 if there is none: they need not wait, no guess can be made, or they are called. */
export interface Standing {
  place: number;
  waitS: number;
  againMs: number;
}

/** A gate's word of when a player came, which the player keeps while the log cannot. */
export interface Stub {
  came: bigint;
  mark: bigint;
}

/** A message from a gate. */
export type Down =
  | { kind: "Close"; attempt: number; reason: Reason; why: string }
  | ({ kind: "Welcome" } & Welcome)
  | { kind: "TurnedAway"; attempt: number; reason: Turnaway; retryMs: number }
  | ({ kind: "Queued"; attempt: number } & Standing)
  | ({ kind: "Stub" } & Stub)
  | { kind: "Renew"; attempt: number }
  | { kind: "Pong"; echo: bigint; received: number; sent: number; terms: Terms }
  | { kind: "Answers"; body: number; answers: Answer[] }
  | { kind: "SlowDown"; retryMs: number }
  | { kind: "Backlogged"; forMs: number }
  | { kind: "Frame"; sections: Section[] }
  | ({ kind: "Crowd" } & CrowdPacket)
  | { kind: "Left"; body: number }
  | ({ kind: "Exact"; tick: number; body: number } & Finding)
  | ({ kind: "VenuePart" } & VenuePart)
  | ({ kind: "VenueRoot" } & VenueRoot)
  | { kind: "Move"; address: string }
  | { kind: "Partner"; attempt: number; serial: number; gate: number; address: string }
  | { kind: "Ready" }
  | ({ kind: "Board" } & Board)
  | CueDown
  | WhoDown;

/** Reads one packet, skipping kinds that it does not know. Throws `Malformed`. */
export function decode(packet: Uint8Array): (Down & { seat: number })[] {
  const from = new Reader(packet);
  const envelope = () => {
    const [kind, seat] = [from.unsigned(1), from.unsigned(2)];
    const contents = new Reader(from.take(from.unsigned(2)));
    if (contents.left > MOST_CONTENTS) throw new Malformed("it is longer than 1,150 bytes");
    const message = readMessage(kind, contents);
    if (!message) return [];
    contents.end();
    return [{ ...message, seat }];
  };
  return from.untilEnd(envelope).flat();
}

function readMessage(kind: number, from: Reader): Down | undefined {
  const [u32, u64] = [() => from.unsigned(4), () => from.unsigned(8)];
  const terms = () => ({ version: u64(), tick: u64(), starts: u64(), venue: u32() });
  switch (kind) {
    case 128:
      return { kind: "Close", attempt: u32(), reason: from.oneOf(REASONS, 1), why: from.text() };
    case 129: {
      const [attempt, player] = [u32(), from.big()];
      return {
        kind: "Welcome",
        attempt,
        player,
        body: u32(),
        since: u64(),
        lastInput: u32(),
        terms: terms(),
        cluster: from.big(),
      };
    }
    case 130:
      return { kind: "TurnedAway", attempt: u32(), reason: from.oneOf(TURNAWAYS, 1), retryMs: u32() };
    case 131:
      return { kind: "Pong", echo: from.big(), received: u64(), sent: u64(), terms: terms() };
    case 132:
      return { kind: "Answers", body: u32(), answers: readAnswers(from) };
    case 133:
      return { kind: "SlowDown", retryMs: from.unsigned(2) };
    case 134:
      return { kind: "Frame", sections: readFrame(from) };
    case 135:
      return { kind: "Left", body: u32() };
    case 136:
      return { kind: "Exact", tick: u64(), body: u32(), ...readFinding(from) };
    case 137:
      return { kind: "VenuePart", part: from.big(), bytes: from.take(from.left) };
    case 142:
      return {
        kind: "VenueRoot",
        version: from.unsigned(8),
        tag: u32(),
        depth: from.unsigned(1),
        bytes: from.take(from.left),
      };
    case 138:
      return { kind: "Move", address: from.text() };
    case 139:
      return { kind: "Ready" };
    case 141:
      return { kind: "Crowd", ...readCrowdPacket(from) };
    case 140: {
      const [attempt, serial, gate] = [from.unsigned(4), from.unsigned(4), from.unsigned(2)];
      return { kind: "Partner", attempt, serial, gate, address: from.text() };
    }
    case 143:
      return { kind: "Renew", attempt: u32() };
    case 150:
      return { kind: "Backlogged", forMs: from.unsigned(2) };
    case 170:
      return { kind: "Queued", attempt: u32(), place: u32(), waitS: u32(), againMs: u32() };
    case 171:
      return { kind: "Stub", came: from.big(), mark: from.big() };
    case 176:
      return { kind: "Board", ...readBoard(from) };
    default:
      return readShow(kind, from);
  }
}

function readAnswers(from: Reader): Answer[] {
  let [number, tick] = [0, 0n];
  return from.untilEnd(() => {
    number = Number(BigInt.asUintN(32, BigInt(number) + from.step()));
    const answer = from.oneOf(ANSWERS, 0);
    if (answer !== "Accepted") return { number, answer };
    tick = BigInt.asUintN(64, tick + from.step());
    return { number, answer, tick: Number(tick) };
  });
}

function readFinding(from: Reader): Finding {
  const finding = from.oneOf(FINDINGS, 0);
  return finding === "Found" ? { finding, digest: from.big(), state: readState(from) } : { finding };
}
