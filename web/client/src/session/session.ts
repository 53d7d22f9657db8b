import type { Answer, Down, Finding, Reason, Turnaway, Welcome } from "../wire/down.js";
import type { Section } from "../wire/frame.js";
import type { Intent } from "../wire/intent.js";
import { INPUT_WINDOW_MS, type Terms, tickAt } from "../wire/time.js";
import { type Input, type Up, VERSION } from "../wire/up.js";
import type { Venue } from "../wire/venue.js";
import { Clock, type Path } from "./clock.js";
import { Inputs, REPEAT_GAP_MS } from "./inputs.js";
import { Questions } from "./questions.js";
import { Watch } from "./watch.js";

const HELLO_EVERY_MS = 300;
const PING_EVERY_MS = 1000;
const HURRIED_PING_EVERY_MS = 80;
const ASK_AGAIN_AFTER_MS = 200;
const ASSUMED_ROUND_TRIP_MS = 600;

export type Event =
  /** Unless it is `resumed`, this is a new body, and what was unanswered never will be. */
  | { kind: "seated"; body: number; resumed: boolean }
  | { kind: "turnedAway"; reason: Turnaway; retryMs: number }
  | ({ kind: "answer" } & Answer)
  /** Frames may be lost, doubled and overtaken. Each scene says which tick it shows. */
  | { kind: "frame"; sections: Section[] }
  | ({ kind: "exact"; tick: number; body: number } & Finding)
  | { kind: "venue"; venue: Venue }
  | { kind: "move"; address: string }
  | { kind: "left" }
  /** For a reason that another gate would share. */
  | { kind: "ended"; reason: Reason; why: string };

type Line =
  | { is: "none"; until: number }
  | { is: "greeting"; ticket: string; helloDue: number; welcome?: Welcome }
  | { is: "seated" };

/**
 * One player across any number of connections, without sockets or timers: messages and time go in, messages
 * and events come out. Every `now` is in milliseconds, on one clock that never goes back.
 */
export class Session {
  terms: Terms | undefined;
  readonly questions = new Questions();
  readonly watch = new Watch();
  readonly #clock = new Clock();
  #line: Line = { is: "none", until: 0 };
  #attempt = 0;
  #pingDue = 0;
  #leaving: { since: number; due: number } | undefined;
  #inputs: Inputs | undefined;

  get body(): number | undefined {
    return this.#inputs?.body;
  }

  get path(): Path | undefined {
    return this.#clock.path;
  }

  get roundTrip(): number {
    return this.path?.roundTrip ?? ASSUMED_ROUND_TRIP_MS;
  }

  /** With the fraction of it that has passed. */
  tickAt(now: number): number | undefined {
    return this.terms && this.path && tickAt(this.terms, now + this.path.offset);
  }

  /** Whether the player wants to be in, and has no gate or one that has stopped serving. */
  needsGate(now: number): boolean {
    if (this.#line.is === "none") return now >= this.#line.until;
    if (this.#line.is === "greeting") return now >= this.watch.deadlineForWelcome(this.roundTrip);
    const waitingSince = this.#inputs?.waitingSince ?? this.#leaving?.since;
    return now >= this.watch.deadlineInPlay(this.roundTrip, waitingSince);
  }

  /** From now on, what is transmitted goes to a new gate. It need not have finished its handshake. */
  connecting(now: number, ticket: string): void {
    this.#attempt += 1;
    this.#line = { is: "greeting", ticket, helloDue: now };
    this.watch.onNewGate(now);
  }

  connected(now: number): void {
    this.#pingDue = now;
    if (this.#line.is === "greeting") this.#line.helloDue = now;
  }

  /** One that ends before its welcome is left to its deadline, so that tries do not come in a rush. */
  disconnected(): void {
    if (this.#line.is === "seated") this.#line = { is: "none", until: 0 };
  }

  /** Stamps and numbers an input, unless the player has no body, is leaving, or is far behind. */
  act(now: number, intent: Intent): Input | undefined {
    const [inputs, present] = [this.#inputs, this.tickAt(now)];
    if (!inputs || inputs.isBacklogged || this.#leaving || present === undefined) return;
    // The first tick whose window this can reach, with one repeat. Only for a far player is it to come.
    const arrives = now + this.path!.longestWayUp + REPEAT_GAP_MS;
    const inReach = this.tickAt(arrives - INPUT_WINDOW_MS)! + 1;
    return inputs.add(now, Math.floor(Math.max(present, inReach, inputs.since)), intent);
  }

  /** Takes the body out of the venue, once every input has its answer. */
  leave(now: number): void {
    this.#leaving ??= { since: now, due: now };
  }

  /** One packet's worth of what is due. */
  transmit(now: number): Up[] {
    const line = this.#line;
    if (line.is === "none") return [];
    const messages = line.is === "seated" ? this.#play(now) : [];
    if (line.is === "greeting" && line.helloDue <= now) {
      line.helloDue = now + HELLO_EVERY_MS;
      messages.push({ kind: "Hello", version: VERSION, attempt: this.#attempt, ticket: line.ticket });
    }
    if (this.#pingDue <= now) {
      const atEase = this.#clock.isSettled && line.is === "seated";
      this.#pingDue = now + (atEase ? PING_EVERY_MS : HURRIED_PING_EVERY_MS);
      messages.push({ kind: "Ping", echo: BigInt(Math.round(now * 1000)) });
    }
    return messages;
  }

  /** The inputs that are due. While moving, the old gate can be sent these until the new one answers. */
  transmitInputs(now: number): Up[] {
    const inputs = this.#inputs?.takeDue(now, this.roundTrip);
    return inputs?.length ? [{ kind: "Inputs", body: this.body!, inputs }] : [];
  }

  receive(now: number, message: Down): Event[] {
    const line = this.#line;
    const isOurs = "attempt" in message && message.attempt === this.#attempt;
    switch (message.kind) {
      case "Frame":
        if (line.is === "seated") this.#onFrame(now);
        return this.#inputs ? [{ kind: "frame", sections: message.sections }] : [];
      case "Answers":
        return message.body === this.body ? message.answers.flatMap((it) => this.#onAnswer(now, it)) : [];
      case "Pong":
        this.#clock.learn(Number(message.echo) / 1000, message.received / 1000, message.sent / 1000, now);
        if (line.is === "greeting") this.watch.onWord(now);
        return this.#onTerms(now, message.terms);
      case "Welcome":
        if (isOurs && line.is === "greeting") line.welcome = message;
        return this.#onTerms(now, message.terms);
      case "TurnedAway":
        return isOurs && line.is === "greeting" ? this.#onTurnedAway(now, message) : [];
      case "SlowDown":
        this.#inputs?.holdRepeats(now + message.retryMs);
        return [];
      case "Left":
        return message.body === this.body ? this.#goOut({ kind: "left" }) : [];
      case "Exact":
        return this.questions.onExact(message.tick, message.body) ? [{ ...message, kind: "exact" }] : [];
      case "VenuePart": {
        const venue = this.questions.onVenuePart(message);
        return venue ? [{ kind: "venue", venue }] : [];
      }
      case "Move":
        return line.is === "seated" ? [{ kind: "move", address: message.address }] : [];
      case "Ready":
        return [];
      case "Close":
        return isOurs || message.attempt === 0 ? this.#onClose(isOurs, message) : [];
    }
  }

  #play(now: number): Up[] {
    const againAt = now + this.roundTrip + ASK_AGAIN_AFTER_MS;
    const messages = [...this.transmitInputs(now), ...this.questions.takeDue(now, againAt)];
    if (this.#leaving && this.#leaving.due <= now && this.#inputs!.waitingSince === undefined) {
      this.#leaving.due = now + ASK_AGAIN_AFTER_MS;
      messages.push({ kind: "Leave", body: this.body! });
    }
    return messages;
  }

  #onFrame(now: number): void {
    const nothingIsOwed = this.#inputs!.waitingSince === undefined && !this.#leaving;
    if (nothingIsOwed) this.watch.onAnswer(now);
    else this.watch.onWord(now);
  }

  #onAnswer(now: number, answer: Answer): Event[] {
    if (!this.#inputs!.crossOff(answer.number)) return [];
    if (this.#line.is === "seated") this.watch.onAnswer(now);
    // The path or a clock may have changed.
    if (answer.answer !== "Accepted") this.#pingDue = Math.min(this.#pingDue, now + HURRIED_PING_EVERY_MS);
    return [{ kind: "answer", ...answer }];
  }

  /** Play starts once there is both a welcome and a reading of the clock. */
  #onTerms(now: number, terms: Terms): Event[] {
    if (!this.terms || this.terms.version < terms.version) {
      this.terms = terms;
      this.questions.onVenueTag(terms.venue);
    }
    const welcome = this.#line.is === "greeting" && this.#line.welcome;
    if (!welcome || !this.path) return [];
    this.#line = { is: "seated" };
    this.watch.onWelcome(now, this.roundTrip);
    const resumed = welcome.body === this.body;
    if (resumed) this.#inputs!.resume(now, welcome);
    else this.#inputs = new Inputs(welcome);
    return [{ kind: "seated", body: welcome.body, resumed }];
  }

  /** Only a player with no body is turned away. */
  #onTurnedAway(now: number, { reason, retryMs }: { reason: Turnaway; retryMs: number }): Event[] {
    if (this.#leaving) return this.#goOut({ kind: "left" });
    this.watch.onAnswer(now);
    return this.#goOut({ kind: "turnedAway", reason, retryMs }, now + retryMs);
  }

  #onClose(isOurs: boolean, { reason, why }: { reason: Reason; why: string }): Event[] {
    if (this.#line.is === "none") return [];
    const anotherGateMayDo = isOurs ? reason === "Idle" || reason === "Draining" : reason !== "Version";
    if (!anotherGateMayDo) return this.#goOut({ kind: "ended", reason, why });
    this.disconnected();
    return [];
  }

  #goOut(event: Event, until = Infinity): Event[] {
    [this.#line, this.#inputs] = [{ is: "none", until }, undefined];
    return [event];
  }
}
