// `cargo test -p quayside-client` records what the Rust session is told, and says, through every kind of trouble.
// Here the kept module is told the same at the same times. So this fails if that is out of date, or loses anything at its boundary.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import type { Input } from "../src/index.js";
import type { Event } from "../src/session.js";
import { type ConnectionRole, ROLES } from "../src/switchboard.js";
import { bareSession } from "./session.js";

const BUILD = process.env.QUAYSIDE_BUILD ?? join(import.meta.dirname, "../../../target/debug");
const CONVERSATIONS = readFileSync(join(BUILD, "conversations.txt"), "utf8").split("session ").slice(1);

const stamp = (input?: Input) => (input ? `${input.number} ${input.tick}` : "");

function name(event: Event): string {
  if (event.kind === "seated") return event.resumed ? "resumed" : "joined";
  if (event.kind === "answer") return `answer:${event.number}:${event.answer === "Accepted"}`;
  if (event.kind === "cue") return `cue:${event.cue.number}`;
  return event.kind === "ended" ? `ended:${event.reason}` : event.kind;
}

type Session = ReturnType<typeof bareSession>;

function call(session: Session, now: number, verb: string, [first = "", ...rest]: string[]): string | void {
  const role = ROLES.indexOf(first as ConnectionRole);
  switch (verb) {
    case "act": {
      const [heading, facing, pace, deeds] = [first, ...rest].map(Number) as [number, number, number, number];
      return stamp(session.call("session_act", now, { heading, facing, pace, deeds }));
    }
    case "actAgain":
      return stamp(session.call("session_act_again", now));
    case "giveCue": {
      const draft = { tick: 0, lasts: 0, elapsed: 0, topic: "song", data: "x".repeat(Number(first)) };
      return `${session.call("session_give_cue", draft)}`;
    }
    case "renewTicket":
      return session.call("session_renew_ticket", first);
    case "expire":
      return session.call("session_expire", now).map(name).join(" ");
    case "setBudget":
      return session.call("session_set_budget", Number(first));
    case "askWho":
      return void session.call("session_ask_who", Number(first));
    case "follow":
      return void session.call(
        "session_follow",
        Array.from({ length: Number(first) }, (_, nth) => BigInt(nth)),
      );
    case "connection_action":
      return session.call("session_connection_action", now)?.replace(/^./, (it) => it.toUpperCase());
    case "transmit":
      return Buffer.from(session.call("session_transmit", now, role) ?? []).toString("hex");
    case "receive":
      return session.call("session_receive", now, role, Buffer.from(rest[0]!, "hex")).map(name).join(" ");
    case "state": {
      const [wake, clock] = [session.call("session_next_wake"), session.call("session_clock", now)];
      return `${wake < Infinity ? Math.max(wake, now) : 0} ${clock ? `${now + clock.offset} ${clock.roundTrip}` : "0 600000"}`;
    }
    case "standbyOpened":
      return session.call("session_standby_opened", now);
    case "standbyDisconnected":
      return session.call("session_standby_disconnected");
    case "disconnected":
      return session.call("session_disconnected");
    default:
      return session.call(`session_${verb as "join" | "leave" | "opened"}`, now);
  }
}

test("there are conversations to hold the session to", () =>
  expect(CONVERSATIONS.length).toBeGreaterThan(10));

test.each([...CONVERSATIONS.keys()])("conversation %d goes as it does in Rust", (nth) => {
  const [id, ...lines] = CONVERSATIONS[nth]!.trimEnd().split("\n");
  const session = bareSession(BigInt(id!));
  for (const [at, line] of lines.entries()) {
    const [asked, recorded] = line.split("=>").map((it) => it.trim());
    const [now, verb, ...rest] = asked!.split(" ");
    const said = call(session, Number(now), verb!, rest) ?? "";
    if (said !== recorded) expect(said, lines.slice(Math.max(0, at - 5), at + 1).join("\n")).toBe(recorded);
  }
});
