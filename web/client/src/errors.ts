import type { CueRefusal } from "./show.js";
import type { Reason, Turnaway } from "./down.js";

/** `Gone` is for a client that was closed, or whose body is no longer in the venue. */
export type Setback = Turnaway | Reason | "Unreachable" | "Backlogged" | "Renewing" | "Unanswered" | "Gone";

const AT_FAULT = "The venue did not understand this client. Update it, and join again.";

/** For each setback, a sentence for the player that says what to do. */
export const ADVICE: Record<Setback, string> = {
  Full: "The venue is full. Wait for someone to leave.",
  QueueFull: "The queue for the venue is as long as it may be. Try again later.",
  Overloaded: "The venue is too busy to let anyone in. Try again in a moment.",
  Closed: "The doors are closed. Come back when they open.",
  NoSuchArea:
    "Your ticket is for an area that this venue does not have, or where you may not stand. Ask for another.",
  TooOften: "You have left and come back too often. Try again in a few minutes.",
  BadTicket: "Your ticket has expired or is not for this venue. Sign in again for a new one.",
  Replaced: "You have joined from somewhere else. Carry on there, or join again here.",
  ShownOut: "You are no longer in the venue. Join again to come back in.",
  Removed: "A steward has removed you from the venue.",
  Banned: "A steward has banned you from this venue.",
  Idle: "The venue heard nothing from you for too long. Join again.",
  Displaced: "Another of your connections has taken the place of this one. Join again.",
  Draining: "This gate is closing. Join again through another.",
  Version: AT_FAULT,
  Malformed: AT_FAULT,
  Forbidden: AT_FAULT,
  Flood: AT_FAULT,
  Unreachable:
    "No gate could be reached, or none could let you in. Check that the venue is running, and the admission's `gates`. " +
    "Gates with a self-signed certificate also need its `certificates`.",
  Backlogged: "Too many inputs have no answer. Wait until the venue can be reached.",
  Renewing: "Your ticket was refused, and a new one has been asked for. Try again in a moment.",
  Unanswered: "No gate has said whose that body is. It has never joined, or the line is bad. Ask again.",
  Gone: "You are not in the venue. Join first.",
};

export class QuaysideError extends Error {
  override name = "QuaysideError";
  readonly reason: Setback;
  /** The gate's own words, if it has ended the session. */
  readonly why: string;

  constructor(reason: Setback, why = "", options?: ErrorOptions) {
    // The gate's words are for whoever runs the login service. A fan still needs to know what to do.
    const refusal = `Your ticket was refused: ${why}. Sign in again, and tell the venue if this goes on.`;
    super(reason === "BadTicket" && why ? refusal : ADVICE[reason], options);
    this.reason = reason;
    this.why = why;
  }
}

const CUE_ADVICE: Record<CueRefusal, string> = {
  NotAllowed: "Only a performer who is in the venue may give a cue.",
  WrongSize: "A cue's topic is 1 to 24 bytes, and its data at most 400.",
  TooLate: "A cue must be given at least a second before its tick, so that it reaches everyone.",
  TooEarly: "A cue may be given at most an hour before its tick.",
  TooOften: "The performers have given too many cues in the last few seconds.",
  Full: "Too many cues hold or are still to come. End some, or give them the same topic.",
};

/** The cue has changed nothing, and never will. */
export class CueRefused extends Error {
  override name = "CueRefused";
  readonly reason: CueRefusal;

  constructor(reason: CueRefusal) {
    super(CUE_ADVICE[reason]);
    this.reason = reason;
  }
}

export class StreamRefused extends Error {
  override name = "StreamRefused";

  constructor() {
    super("Only a performer who is in the venue may stream.");
  }
}

/** Bytes that the protocol does not allow. */
export class Malformed extends Error {
  override name = "Malformed";
}
