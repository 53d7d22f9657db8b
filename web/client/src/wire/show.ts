// The messages about cues and who is who.
import { type Reader, unsigned } from "./bytes.js";

export const MAX_TOPIC_BYTES = 24;
export const MAX_CUE_DATA_BYTES = 400;
export const MAX_FRIENDS = 8;
/** In one question. */
export const MAX_LOOKUPS = 8;

const REFUSALS = ["NotAllowed", "WrongSize", "TooLate", "TooEarly", "TooOften", "Full"] as const;
const ROLES = ["nobody", "fan", "performer"] as const;

export type CueRefusal = (typeof REFUSALS)[number];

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

export type ShowUp =
  | { kind: "CuesHeard"; through: number }
  | ({ kind: "GiveCue"; body: number; key: number } & CueDraft)
  | { kind: "AskWho"; bodies: number[] }
  | { kind: "AskNumber"; id: string }
  | { kind: "Follow"; players: bigint[] };

export type CueDown =
  | { kind: "Cues"; after: number; through: number; cues: Cue[]; places?: number[] }
  | { kind: "CueVerdict"; key: number; number: number; refusal?: CueRefusal };

export type WhoDown =
  | { kind: "People"; people: { body: number; person?: Person }[] }
  | { kind: "Following"; friends: Friend[] }
  | { kind: "Number"; player: bigint; id: string };

export const SHOW_KINDS = { CuesHeard: 32, GiveCue: 33, AskWho: 34, Follow: 35, AskNumber: 36 };

const utf8 = (text: string) => new TextEncoder().encode(text);

export function fitsACue({ topic, data }: CueDraft): boolean {
  return topic !== "" && utf8(topic).length <= MAX_TOPIC_BYTES && utf8(data).length <= MAX_CUE_DATA_BYTES;
}

export function showContents(message: ShowUp): number[] {
  switch (message.kind) {
    case "CuesHeard":
      return unsigned(8, message.through);
    case "GiveCue": {
      const { body, key, tick, lasts, elapsed, topic, data } = message;
      const texts = [topic, data].map(utf8).flatMap((bytes) => [...unsigned(2, bytes.length), ...bytes]);
      return [
        ...unsigned(4, body),
        ...unsigned(8, key),
        ...unsigned(8, tick),
        ...unsigned(4, lasts),
        ...unsigned(4, elapsed),
        ...texts,
      ];
    }
    case "AskWho":
      return message.bodies.flatMap((body) => unsigned(4, body));
    case "AskNumber":
      return [...utf8(message.id)];
    case "Follow":
      return message.players.flatMap((player) => unsigned(8, player));
  }
}

export function readCue(from: Reader): Cue {
  const [number, by, tick] = [from.unsigned(8), from.unsigned(4), from.unsigned(8)];
  const [lasts, elapsed] = [from.unsigned(4), from.unsigned(4)];
  const [topic, data] = [from.text(from.unsigned(2)), from.text(from.unsigned(2))];
  return { number, by, tick, lasts, elapsed, topic, data };
}

export function readShow(kind: number, from: Reader): CueDown | WhoDown | undefined {
  const [u32, u64, text] = [
    () => from.unsigned(4),
    () => from.unsigned(8),
    () => from.text(from.unsigned(2)),
  ];
  switch (kind) {
    case 160:
    case 164: {
      const cue = () => readCue(from);
      const [after, through] = [u64(), u64()];
      if (kind === 160) return { kind: "Cues", after, through, cues: from.untilEnd(cue) };
      const placed = from.untilEnd(() => ({ cue: cue(), place: u64() }));
      return {
        kind: "Cues",
        after,
        through,
        cues: placed.map((it) => it.cue),
        places: placed.map((it) => it.place),
      };
    }
    case 161: {
      const [key, number] = [u64(), u64()];
      return { kind: "CueVerdict", key, number, ...(number === 0 && { refusal: from.oneOf(REFUSALS, 1) }) };
    }
    case 162: {
      const one = () => {
        const [body, role] = [u32(), from.oneOf(ROLES, 0)];
        return role === "nobody"
          ? { body }
          : { body, person: { role, player: from.big(), name: text(), look: text() } };
      };
      return { kind: "People", people: from.untilEnd(one) };
    }
    case 163:
      return { kind: "Following", friends: from.untilEnd(() => ({ player: from.big(), body: u32() })) };
    case 165:
      return { kind: "Number", player: from.big(), id: from.text() };
  }
}
