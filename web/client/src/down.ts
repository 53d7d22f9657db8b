// The bare messages of a gate. The core reads them.
import type { State } from "./body.js";
import { call } from "./core.js";
import type { Section } from "./frame.js";
import type { Board } from "./rules.js";
import type { Cue, CueRefusal, Friend, Person, Sample } from "./show.js";

/** When ticks start: `tick` does at `starts`, in microseconds since 1970 on the venue's clock. */
export interface Terms {
  version: number;
  tick: number;
  starts: number;
  /** The tag of the venue's description. */
  venue: number;
}

/** Part of a piece of the whole crowd. Pieces are cut wherever a packet ends. */
export interface Fragment {
  tick: number;
  piece: "Key" | "Delta" | "Fine" | "Bends";
  offset: number;
  isLast: boolean;
  bytes: Uint8Array;
}

export interface CrowdPacket {
  /** The low byte of the seat's attempt. */
  attempt: number;
  serial: number;
  /** When the gate wrote it, in steps of 4 ms, modulo 256. */
  sent: number;
  newest: number;
  fragments: Fragment[];
}

export type CueDown =
  | { kind: "Cues"; after: number; through: number; cues: Cue[]; places?: number[] }
  | { kind: "CueVerdict"; key: number; number: number; refusal?: CueRefusal };

export type WhoDown =
  | { kind: "People"; people: { body: number; person?: Person }[] }
  | { kind: "Following"; friends: Friend[] }
  | { kind: "Number"; player: bigint; id: string };

export type Turnaway = "Full" | "Overloaded" | "Closed" | "NoSuchArea" | "TooOften" | "QueueFull";
export type Reason =
  | "Malformed"
  | "Version"
  | "BadTicket"
  | "Forbidden"
  | "Replaced"
  | "Idle"
  | "Draining"
  | "Flood"
  | "ShownOut"
  | "Displaced"
  | "Removed"
  | "Banned";

/** An accepted input is on a majority of disks, and is applied exactly once, at `tick`. */
export type Answer = { number: number } & (
  { answer: "Accepted"; tick: number } | { answer: "Late" | "Early" | "Absent" | "TooOldToTell" }
);

export type Finding =
  | { finding: "Found"; digest: bigint; state: State }
  | { finding: "Absent" | "NotFinalYet" | "NoLongerKept" | "TryAgain" };

export interface Welcome {
  attempt: number;
  player: bigint;
  body: number;
  since: number;
  lastInput: number;
  terms: Terms;
  cluster: bigint;
  world: bigint;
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
  | { kind: "Hedge"; forMs: number }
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
  | ({ kind: "Sample" } & Sample)
  | CueDown
  | WhoDown;

/**
 * Reads one packet, skipping kinds that it does not know. Throws `Malformed`, also for a frame that builds on another packet.
 * A gate sends such frames only to one who says `FramesHeard`.
 */
export function decode(packet: Uint8Array): (Down & { seat: number })[] {
  return call("decode", packet);
}
