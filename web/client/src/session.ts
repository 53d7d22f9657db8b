// The types of the core's session, which is `Session` in crates/client. That explains each call.
import type { Answer, Finding, Reason, Turnaway } from "./down.js";
import type { Section } from "./frame.js";
import type { Intent } from "./intent.js";
import type { Board } from "./rules.js";
import type { Cue, CueDraft, CueRefusal, Friend, Person, Sample } from "./show.js";
import type { Input } from "./up.js";
import type { Venue } from "./venue.js";
import type { Showing } from "./whole-crowd.js";

/** Where a player stands in the queue. */
export interface QueuePlace {
  /** The next to get in has place 1. */
  place: number;
  /** A guess, by how fast the queue has lately moved. There is none if it has not. */
  waitMs?: number;
}

export type Event =
  /** Unless it is `resumed`, this is a new body, and what was unanswered never will be. */
  | { kind: "seated"; resumed: boolean }
  | { kind: "turnedAway"; reason: Turnaway; retryMs: number }
  /** The player has to wait. It comes again whenever it has changed. */
  | ({ kind: "queued" } & QueuePlace)
  | ({ kind: "answer" } & Answer)
  /** Frames may be lost, doubled and overtaken. Each scene says which tick it shows. */
  | { kind: "frame"; sections: Section[] }
  /** A thirtieth of the whole crowd, for a `WholeCrowd`. It comes again if it becomes finer. */
  | { kind: "crowd"; showing: Showing }
  | ({ kind: "exact"; tick: number; body: number } & Finding)
  | { kind: "venue"; venue: Venue }
  /** On the same terrain as the last. */
  | { kind: "venueChanged"; venue: Omit<Venue, "terrain"> }
  /** Five times a second, while the show has rules of its own. Each is of a later tick than the last. */
  | { kind: "board"; board: Board }
  /** Each comes once, in order of number, and nearly always ahead of its tick. A latecomer gets those that hold. */
  | { kind: "cue"; cue: Cue }
  /** The world has been restored or upgraded, and the cue of this number has a later tick than it had. */
  | { kind: "cueMoved"; cue: Cue }
  | { kind: "cueJudged"; key: number; number: number; refusal?: CueRefusal }
  | { kind: "person"; body: number; person?: Person }
  /** No gate has said whose this body is. It has never joined, or the questions were lost. */
  | { kind: "whoUnanswered"; body: number }
  /** The number by which players know the holder of this id. */
  | { kind: "number"; id: string; player: bigint }
  /** It comes again when a friend comes or goes. */
  | { kind: "following"; friends: Friend[] }
  /** Of a performer's stream. Any may be missing. Each is of a later tick than that body's last, unless that came a second ago or more. */
  | ({ kind: "sample" } & Sample)
  | { kind: "move"; address: string }
  | { kind: "left" }
  /** For a reason that another gate would share. If it was replaced or shown out, this follows its answers. */
  | { kind: "ended"; reason: Reason; why: string };

export type ConnectionAction =
  "dial" | "dialStandby" | "dropStandby" | "switch" | "move" | "retireStandby" | "dropOld" | "hangUp";

export interface SessionOptions {
  platform: { handshakeTrips: number; turnEvery: number; actsAhead: boolean };
  venue?: boolean;
  queue?: boolean;
  canRenew?: boolean;
  wholeCrowd?: boolean;
}

/** What is known of the venue's clock. */
export interface Clock {
  /** How far it is ahead of the player's. */
  offset: number;
  roundTrip: number;
  /** That tick starts then, on the venue's clock. */
  schedule?: { tick: number; starts: number };
}

/** Every time is in whole microseconds, and each `now` is on one clock that never goes back. A role is a place in `ROLES`. */
export interface SessionCalls {
  session_cues_had(): Uint8Array;
  session_recalls_cues(): boolean;
  session_recall_cues(had: Uint8Array): boolean;
  session_body(): number | undefined;
  session_cluster(): string | undefined;
  session_clock(now: number): Clock | undefined;
  session_queue_place(): QueuePlace | undefined;
  session_partner_address(): string | undefined;
  session_is_playing(): boolean;
  session_is_seated(): boolean;
  session_is_at_the_door(): boolean;
  session_next_wake(): number;

  session_renew_ticket(ticket: string): void;
  session_take_wish_for_new_ticket(): boolean;
  session_take_need_for_new_ticket(): boolean;
  session_join(now: number): void;
  session_leave(now: number): void;
  session_leave_queue(now: number): void;
  session_expire(now: number): Event[];

  session_act(now: number, intent: Intent): Input | undefined;
  session_act_again(now: number): Input | undefined;
  session_say(now: number, word: number): Input[];
  session_give_cue(draft: CueDraft): number | CueRefusal;
  session_stream(now: number, bytes: Uint8Array): boolean;
  session_ask_exact(tick: number, body: number): void;
  session_ask_who(body: number): boolean;
  session_ask_number(id: string): boolean;
  session_follow(friends: bigint[]): boolean;
  session_set_budget(kbit: number): void;
  session_set_camera(metres: number[] | undefined): void;

  session_connection_action(now: number): ConnectionAction | undefined;
  session_opened(now: number): void;
  session_disconnected(): void;
  session_standby_opened(now: number): void;
  session_standby_disconnected(): void;
  session_receive(now: number, role: number, packet: Uint8Array): Event[];
  session_transmit(now: number, role: number): Uint8Array<ArrayBuffer> | undefined;
}
