import { unsigned } from "./bytes.js";
import { type Watch, watchContents } from "./crowd.js";
import type { Stub } from "./down.js";
import type { Intent } from "./intent.js";
import { SHOW_KINDS, showContents, type ShowUp } from "./show.js";

export const VERSION = 3;
const MAX_TICKET_BYTES = 900;

export interface Input {
  number: number;
  tick: number;
  intent: Intent;
}

/** An input as it is sent. It is outdated once a new schedule has put its tick off. */
type Sent = Input & { isOutdated?: boolean };
const OUTDATED = 1n << 63n;

/** A hello that resumes its session never makes a body, and never takes one over. */
export type Purpose =
  | { purpose: "Join" }
  | { purpose: "Queue" }
  | ({ purpose: "QueueAgain" } & Stub)
  | { purpose: "Resume" | "Promote"; lastInput: number }
  | { purpose: "Partner"; gate: number };

export const PARTNER_STATES = ["Dialling", "Ready", "Unreachable"] as const;
export type PartnerState = (typeof PARTNER_STATES)[number];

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
  | ({ kind: "Hello"; version: number; attempt: number; session: bigint; ticket: string } & Purpose)
  | { kind: "Ping"; echo: bigint }
  | { kind: "Inputs"; body: number; inputs: Sent[] }
  | { kind: "Leave"; body: number }
  | { kind: "AskExact"; tick: number; body: number }
  | { kind: "AskVenue"; part: bigint }
  | { kind: "Bye"; attempt: number }
  | ({ kind: "Roles" } & Roles)
  /** Bit `n` of `lacks` stands for the final tick `newest - 1 - n`. */
  | { kind: "Missed"; newest: number; lacks: bigint }
  | ({ kind: "Watch" } & Watch)
  | { kind: "StandBy"; ticket: string };

const KINDS = {
  Hello: 1,
  Ping: 2,
  Inputs: 3,
  Leave: 4,
  AskExact: 5,
  AskVenue: 6,
  Bye: 7,
  StandBy: 8,
  Roles: 9,
  Watch: 11,
  Missed: 12,
  ...SHOW_KINDS,
};

/** As much of a ticket as a gate needs. One that is too long still is, but now fits a datagram, and so is told that. */
export function clipTicket(ticket: string): string {
  const text = String(ticket).trim();
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(MAX_TICKET_BYTES + 4)).read);
}

/** Writes one packet. A player who is alone on a connection has seat 0. */
export function encode(messages: (Up & { seat?: number })[]): Uint8Array<ArrayBuffer> {
  const envelopes = messages.flatMap((message) => {
    const body = contents(message);
    return [KINDS[message.kind], ...unsigned(2, message.seat ?? 0), ...unsigned(2, body.length), ...body];
  });
  return Uint8Array.from(envelopes);
}

function contents(message: Up): number[] {
  switch (message.kind) {
    case "Hello": {
      const ticket = new TextEncoder().encode(message.ticket);
      const session = [...unsigned(8, message.session), ...purpose(message)];
      return [...unsigned(2, message.version), ...unsigned(4, message.attempt), ...session, ...ticket];
    }
    case "Ping":
      return unsigned(8, message.echo);
    case "Inputs":
      return [...unsigned(4, message.body), ...message.inputs.flatMap(input)];
    case "Leave":
      return unsigned(4, message.body);
    case "AskExact":
      return [...unsigned(8, message.tick), ...unsigned(4, message.body)];
    case "AskVenue":
      return unsigned(8, message.part);
    case "Bye":
      return unsigned(4, message.attempt);
    case "Roles": {
      const own = [...unsigned(4, message.attempt), ...unsigned(2, message.coversFor ?? 0xffff)];
      const partner = [...unsigned(4, message.serial), PARTNER_STATES.indexOf(message.partner)];
      return [...own, ...partner, Number(message.hasFormer)];
    }
    case "Missed":
      return [...unsigned(8, message.newest), ...unsigned(message.lacks >> 64n ? 32 : 8, message.lacks)];
    case "Watch":
      return watchContents(message);
    case "StandBy":
      return [...new TextEncoder().encode(message.ticket)];
    default:
      return showContents(message);
  }
}

function purpose(hello: Purpose): number[] {
  switch (hello.purpose) {
    case "Join":
      return [0];
    case "Queue":
      return [3];
    case "QueueAgain":
      return [4, ...unsigned(8, hello.came), ...unsigned(8, hello.mark)];
    case "Resume":
      return [1, ...unsigned(4, hello.lastInput)];
    case "Promote":
      return [5, ...unsigned(4, hello.lastInput)];
    case "Partner":
      return [2, ...unsigned(2, hello.gate)];
  }
}

function input({ number, tick, intent, isOutdated }: Sent): number[] {
  const { heading, facing, pace, deeds } = intent;
  const stamp = BigInt(tick) + (isOutdated ? OUTDATED : 0n);
  return [...unsigned(4, number), ...unsigned(8, stamp), heading, facing, pace, deeds];
}
