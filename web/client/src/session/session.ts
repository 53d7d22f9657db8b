import type { Answer, Down, Finding, Reason, Turnaway, Welcome } from "../wire/down.js";
import type { Section } from "../wire/frame.js";
import type { Intent } from "../wire/intent.js";
import { INPUT_WINDOW_MS, startOf, type Terms, tickAt } from "../wire/time.js";
import { type Input, type Purpose, type Up, VERSION } from "../wire/up.js";
import type { Venue } from "../wire/venue.js";
import { Clock, type Path } from "./clock.js";
import { Inputs, REPEAT_GAP_MS } from "./inputs.js";
import { Questions } from "./questions.js";
import { Standby } from "./standby.js";
import { type Deadlines, HANDSHAKE_TRIPS, Watch, WORD_WITHIN_MS } from "./watch.js";

/** The session's owner comes round this often. */
export const PUMP_EVERY_MS = 10;
/** Between a packet being due and leaving. */
const SLOTH_MS = PUMP_EVERY_MS + 3;
const HUSH_EVERY_MS = 20;
const PING_EVERY_MS = 1500;
/** A far player has to notice soon when they no longer are. */
const FAR_PING_EVERY_MS = 300;
const HURRIED_PING_EVERY_MS = 100;
/** It shares a packet with each ping. */
const HELLO_EVERY_MS = HURRIED_PING_EVERY_MS;
/** A body stops trying to move when its player has not been heard for 2 s. So two of these may be lost. */
const KEEPALIVE_AFTER_MS = 500;
const ASK_AGAIN_AFTER_MS = 200;
/** How long a session that the venue has ended goes on asking for its answers. */
const SETTLE_WITHIN_MS = 10_000;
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
  /** For a reason that another gate would share. If it was replaced or shown out, this follows its answers. */
  | { kind: "ended"; reason: Reason; why: string };

/**
 * Something to do to the player's connections. With `switch` and `move` the standby becomes the present one.
 * After a `move` the old one is kept until the player is seated, so that no input is late.
 */
export type Errand = "dial" | "dialStandby" | "dropStandby" | "switch" | "move";

type Line =
  | { is: "none"; until: number }
  | { is: "greeting"; ticket: string; helloDue: number; isOpen?: boolean; welcome?: Welcome }
  | { is: "seated" };

/**
 * One player across any number of connections, without sockets or timers: messages and time go in, messages
 * and events come out. Every `now` is in milliseconds, on one clock that never goes back.
 */
export class Session {
  terms: Terms | undefined;
  readonly questions = new Questions();
  readonly watch = new Watch();
  readonly standby = new Standby();
  readonly #clock = new Clock();
  #line: Line = { is: "none", until: 0 };
  #attempt = 0;
  /** Names this stay to the venue, over all its connections. A try that is turned away has used it up. */
  #id = randomId();
  /** The venue has ended the session, which stays only for the answers that it lacks. */
  #settling: { ended: Event; until: number } | undefined;
  #pingDue = 0;
  #lastSent = 0;
  #askedToMove: number | undefined;
  #oldSeat: { attempt: number; hushDue: number } | undefined;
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

  /** The next errand that is due, which the session takes to be done. */
  errand(now: number, ticket: string): Errand | undefined {
    const [errand, { standby, roundTrip }] = [this.#dueErrand(now), this];
    if (errand === "dial") this.#greet(now, ticket, now + (HANDSHAKE_TRIPS + 1) * roundTrip + WORD_WITHIN_MS);
    if (errand === "dial") standby.giveHeadStart(now);
    if (errand === "dialStandby") standby.dial(now);
    if (errand === "dropStandby") standby.drop();
    if (errand === "move") this.#oldSeat = { attempt: this.#attempt, hushDue: now };
    if (errand === "switch" || errand === "move") {
      const hasRaced = this.#line.is === "greeting";
      this.#greet(now, ticket, standby.wordDue(now, roundTrip));
      if (standby.isOpen) this.connected(now);
      standby.take(now, hasRaced);
    }
    return errand;
  }

  connected(now: number): void {
    this.#pingDue = now;
    if (this.#line.is !== "greeting") return;
    [this.#line.helloDue, this.#line.isOpen] = [now, true];
    this.watch.onOpen(now + this.roundTrip + WORD_WITHIN_MS);
  }

  /** One that ends before its welcome is left to its deadline, so that tries do not come in a rush. */
  disconnected(): void {
    if (this.#line.is === "seated") this.#line = { is: "none", until: 0 };
  }

  /** Stamps and numbers an input, unless the player has no body, is leaving, or is far behind. */
  act(now: number, intent: Intent): Input | undefined {
    const [inputs, present] = [this.#inputs, this.tickAt(now)];
    if (!inputs || inputs.isBacklogged || this.#leaving || this.#settling || present === undefined) return;
    const { offset, longestWayUp } = this.path!;
    const longest = SLOTH_MS + longestWayUp;
    // The first tick whose window this can reach, with one repeat.
    const inReach = this.tickAt(now + REPEAT_GAP_MS + longest - INPUT_WINDOW_MS)! + 1;
    const tick = Math.floor(Math.max(present, this.#clock.mayStampAhead(now) ? inReach : 0, inputs.since));
    return inputs.add(
      now,
      tick,
      intent,
      (it) => startOf(this.terms!, it) + INPUT_WINDOW_MS - offset - longest,
    );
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
      const [attempt, session, lastInput] = [this.#attempt, this.#id, this.#inputs?.lastNumber];
      const purpose: Purpose =
        lastInput === undefined ? { purpose: "Join" } : { purpose: "Resume", lastInput };
      messages.push({ kind: "Hello", version: VERSION, attempt, session, ...purpose, ticket: line.ticket });
    }
    const atEase = this.#clock.isSettled && line.is === "seated";
    const every = !atEase ? HURRIED_PING_EVERY_MS : this.path!.isFar ? FAR_PING_EVERY_MS : PING_EVERY_MS;
    const isQuiet = messages.length === 0 && now >= this.#lastSent + KEEPALIVE_AFTER_MS;
    if (isQuiet && this.#inputs?.isActive) this.#pingDue = Math.min(this.#pingDue, now);
    // A ping goes early if that lets it share a packet.
    if (this.#pingDue <= now + (atEase && messages.length > 0 ? every / 3 : 0)) {
      messages.push({ kind: "Ping", echo: this.#clock.ping(now, now - this.#pingDue - PUMP_EVERY_MS) });
      this.#pingDue = now + every;
    }
    if (messages.length > 0) this.#lastSent = now;
    return messages;
  }

  transmitToStandby(now: number, ticket: string): Up[] {
    return this.standby.ask(now, this.roundTrip) ? [{ kind: "StandBy", ticket }] : [];
  }

  transmitToOldGate(now: number): Up[] {
    const [old, inputs] = [this.#oldSeat, this.#dueInputs(now, false)];
    if (!old || now < old.hushDue) return inputs;
    old.hushDue = now + HUSH_EVERY_MS;
    return [{ kind: "Hush", attempt: old.attempt }, ...inputs];
  }

  receive(now: number, message: Down): Event[] {
    const [events, settling] = [this.#hear(now, message), this.#settling];
    const isSettled = settling && (this.#inputs?.waitingSince === undefined || now >= settling.until);
    return isSettled ? [...events, ...this.#goOut(settling.ended)] : events;
  }

  #hear(now: number, message: Down): Event[] {
    const line = this.#line;
    const isOurs = "attempt" in message && message.attempt === this.#attempt;
    switch (message.kind) {
      case "Frame":
        if (line.is === "seated") this.#onFrame(now, message.sections[0]);
        return this.#inputs ? [{ kind: "frame", sections: message.sections }] : [];
      case "Answers":
        return message.body === this.body ? message.answers.flatMap((it) => this.#onAnswer(now, it)) : [];
      case "Pong":
        this.#clock.learn(Number(message.echo) / 1000, message.received / 1000, message.sent / 1000, now);
        if (!this.#clock.isSettled) this.#hurryPing(now);
        if (line.is === "greeting") this.watch.onWord(now);
        if (line.is === "seated") this.standby.onPath(now, this.#clock.quickestRoundTrip!);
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
        if (line.is !== "seated" || this.#askedToMove !== undefined) return [];
        this.#askedToMove = now;
        this.standby.askAtOnce();
        return [{ kind: "move", address: message.address }];
      case "Partner":
      case "Ready":
      case "Cues":
      case "CueVerdict":
      case "People":
      case "Following":
        return [];
      case "Close":
        return isOurs || message.attempt === 0 ? this.#onClose(now, isOurs, message) : [];
    }
  }

  #dueErrand(now: number): Errand | undefined {
    const { standby, roundTrip } = this;
    const [line, asked, { doubt, giveUp }] = [this.#line, this.#askedToMove, this.#deadlines()];
    if (line.is === "none" && now < line.until) return standby.isDialled ? "dropStandby" : undefined;
    if (!standby.isDialled) {
      if (now >= giveUp) return "dial";
      return now >= standby.dialDue(asked ?? doubt) ? "dialStandby" : undefined;
    }
    const isServed = line.is === "seated" && asked === undefined;
    if (now >= standby.dropDue(roundTrip, isServed ? this.watch.heard : undefined)) return "dropStandby";
    // A gate that is leaving still serves, so there is time to hear that the other is sound.
    if (line.is === "seated" && (standby.ready ?? 0) > (asked ?? Infinity)) return "move";
    if (line.is === "greeting") {
      // Of two that race, the first to open wins.
      const isAhead = standby.isOpen && this.watch.heard === undefined;
      if (isAhead && !line.isOpen) return "switch";
      if ((isAhead || standby.ready !== undefined) && now >= doubt) return "switch";
    }
    // A standby that should have been heard by now may be dead, or queued. It goes on racing a new try.
    if (now >= giveUp) return now < standby.wordDue(now, roundTrip) ? "switch" : "dial";
  }

  #deadlines(): Deadlines {
    if (this.#line.is === "none") return { doubt: this.#line.until, giveUp: this.#line.until };
    if (this.#line.is === "greeting") return this.watch.forWelcome(this.roundTrip);
    return this.watch.inPlay(this.roundTrip, this.#inputs?.waitingSince ?? this.#leaving?.since);
  }

  #greet(now: number, ticket: string, wordDue: number): void {
    this.#attempt += 1;
    [this.#line, this.#askedToMove, this.#pingDue] = [
      { is: "greeting", ticket, helloDue: now },
      undefined,
      now,
    ];
    this.watch.onNewGate(wordDue);
  }

  #dueInputs(now: number, mayRide: boolean): Up[] {
    const inputs =
      this.#inputs && (mayRide || this.#inputs.due <= now) ? this.#inputs.take(now, this.roundTrip) : [];
    return inputs.length > 0 ? [{ kind: "Inputs", body: this.body!, inputs }] : [];
  }

  #play(now: number): Up[] {
    const againAt = now + this.roundTrip + ASK_AGAIN_AFTER_MS;
    const messages = this.questions.takeDue(now, againAt);
    messages.unshift(...this.#dueInputs(now, messages.length > 0 || this.#pingDue <= now));
    if (this.#leaving && this.#leaving.due <= now && this.#inputs!.waitingSince === undefined) {
      this.#leaving.due = now + ASK_AGAIN_AFTER_MS;
      messages.push({ kind: "Leave", body: this.body! });
    }
    return messages;
  }

  #onFrame(now: number, first: Section | undefined): void {
    if (first && "tick" in first) this.#clock.onFrame(now, startOf(this.terms!, first.tick));
    const nothingIsOwed = this.#inputs!.waitingSince === undefined && !this.#leaving;
    if (nothingIsOwed) this.watch.onAnswer(now);
    else this.watch.onWord(now);
  }

  #onAnswer(now: number, answer: Answer): Event[] {
    const acted = this.#inputs!.crossOff(answer.number);
    if (acted === undefined) return [];
    this.#clock.onAnswer(now, acted);
    if (this.#line.is === "seated") this.watch.onAnswer(now);
    // The path or a clock may have changed.
    if (answer.answer !== "Accepted") this.#hurryPing(now);
    return [{ kind: "answer", ...answer }];
  }

  #hurryPing(now: number): void {
    this.#pingDue = Math.min(this.#pingDue, now + HURRIED_PING_EVERY_MS);
  }

  /** Play starts once there is both a welcome and a reading of the clock. */
  #onTerms(now: number, terms: Terms): Event[] {
    if (!this.terms || this.terms.version < terms.version) {
      this.terms = terms;
      this.questions.onVenueTag(terms.venue);
    }
    const welcome = this.#line.is === "greeting" && this.#line.welcome;
    if (welcome) this.standby.onWelcome(now, this.#clock.quickestRoundTrip);
    if (!welcome || !this.path) return [];
    [this.#line, this.#oldSeat] = [{ is: "seated" }, undefined];
    this.watch.onWelcome(now);
    const resumed = welcome.body === this.body;
    if (resumed) this.#inputs!.resume(now);
    else this.#inputs = new Inputs(welcome);
    return [{ kind: "seated", body: welcome.body, resumed }];
  }

  /** Only a player with no body is turned away. */
  #onTurnedAway(now: number, { reason, retryMs }: { reason: Turnaway; retryMs: number }): Event[] {
    this.watch.onAnswer(now);
    return this.#goOut({ kind: "turnedAway", reason, retryMs }, now + retryMs);
  }

  #onClose(now: number, isOurs: boolean, { reason, why }: { reason: Reason; why: string }): Event[] {
    if (this.#line.is === "none") return [];
    if (isOurs && (reason === "Replaced" || reason === "ShownOut")) {
      this.#settle(now, { kind: "ended", reason, why });
      return [];
    }
    const isPassing = reason === "Displaced" || reason === "Idle" || reason === "Draining";
    const anotherGateMayDo = isOurs ? isPassing : reason !== "Version";
    if (!anotherGateMayDo) return this.#goOut({ kind: "ended", reason, why });
    this.disconnected();
    return [];
  }

  /** The gate that has said so still answers the inputs of a session that is over. */
  #settle(now: number, ended: Event): void {
    this.#settling ??= { ended, until: now + SETTLE_WITHIN_MS };
    if (this.#line.is !== "greeting" || !this.#inputs) return;
    [this.#line, this.#oldSeat] = [{ is: "seated" }, undefined];
    this.watch.onWelcome(now);
    this.#inputs.resume(now);
  }

  #goOut(event: Event, until = Infinity): Event[] {
    [this.#id, this.#settling] = [randomId(), undefined];
    [this.#line, this.#inputs] = [{ is: "none", until }, undefined];
    return [event];
  }
}

function randomId(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0]!;
}
