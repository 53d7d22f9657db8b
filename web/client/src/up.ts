// The bare messages of a player. The core writes them.
import { call } from "./core.js";
import type { Stub } from "./down.js";
import type { Intent } from "./intent.js";
import type { CueDraft, Sample } from "./show.js";

/** Which `Crowd` messages have come: the highest serial, and in bit `n` of `heard` the one that is `n` before it. */
export interface Receipt {
  serial: number;
  waitedMs: number;
  /** When it came, by any steady clock, modulo 65,536. */
  cameMs: number;
  /** The most by which a message has lately been quicker on its way than one before it. */
  bunchedMs: number;
  heard: bigint;
}

/** Bit `n` of `ages[period]` is set if the showing of tick `newest - 30 * period - n` is held. */
export interface Holdings {
  newest: number;
  ages: number[];
  /** Bits `2 n` and `2 n + 1` say how many deltas slice `n` lacks of a full history. */
  young: bigint;
  /** Unless all are of the whole crowd: two districts, each with a bit for each slice that is of it. */
  districts: number[][] | null;
}

/** What a player wants to be sent, and what has reached them. */
export interface Watch {
  attempt: number;
  budgetKbit: number;
  wantsCrowd: boolean;
  /** In a view's steps. */
  camera: number[] | null;
  receipt: Receipt | null;
  holdings: Holdings | null;
}

export type ShowUp =
  | { kind: "CuesHeard"; through: number }
  | ({ kind: "GiveCue"; body: number; key: number } & CueDraft)
  | { kind: "AskWho"; bodies: number[] }
  | { kind: "AskNumber"; id: string }
  | { kind: "Follow"; players: bigint[] };

export interface Input {
  number: number;
  tick: number;
  intent: Intent;
}

/** An input as it is sent. It is outdated once a new schedule has put its tick off. */
type Sent = Input & { isOutdated?: boolean };

/** A hello that resumes its session never makes a body, and never takes one over. */
export type Purpose =
  | { purpose: "Join" }
  | { purpose: "Queue" }
  | ({ purpose: "QueueAgain" } & Stub)
  | { purpose: "Resume" | "Promote"; lastInput: number }
  | { purpose: "Partner"; gate: number };

export type PartnerState = "Dialling" | "Ready" | "Unreachable";

/** Which of the player's gates is to do what. It is the same on every connection. */
export interface Roles {
  attempt: number;
  coversFor: number | null;
  serial: number;
  partner: PartnerState;
  hasFormer: boolean;
}

/** A message to a gate. */
export type Up =
  | ShowUp
  | ({ kind: "Sample" } & Sample)
  | ({ kind: "Hello"; version: number; attempt: number; session: bigint; ticket: string } & Purpose)
  | { kind: "Ping"; echo: bigint }
  | { kind: "Inputs"; body: number; inputs: Sent[] }
  | { kind: "Leave"; body: number }
  | { kind: "AskExact"; tick: number; body: number }
  | { kind: "AskVenue"; part: bigint }
  | { kind: "Hedged" }
  | { kind: "Bye"; attempt: number }
  | ({ kind: "Roles" } & Roles)
  /** Bit `n` of `lacks` stands for the final tick `newest - 1 - n`. */
  | { kind: "Missed"; newest: number; lacks: bigint }
  /** Bit `n` of `own` and of `farther` stands for that scene of the tick `newest - n`. `Client` sends these by itself. */
  | { kind: "FramesHeard"; attempt: number; newest: number; own: number; farther: number }
  | ({ kind: "Watch" } & Watch)
  | { kind: "StandBy"; ticket: string };

/** Writes one packet. A player who is alone on a connection has seat 0. */
export function encode(messages: (Up & { seat?: number })[]): Uint8Array<ArrayBuffer> {
  return call("encode", messages);
}
