// Cues, and who is who.

export const MAX_FRIENDS = 8;

export type CueRefusal = "NotAllowed" | "WrongSize" | "TooLate" | "TooEarly" | "TooOften" | "Full";

/** What a cue says, and for when. */
export interface CueDraft {
  /** When it takes effect. Whoever gives a cue may leave this 0, for two seconds after the log takes it. */
  tick: number;
  /** For how many ticks it holds, unless a later cue on its topic starts first. With 0 it is a mere moment. */
  lasts: number;
  /** How many ticks of it have already gone by at `tick`, as of a song that goes on after a pause. */
  elapsed: number;
  topic: string;
  /** The venue gives it no meaning. By custom it is JSON. */
  data: string;
}

export interface Cue extends CueDraft {
  number: number;
  /** The body of the performer who gave it, or 0 for the operator and their set list. */
  by: number;
}

/** Whose a body is. Players may have chosen `name` and `look`, so show them as text, never as markup. */
export interface Person {
  player: bigint;
  role: "fan" | "performer";
  name: string;
  look: string;
}

/** `body` is 0 while they are not in the venue. */
export interface Friend {
  player: bigint;
  body: number;
}

export const MAX_SAMPLE_BYTES = 256;

/** One moment of a performer's stream, such as a pose. */
export interface Sample {
  body: number;
  /** When it was made. */
  tick: number;
  /** They mean nothing to the venue. */
  bytes: Uint8Array;
}
