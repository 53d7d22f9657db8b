// `cargo test -p quayside-client` records what the Rust session is told, and says, through every kind of trouble.
// Here this session is told the same at the same times. A change to either that the other lacks fails.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { type Event, Session } from "../src/session/session.js";
import { decode } from "../src/wire/down.js";
import { encode, type Input } from "../src/wire/up.js";

const BUILD = process.env.QUAYSIDE_BUILD ?? join(import.meta.dirname, "../../../target/debug");
const CONVERSATIONS = readFileSync(join(BUILD, "conversations.txt"), "utf8").split("session ").slice(1);

const stamp = (input?: Input) => (input ? `${input.number} ${input.tick}` : "");

function name(event: Event): string {
  if (event.kind === "seated") return event.resumed ? "resumed" : "joined";
  if (event.kind === "answer") return `answer:${event.number}:${event.answer === "Accepted"}`;
  if (event.kind === "cue") return `cue:${event.cue.number}`;
  return event.kind === "ended" ? `ended:${event.reason}` : event.kind;
}

function call(session: Session, now: number, verb: string, [role = "", ...rest]: string[]): string | void {
  switch (verb) {
    case "act": {
      const [heading, facing, pace, deeds] = [role, ...rest].map(Number) as [number, number, number, number];
      return stamp(session.act(now, { heading, facing, pace, deeds }));
    }
    case "actAgain":
      return stamp(session.actAgain(now));
    case "giveCue":
      return `${session.giveCue({ tick: 0, lasts: 0, elapsed: 0, topic: "song", data: "x".repeat(Number(role)) })}`;
    case "renewTicket":
      return session.renewTicket(role);
    case "expire":
      return session.expire(now).map(name).join(" ");
    case "setBudget":
      return session.viewing.setBudget(Number(role));
    case "askWho":
      return void session.who.ask(Number(role));
    case "follow":
      return void session.who.follow(Array.from({ length: Number(role) }, (_, nth) => BigInt(nth)));
    case "connection_action":
      return session.connectionAction(now)?.replace(/^./, (it) => it.toUpperCase());
    case "transmit": {
      const method =
        role === "present" ? "transmit" : role === "old" ? "transmitToOldGate" : "transmitToStandby";
      return Buffer.from(encode(session[method](now))).toString("hex");
    }
    case "receive": {
      const method =
        role === "present" ? "receive" : role === "old" ? "receiveFromOldGate" : "receiveFromStandby";
      return session[method](now, decode(Buffer.from(rest[0]!, "hex")))
        .map(name)
        .join(" ");
    }
    case "state": {
      const { nextWake, path, roundTrip } = session;
      return `${nextWake < Infinity ? Math.max(nextWake, now) : 0} ${path ? now + path.offset : 0} ${roundTrip}`;
    }
    case "standbyOpened":
      return session.standby.onOpen(now);
    case "standbyDisconnected":
      return session.standby.hangUp();
    default:
      return session[verb as "join" | "leave" | "opened" | "disconnected"](now);
  }
}

test("there are conversations to hold the session to", () =>
  expect(CONVERSATIONS.length).toBeGreaterThan(10));

test.each([...CONVERSATIONS.keys()])("conversation %d goes as it does in Rust", (nth) => {
  const [id, ...lines] = CONVERSATIONS[nth]!.trimEnd().split("\n");
  const session = new Session("ticket", BigInt(id!), { handshakeTrips: 1, pumpEvery: 0 });
  for (const [at, line] of lines.entries()) {
    const [asked, recorded] = line.split("=>").map((it) => it.trim());
    const [now, verb, ...rest] = asked!.split(" ");
    const said = call(session, Number(now), verb!, rest) ?? "";
    if (said !== recorded) expect(said, lines.slice(Math.max(0, at - 5), at + 1).join("\n")).toBe(recorded);
  }
});
