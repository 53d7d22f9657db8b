import type { Showing } from "../crowd/showing.js";
import type { Answer, Down, Finding, Reason, Standing, Turnaway, Welcome } from "../wire/down.js";
import type { Section } from "../wire/frame.js";
import type { Intent } from "../wire/intent.js";
import { type Board, saying } from "../wire/rules.js";
import { startOf, type Terms, TICKS_PER_SECOND } from "../wire/time.js";
import type { CueDraft, CueRefusal } from "../wire/show.js";
import { roleOf } from "../wire/ticket.js";
import { clipTicket, encode, type Input, type Purpose, type Up, VERSION } from "../wire/up.js";
import type { Venue } from "../wire/venue.js";
import { Clock, type Path } from "./clock.js";
import { type CueEvent, Cues } from "./cues.js";
import {
  dueConnectionAction,
  type ConnectionAction,
  connectionActions,
  type Line,
  type SessionStatus,
} from "./connection-actions.js";
import { Finals } from "./finals.js";
import { Inputs } from "./inputs.js";
import { NewTicket } from "./new-ticket.js";
import { OldSeat } from "./old-seat.js";
import { Promotion, RENEWED_WITHIN } from "./promotion.js";
import { Questions } from "./questions.js";
import { HANG_UP_FROM_MS, MAY_ENTER_FOR_MS, Queueing, type QueuePlace } from "./queueing.js";
import { ASK_AGAIN_AFTER, openLineKeptUntil, Standby } from "./standby.js";
import { AT_ONCE, divide, MS, NEVER, type Platform } from "./units.js";
import { VenueFetch } from "./venue.js";
import { Viewing } from "./viewing.js";
import { type Deadlines, Watch, WORD_WITHIN } from "./watch.js";
import { Who, type WhoEvent } from "./who.js";

const TICK = divide(1000 * MS, TICKS_PER_SECOND);
/** A session that has not even pinged for this long has not been run, which is no fault of its gate. */
const STALLED_AFTER = 2000 * MS;
const PING_EVERY = 1500 * MS;
/** A far player has to notice soon when they no longer are. */
const FAR_PING_EVERY = 300 * MS;
const HURRIED_PING_EVERY = 100 * MS;
/** It shares a packet with each ping. */
const HELLO_EVERY = HURRIED_PING_EVERY;
/** A body stops trying to move when its player has not been heard for 2 s. So two of these may be lost. */
const KEEPALIVE_AFTER = 500 * MS;
/** How long a session that the venue has ended goes on asking for its answers: as long as the log keeps them. */
const SETTLE_WITHIN = 60_000 * MS;
/** How long a leave waits for its next reply. A venue that has not heard of the player for so long shows the body out by itself. */
const LEAVE_WITHIN = 90_000 * MS;
/** A packet that is no fuller than this has room for a cue, and for questions about who is who. */
const ROOM_FOR_THE_SHOW = 350;
/** With more than these, a packet may have no room for one. */
const INPUTS_BESIDE_A_WATCH = 56;
const ASSUMED_ROUND_TRIP = 600 * MS;
/** After any other ending the session stands, and joining again resumes it. */
const END_A_SESSION: Reason[] = ["Replaced", "ShownOut", "Removed", "Banned"];

export type Event =
  /** Unless it is `resumed`, this is a new body, and what was unanswered never will be. */
  | { kind: "seated"; body: number; resumed: boolean }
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
  /** Five times a second, while the show has rules of its own. Each is of a later tick than the last. */
  | { kind: "board"; board: Board }
  | CueEvent
  | WhoEvent
  | { kind: "move"; address: string }
  | { kind: "left" }
  /** For a reason that another gate would share. If it was replaced or shown out, this follows its answers. */
  | { kind: "ended"; reason: Reason; why: string };

type Wish =
  | { to: "play" | "stayOut" }
  /** Once every input has its answer, which could not be asked for afterwards. */
  | { to: "leave"; since: number; due: number }
  /** The venue has ended the session, which stays only for the answers that it lacks. */
  | { to: "settle"; ended: Event; until: number };

/**
 * One player across any number of connections, without sockets or timers: messages and time go in, messages
 * and events come out. Every `now` is in whole microseconds, on one clock that never goes back.
 */
export class Session {
  terms: Terms | undefined;
  readonly questions = new Questions();
  readonly venue = new VenueFetch();
  readonly standby = new Standby();
  readonly who = new Who();
  readonly queueing = new Queueing();
  readonly promotion = new Promotion();
  readonly #cues = new Cues();
  readonly viewing = new Viewing();
  readonly #watch = new Watch();
  readonly #clock = new Clock();
  #wish: Wish = { to: "play" };
  #line: Line = { is: "none" };
  #attempt = 0;
  #lastBoardsTick = 0;
  #pingDue = NEVER;
  #lastSent = 0;
  #askedToMove: number | undefined;
  #oldSeat: OldSeat | undefined;
  #inputs: Inputs | undefined;
  /** The session and body of the last welcome, whose `#finals` these are. */
  #welcomed: { id: bigint; body: number } | undefined;
  #finals = new Finals(0);
  #ticketForGate = new NewTicket(NEVER);
  #ticketForPartner = new NewTicket(NEVER);
  /** The last body that the player has left. No welcome to it is believed. */
  #gone: number | undefined;
  /** From the last welcome that seated the player. */
  cluster: bigint | undefined;

  /** `id` must be random. It names this stay to the venue, and the next is taken when the venue has ended it. */
  constructor(
    public ticket: string,
    private id: bigint,
    private readonly platform: Platform,
  ) {}

  get body(): number | undefined {
    return this.#inputs?.body;
  }

  /** Whether the player has a body, and is neither leaving nor being put out. */
  get isPlaying(): boolean {
    return this.#wish.to === "play" && this.#inputs !== undefined && !this.#inputs.givenUp;
  }

  get isSeated(): boolean {
    return this.#line.is === "seated";
  }

  get path(): Path | undefined {
    return this.#clock.path;
  }

  get roundTrip(): number {
    return this.path?.roundTrip ?? ASSUMED_ROUND_TRIP;
  }

  /** When there will next be something to transmit, or a connection action. */
  get nextWake(): number {
    const copies = this.standby.call?.mayTakeCopies ? (this.#inputs?.copiesDue ?? NEVER) : NEVER;
    const ask =
      this.#tellsPartnerOfCues && this.#cues.hasNewsForPartner ? AT_ONCE : this.standby.call?.askDue;
    const packets = [this.#nextPacket, ask ?? NEVER, copies, this.#partnersKeepaliveDue, this.#nextToOldGate];
    const ticket = this.standby.takesCopies ? this.#ticketForPartner.due : NEVER;
    return Math.min(...packets, ticket, ...connectionActions(this.#standing).map(([due]) => due));
  }

  /**
   * One that the session cannot go on with is shown at once, on a new connection, so that the venue ends it.
   * A performer stays only while their ticket is good, so their gates are shown each new one.
   */
  renewTicket(ticket: string): void {
    if (ticket === this.ticket) return;
    const [was, is] = [this.ticket, ticket].map(roleOf);
    if (was && is && was !== is && !(was === "fan" && is === "performer")) this.disconnected();
    if (was === "performer" && is === "performer")
      [this.#ticketForGate, this.#ticketForPartner] = [new NewTicket(AT_ONCE), new NewTicket(AT_ONCE)];
    if (this.#line.is === "greeting" && this.promotion.refused === this.#attempt)
      this.#line.helloDue = AT_ONCE;
    this.ticket = ticket;
  }

  /** Ends a session that is on its way out, if the venue has been silent for too long. Only a leave ends as `Idle`. */
  expire(now: number): Event[] {
    const wish = this.#wish;
    if (wish.to === "leave" && now >= wish.since + LEAVE_WITHIN)
      return this.#goOut({ kind: "ended", reason: "Idle", why: "the leave has had no reply for 90 seconds" });
    return wish.to === "settle" && now >= wish.until ? this.#goOut(wish.ended) : [];
  }

  /** Tries again, after being turned away, ended, or having left. A leave that has been sent cannot be taken back. */
  join(now: number): void {
    if (this.#wish.to === "settle") return;
    this.#wish = { to: "play" };
    if (this.#line.is === "unused") this.#greet(now, now + this.roundTrip + WORD_WITHIN);
    this.#seeLeaveThrough(now);
  }

  /** Takes the body out of the venue, once every input has its answer. */
  leave(now: number): void {
    if (this.#wish.to === "play") this.#wish = { to: "leave", since: now, due: now };
  }

  /**
   * Whether a hello has left for the present gate, which is about to decide it. If not, one who has no body and is
   * leaving must give up, by `leaveQueue`, before anything more is sent.
   */
  get isAtTheDoor(): boolean {
    const [{ hasKnocked, place }, line] = [this.queueing, this.#line];
    return hasKnocked && !place && line.is === "greeting" && line.isOpen;
  }

  /**
   * Stops waiting or joining, for good. Returns whether the venue may be letting the player in just now. The session then hangs up, and
   * resumes once that is decided: it either leaves with the body, or is ended as unknown.
   */
  leaveQueue(now: number): boolean {
    const { queueing } = this;
    const isAway = now < queueing.awayUntil;
    this.leave(now);
    this.#line = { is: "none" };
    [queueing.mustHangUp, queueing.awayUntil, queueing.isGivenUp] = [true, now + MAY_ENTER_FOR_MS * MS, true];
    [queueing.isCalled, queueing.place] = [undefined, undefined];
    return !isAway;
  }

  /** Stamps and numbers an input, unless the player has no body, is leaving, or is far behind. `actAgain` then makes it. */
  act(now: number, intent: Intent): Input | undefined {
    this.#inputs?.want(intent);
    if (this.#wish.to === "play")
      return this.#inputs?.act(now, this.terms!, this.#clock.pathToStampBy()!, intent);
  }

  /** A word takes two inputs: itself, and the intent that held before. */
  say(now: number, word: number): (Input | undefined)[] {
    const intent = this.#inputs?.held;
    return intent ? [this.act(now, saying(word)), this.act(now, intent)] : [];
  }

  /** Makes the latest input again, less any jump, shove or emote, if it could not be made, was refused or may have lapsed. */
  actAgain(now: number): Input | undefined {
    const intent = this.isSeated ? this.#inputs!.unheld(now) : undefined;
    return intent && this.act(now, intent);
  }

  /** Gives a cue, as a performer. Returns the key of the `cueJudged` that will follow. */
  giveCue(draft: CueDraft): number | CueRefusal {
    const isStaying = this.#inputs && this.#wish.to !== "leave";
    return isStaying ? this.#cues.give(draft) : "NotAllowed";
  }

  /** The next connection action that is due, which the session takes to be done. */
  connectionAction(now: number): ConnectionAction | undefined {
    const [{ standby, roundTrip }, { handshakeTrips }] = [this, this.platform];
    if (now >= this.#lastSent + STALLED_AFTER) this.#watch.onOwnStall(now);
    const connectionAction = dueConnectionAction(now, this.#standing, handshakeTrips);
    if (connectionAction === "dial") {
      this.#greet(now, now + (handshakeTrips + 1) * roundTrip + WORD_WITHIN);
      standby.giveHeadStart(now);
    }
    if (connectionAction === "dialStandby") standby.dial(now);
    if (connectionAction === "dropStandby" || connectionAction === "retireStandby") standby.hangUp();
    if (connectionAction === "retireStandby") this.#oldSeat = OldSeat.ofPartner();
    if (connectionAction === "dropOld") this.#oldSeat = undefined;
    if (connectionAction === "hangUp") {
      [this.queueing.mustHangUp, this.#oldSeat] = [false, undefined];
      standby.hangUp();
    }
    if (connectionAction === "switch" || connectionAction === "move") {
      const call = standby.take(now, this.#line.is === "greeting");
      // The partner of an earlier gate would take that one for the gate which covers.
      const mayCover = call.kind === "anyGate" || call.watches;
      // A partner starts at its next round, so the old gate is left one more.
      if (connectionAction === "move")
        this.#oldSeat = OldSeat.ofGate(now + (call.isSeated ? TICK : 0), mayCover);
      const takesInputs = call.isSeated && this.#inputs !== undefined;
      this.#greet(now, call.wordDue(now, roundTrip, handshakeTrips), takesInputs);
      if (takesInputs) this.#inputs!.resume(now);
      if (call.isOpen) this.opened(now);
    }
    return connectionAction;
  }

  /** The present connection's handshake is over. */
  opened(now: number): void {
    if (this.#line.is !== "greeting") return;
    this.#line.isOpen = true;
    this.#watch.onOpen(now + this.roundTrip + WORD_WITHIN);
  }

  /** The player can go on acting, and their inputs wait for the next connection. */
  disconnected(): void {
    this.#line = { is: "none" };
  }

  /** One packet's worth of what is due. */
  transmit(now: number): Up[] {
    // In a packet of its own, as it may fill one.
    if (this.isSeated && this.#ticketForGate.takeDue(now)) return [this.#standBy];
    const [line, due, { standby }] = [this.#line, this.#nextPacket, this];
    if (now < due) return [];
    const messages = this.isSeated ? this.#play(now) : [];
    const restsUntil = this.queueing.isCalled === false ? now + this.roundTrip + ASK_AGAIN_AFTER : undefined;
    if (line.is === "greeting" && line.helloDue <= now) {
      const join = this.queueing.purpose;
      this.queueing.hasKnocked = true;
      line.helloDue = restsUntil ?? now + HELLO_EVERY;
      const lastInput = this.#inputs?.lastNumber;
      const purpose =
        lastInput === undefined ? join : this.promotion.purpose(this.#attempt, line.takesInputs, lastInput);
      messages.push(this.#hello(purpose));
      // With a join, it asks for a partner first. With a resume, it says that no other gate needs room.
      if (!this.#inputs || (!this.#oldSeat && !standby.call)) messages.push(this.#report());
    } else if (line.is === "greeting" && line.takesInputs) {
      // In a packet of their own, as a hello may fill one.
      messages.push(...(this.#inputs?.take(now, this.roundTrip, false) ?? []));
      messages.push(...this.#finals.takeDue(now, now + this.roundTrip + ASK_AGAIN_AFTER));
    }
    if (messages.length === 0 && this.#keepaliveDue <= now) this.#pingDue = now;
    const ping = this.#ping(now, due === AT_ONCE ? 0 : now - due - this.platform.pumpEvery);
    if (ping) messages.push(ping);
    this.#pingDue = restsUntil ?? this.#pingDue;
    if (this.isSeated && (ping || this.#reportDue === AT_ONCE)) messages.push(this.#report());
    const isFull = messages.some((it) => it.kind === "Inputs" && it.inputs.length > INPUTS_BESIDE_A_WATCH);
    if (!isFull && (this.isSeated || messages.length > 0))
      messages.push(...this.viewing.take(now, this.#attempt, messages.length > 0));
    if (messages.length > 0) this.#lastSent = now;
    return this.viewing.withBudget(messages);
  }

  transmitToStandby(now: number): Up[] {
    if (this.standby.takesCopies && this.#ticketForPartner.takeDue(now)) return [this.#standBy];
    const messages = this.#dueToStandby(now);
    if (messages.length === 0 && this.#partnersKeepaliveDue <= now)
      messages.push({ kind: "CuesHeard", through: this.#cues.heard });
    if (messages.length > 0) this.standby.call!.lastSent = now;
    return messages;
  }

  #dueToStandby(now: number): Up[] {
    const { call, naming } = this.standby;
    const copies = (call?.mayTakeCopies && this.#inputs?.takeCopies(now, this.viewing.hasLowerBudget)) || [];
    const asks = this.standby.ask(now, this.roundTrip);
    const first = [...copies, ...(this.#tellsPartnerOfCues ? this.#cues.takeForPartner(asks) : [])];
    if (!asks) return first;
    // With the true time: by when its pong comes, the partner may be the player's own gate.
    if (call!.isSeated)
      return [...first, { kind: "Ping", echo: BigInt(now) }, ...this.viewing.forPartner(now, this.#attempt)];
    if (call!.kind === "partner")
      return [
        this.#hello({ purpose: "Partner", gate: naming.gate }),
        ...(this.#inputs ? [] : [this.#roles]),
        ...this.viewing.forPartner(now, this.#attempt),
      ];
    return call!.kind === "anyGate" ? [this.#standBy] : [];
  }

  transmitToOldGate(now: number): Up[] {
    const [old, inputs] = [this.#oldSeat, this.#inputs];
    if (!old || now < this.#nextToOldGate) return [];
    const told = old.tell(now) ? [this.#roles] : [];
    if (old.duty === "covers") {
      const copies = inputs!.takeCopies(now, this.viewing.hasLowerBudget);
      // A partner is mostly replaced because it has died.
      if (!old.wasOwn && copies.length > 0) inputs!.repeatTimely(now);
      return [...told, ...copies];
    }
    return inputs!.due <= now ? [...told, ...inputs!.take(now, this.roundTrip, false)] : told;
  }

  /** Takes one packet from the present gate. */
  receive(now: number, messages: Down[]): Event[] {
    const [events, wish] = [messages.flatMap((it) => this.#hear(now, it)), this.#wish];
    events.push(...this.who.expire(now));
    const isSettled = wish.to === "settle" && (this.#isAnswered || now >= wish.until);
    return isSettled ? [...events, ...this.#goOut(wish.ended)] : events;
  }

  /** A partner's frames and answers are told like any others. They say nothing of the player's own gate or clock. */
  receiveFromStandby(now: number, messages: Down[]): Event[] {
    return messages.flatMap((message): Event[] => {
      const { kind } = message;
      if (kind === "Ready") this.standby.onStandingBy(now);
      if (kind === "Welcome" || kind === "Pong") this.standby.onReady(now);
      if (message.kind === "Welcome" && this.#isJoining && message.attempt === this.#attempt) {
        this.#expectFinalsOf(message);
        this.#watch.onHeld(now);
      }
      if (kind === "Close" || kind === "Left") this.standby.onRefused();
      if (message.kind === "Close" && message.reason === "BadTicket") this.standby.wantsNewTicket = true;
      if (message.kind === "Frame") {
        this.standby.onFrame(now);
        const heard = this.#line.is === "seated" ? this.#watch.heard : undefined;
        if (heard !== undefined && this.viewing.onCovered(now, heard)) this.standby.askAtOnce(now);
      }
      return this.#hearCover(now, message);
    });
  }

  /** Until the new gate's welcome the old one is heard as the player's own, and after that as a partner. */
  receiveFromOldGate(now: number, messages: Down[]): Event[] {
    // Its pong would pass for the new gate's first word.
    const heeded = messages.filter(({ kind }) => kind !== "Pong");
    if (this.#oldSeat?.duty === "hushed") return heeded.length > 0 ? this.receive(now, heeded) : [];
    if (messages.some(({ kind }) => kind === "Close" || kind === "Left")) this.#endOldSeat();
    return messages.flatMap((message) => this.#hearCover(now, message));
  }

  #hearCover(now: number, message: Down): Event[] {
    const inputs = this.#inputs;
    if (message.kind === "Frame") {
      this.#finals.onFrame(now, message.sections);
      return inputs ? [{ kind: "frame", sections: message.sections }] : [];
    }
    if (message.kind === "Crowd")
      return this.viewing.onPartnersPacket(message).map((showing) => ({ kind: "crowd", showing }));
    if (message.kind === "Cues" && inputs) return this.#cues.hear(now, message);
    if (message.kind !== "Answers" || !inputs || message.body !== inputs.body) return [];
    return message.answers.flatMap((answer): Event[] => {
      const acted = inputs.answer(now, answer);
      if (acted !== undefined) this.#clock.onVerdict(now, acted, answer);
      return acted === undefined ? [] : [{ kind: "answer", ...answer }];
    });
  }

  #endOldSeat(): void {
    if (this.#oldSeat) this.#oldSeat.duty = "over";
  }

  /** The old seat, if it covers and is still needed: the player has yet to reach their partner, or has lost their gate meanwhile. */
  get #coveringSeat(): OldSeat | undefined {
    const isNeeded = this.standby.naming.isDialling || !this.isSeated;
    return this.#oldSeat?.duty === "covers" && isNeeded ? this.#oldSeat : undefined;
  }

  /** Whether the gate must be told that another may be sending. It knows that of a partner which it has just replaced. */
  get #hasAnother(): boolean {
    return this.standby.hasFormerPartner || !!this.#coveringSeat?.wasOwn;
  }

  get #isAnswered(): boolean {
    return this.#inputs?.waitingSince === undefined;
  }

  /** Whether the player has no body, and the present gate has yet to welcome them. */
  get #isJoining(): boolean {
    return !this.#inputs && this.#line.is === "greeting" && !this.#line.welcome;
  }

  get #standing(): SessionStatus {
    const [line, askedToMove, { standby, roundTrip }] = [this.#line, this.#askedToMove, this];
    const { heard, cutOffSince, blindFrom, hasShown } = this.#watch;
    const watched = { ...this.#deadlines, heard, cutOffSince, blindFrom, hasShown };
    return {
      ...watched,
      line,
      standby,
      askedToMove,
      roundTrip,
      hasNeedlessOldSeat: !!this.#oldSeat && this.#oldSeat.duty !== "hushed" && !this.#coveringSeat,
      isOldSeatCovering: !!this.#coveringSeat,
      mustHangUp: this.queueing.mustHangUp,
      awayUntil: this.queueing.awayUntil,
      hasBody: !!this.#inputs,
      isJoining: this.#isJoining,
    };
  }

  get #deadlines(): Deadlines {
    const [line, wish, at] = [this.#line, this.#wish, (both: number) => ({ doubt: both, giveUp: both })];
    if (wish.to === "stayOut" || line.is === "unused") return at(NEVER);
    if (line.is === "none") return at(this.queueing.awayUntil);
    if (line.is === "greeting" && line.welcome) return this.#watch.forClock(this.roundTrip);
    if (line.is === "greeting") {
      const { doubt, giveUp } = this.#watch.forWelcome(this.roundTrip);
      const cutOffSince = line.isOpen ? this.#watch.cutOffSince : undefined;
      return {
        doubt,
        giveUp: Math.max(giveUp, openLineKeptUntil(this.roundTrip, cutOffSince, line.takesInputs)),
      };
    }
    const leaving = wish.to === "leave" ? wish.since : undefined;
    return this.#watch.inPlay(this.roundTrip, this.#inputs?.waitingSince ?? leaving);
  }

  get #nextPacket(): number {
    const [line, inputs] = [this.#line, this.#inputs?.due ?? NEVER];
    if (line.is === "greeting")
      return Math.min(
        this.#pingDue,
        line.helloDue,
        line.takesInputs && this.#inputs ? Math.min(inputs, this.#finals.due) : NEVER,
      );
    if (line.is !== "seated") return NEVER;
    const others = [
      this.#keepaliveDue,
      this.#finals.due,
      this.questions.due,
      this.venue.due,
      this.#leaveDue,
      this.#ticketForGate.due,
      this.#reportDue,
    ];
    return Math.min(this.#pingDue, inputs, this.#cues.due, this.who.due, this.viewing.due, ...others);
  }

  get #tellsPartnerOfCues(): boolean {
    return this.standby.takesCopies && this.viewing.hasLowerBudget;
  }

  get #nextToOldGate(): number {
    const [old, inputs] = [this.#oldSeat, this.#inputs];
    if (!old || !inputs) return NEVER;
    if (this.#coveringSeat) return Math.min(old.due, inputs.copiesDue);
    return old.duty === "hushed" ? Math.min(old.due, inputs.due) : NEVER;
  }

  get #keepaliveDue(): number {
    return this.#inputs?.isActive ? this.#lastSent + KEEPALIVE_AFTER : NEVER;
  }

  /**
   * The player's own gate may be cut off from their shard, and then only the partner keeps their intent from lapsing.
   * It is sent something that draws no reply.
   */
  get #partnersKeepaliveDue(): number {
    const { call } = this.standby;
    return call?.isSeated && this.#inputs?.isActive ? call.lastSent + KEEPALIVE_AFTER : NEVER;
  }

  get #roles(): Up {
    const [attempt, coversFor] = [this.#attempt, this.#oldSeat?.coversFor ?? null];
    return {
      kind: "Roles",
      attempt,
      coversFor,
      ...this.standby.naming.standing,
      hasFormer: this.#hasAnother,
    };
  }

  #report(): Up {
    this.standby.naming.noteTold(this.#hasAnother);
    return this.#roles;
  }

  get #reportDue(): number {
    return this.standby.naming.isNews(this.#hasAnother) ? AT_ONCE : NEVER;
  }

  get #leaveDue(): number {
    return this.#wish.to === "leave" && this.#isAnswered && this.#cues.areAllJudged ? this.#wish.due : NEVER;
  }

  #greet(now: number, wordDue: number, takesInputs = false): void {
    this.#line = { is: "greeting", isOpen: false, takesInputs, helloDue: now };
    [this.#attempt, this.#pingDue, this.#askedToMove] = [this.#attempt + 1, AT_ONCE, undefined];
    [this.queueing.isCalled, this.queueing.awayUntil] = [undefined, 0];
    this.queueing.hasKnocked = false;
    this.#watch.onNewGate(wordDue);
    this.standby.onNewGate();
    this.#finals.onNewGate();
    this.viewing.onNewGate();
  }

  get #standBy(): Up {
    return { kind: "StandBy", ticket: clipTicket(this.ticket) };
  }

  #hello(purpose: Purpose): Up {
    const [attempt, session, ticket] = [this.#attempt, this.id, clipTicket(this.ticket)];
    return { kind: "Hello", version: VERSION, attempt, session, ticket, ...purpose };
  }

  #seeLeaveThrough(now: number): void {
    if (this.isSeated && this.#inputs!.givenUp) this.leave(now);
  }

  #play(now: number): Up[] {
    const [inputs, { roundTrip }] = [this.#inputs!, this];
    const messages = inputs.take(now, roundTrip, this.standby.takesCopies);
    const againAt = now + roundTrip + ASK_AGAIN_AFTER;
    messages.push(...this.#finals.takeDue(now, againAt), ...this.questions.takeDue(now, againAt));
    // If inputs have filled the packet, these are still due, and make another.
    if (this.venue.due <= now && encode(messages).length < ROOM_FOR_THE_SHOW)
      messages.push(...this.venue.takeDue(now, againAt));
    if (this.#cues.due < NEVER && encode(messages).length < ROOM_FOR_THE_SHOW)
      messages.push(...this.#cues.takeDue(now, inputs.body));
    if (this.who.due < NEVER && encode(messages).length < ROOM_FOR_THE_SHOW)
      messages.push(...this.who.takeDue(now, againAt));
    if (this.#wish.to === "leave" && this.#leaveDue <= now) {
      [this.#wish.due, inputs.givenUp] = [now + ASK_AGAIN_AFTER, true];
      messages.push({ kind: "Leave", body: inputs.body });
    }
    return messages;
  }

  #ping(now: number, tardiness: number): Up | undefined {
    const atEase = this.#clock.isSettled && this.isSeated;
    const every = !atEase ? HURRIED_PING_EVERY : this.path!.isFar ? FAR_PING_EVERY : PING_EVERY;
    const probes = this.isSeated && this.#clock.probes(now, !!this.#inputs?.areAnswersSlow(now));
    // A ping goes early if that lets it share a packet.
    if (!probes && now + (atEase ? every / 3 : 0) < this.#pingDue) return;
    this.#pingDue = now + every;
    return { kind: "Ping", echo: this.#clock.ping(now, tardiness) };
  }

  #hear(now: number, message: Down): Event[] {
    const line = this.#line;
    const isOurs = "attempt" in message && message.attempt === this.#attempt;
    switch (message.kind) {
      case "Frame":
        this.#finals.onFrame(now, message.sections);
        if (line.is === "greeting" && line.welcome && message.sections[0]?.section === "Own")
          this.#watch.onShownEarly(message.sections[0].tick);
        return this.#inputs ? this.#onFrame(now, message.sections) : [];
      case "Crowd":
        return this.viewing
          .onPacket(now, this.#attempt, message)
          .map((showing) => ({ kind: "crowd", showing }));
      case "Board": {
        const { tick, module, bytes } = message;
        if (tick <= this.#lastBoardsTick) return [];
        this.#lastBoardsTick = tick;
        return [{ kind: "board", board: { tick, module, bytes } }];
      }
      case "Answers":
        return message.body === this.body ? message.answers.flatMap((it) => this.#onAnswer(now, it)) : [];
      case "Pong":
        this.#clock.learn(Number(message.echo), message.received, message.sent, now);
        if (!this.#clock.isSettled && this.queueing.isCalled !== false) this.#hurryPing(now);
        if (line.is === "seated") this.standby.onPath(now, this.#clock.quickestRoundTrip!);
        if (line.is === "greeting") this.#watch.onFirstWord(now);
        if (this.#isJoining && this.standby.naming.isDialling) this.#watch.onHeld(now + this.roundTrip);
        return this.#onTerms(now, message.terms);
      case "Welcome":
        if (!isOurs || (message.body === this.#gone && message.cluster === this.cluster)) return [];
        if (line.is === "greeting") {
          line.welcome = message;
          [this.queueing.isCalled, this.queueing.place] = [undefined, undefined];
          // The door at which the player has waited may have been another world's.
          if (!this.#inputs) this.terms = undefined;
          this.#expectFinalsOf(message);
        }
        return this.#onTerms(now, message.terms);
      case "TurnedAway":
        if (!isOurs || line.is !== "greeting") return [];
        this.#watch.onAnswer(now);
        return this.#goOut({ kind: "turnedAway", reason: message.reason, retryMs: message.retryMs });
      case "Queued":
        return isOurs && this.#isJoining ? this.#onQueued(now, message) : [];
      case "Stub":
        if (this.#isJoining) this.queueing.keep(message);
        return [];
      case "Renew":
        if (!isOurs || line.is !== "greeting" || line.welcome || this.promotion.refused === this.#attempt)
          return [];
        [this.promotion.refused, this.promotion.needsTicket] = [this.#attempt, true];
        line.helloDue = now + RENEWED_WITHIN;
        this.#watch.onFirstWord(now);
        this.#watch.onHeld(line.helloDue);
        return [];
      case "SlowDown":
        this.#inputs?.holdRepeats(now + message.retryMs * MS);
        return [];
      case "Backlogged":
        if (this.#isJoining) {
          this.#watch.onFirstWord(now);
          this.#watch.onHeld(now + message.forMs * MS);
        }
        if (line.is !== "seated") return [];
        this.#inputs?.spareTheLog(now + message.forMs * MS);
        this.#watch.onBacklogged(now, now + message.forMs * MS);
        return [];
      case "Left":
        if (message.body !== this.body) return [];
        this.#gone = message.body || undefined;
        return this.#goOut({ kind: "left" });
      case "Exact":
        if (!this.questions.onExact(message.tick, message.body)) return [];
        // A denial can be overtaken by the tick itself.
        return message.finding === "NotFinalYet" && this.#finals.hasReached(message.tick)
          ? [{ ...message, kind: "exact", finding: "TryAgain" }]
          : [{ ...message, kind: "exact" }];
      case "VenueRoot":
      case "VenuePart": {
        const venue = message.kind === "VenueRoot" ? this.venue.onRoot(message) : this.venue.onPart(message);
        return venue ? [{ kind: "venue", venue }] : [];
      }
      case "Partner":
        if (!isOurs) return [];
        this.#oldSeat?.onNamed(message.gate);
        this.standby.onNamed(now, message, this.#isJoining);
        return [];
      case "Move":
        if (this.#isJoining) this.#askedToMove ??= now;
        if (line.is !== "seated" || this.#askedToMove !== undefined) return [];
        this.#askedToMove = now;
        this.standby.askAtOnce(now);
        return [{ kind: "move", address: message.address }];
      case "Cues":
      case "CueVerdict":
        if (!this.#inputs) return [];
        // A leave waits for verdicts as it does for answers.
        if (message.kind === "CueVerdict" && this.#wish.to === "leave") this.#wish.since = now;
        return this.#cues.hear(now, message);
      case "People":
      case "Following":
      case "Number":
        return this.who.hear(now, message);
      case "Ready":
        return [];
      case "Close":
        return isOurs || message.attempt === 0 ? this.#onClose(now, isOurs, message) : [];
    }
  }

  #onQueued(now: number, standing: Standing): Event[] {
    const [{ queueing, roundTrip }, again, isCalled] = [
      this,
      now + standing.againMs * MS,
      standing.againMs === 0,
    ];
    const wasCalled = queueing.isCalled;
    [queueing.isCalled, queueing.stub] = [isCalled, undefined];
    this.#watch.onAnswer(now);
    if (standing.againMs >= HANG_UP_FROM_MS) {
      [this.#line, queueing.mustHangUp, queueing.awayUntil] = [{ is: "none" }, true, again];
    } else if (wasCalled && !isCalled) {
      // A new attempt has no partner.
      this.#greet(now, now + roundTrip + WORD_WITHIN);
      this.opened(now);
    } else if (this.#line.is === "greeting") {
      if (wasCalled === false || !isCalled) [this.#line.helloDue, this.#pingDue] = [again, again];
      // One hello may be lost.
      this.#watch.onHeld(again + roundTrip + ASK_AGAIN_AFTER);
    }
    const place = queueing.note(standing);
    return place ? [{ kind: "queued", ...place }] : [];
  }

  /** A newcomer who changes gate before they have read the clock keeps the ticks that they have had. */
  #expectFinalsOf({ body, since }: Welcome): void {
    if (this.#welcomed?.id !== this.id || this.#welcomed.body !== body)
      this.#finals = new Finals(Math.max(since - 1, 0));
    this.#welcomed = { id: this.id, body };
  }

  #onFrame(now: number, sections: Section[]): Event[] {
    const [first] = sections;
    const provisional = first?.section === "Own" ? first.tick : undefined;
    if (this.#line.is !== "greeting") {
      const tick = first?.section === "Grid" ? undefined : first?.tick;
      this.#watch.onFrame(now, tick, provisional, this.#isAnswered);
      if (sections.some((it) => it.section === "Final")) this.#watch.onFinal(now);
      if (this.#finals.arePatchy) this.#watch.onLosses(now);
      // Repeats draw repeated answers, for which a lower budget has no room.
      if (this.#finals.areLacking && !this.viewing.hasLowerBudget) this.#inputs!.onLoss(now, this.roundTrip);
    }
    if (first && "tick" in first) this.#clock.onFrame(now, startOf(this.terms!, first.tick));
    return [{ kind: "frame", sections }];
  }

  #onAnswer(now: number, answer: Answer): Event[] {
    const acted = this.#inputs!.answer(now, answer);
    if (acted === undefined) return [];
    this.#clock.onAnswer(now, acted);
    this.#clock.onVerdict(now, acted, answer);
    if (this.isSeated) this.#watch.onAnswer(now);
    // The leave is not sent before the last answer, so the gate's time to reply runs from then.
    if (this.#wish.to === "leave") this.#wish.since = now;
    // The path or a clock may have changed.
    if (answer.answer === "Late" || answer.answer === "Early") this.#hurryPing(now);
    return [{ kind: "answer", ...answer }];
  }

  #hurryPing(now: number): void {
    this.#pingDue = Math.min(this.#pingDue, now + HURRIED_PING_EVERY);
  }

  /** Play starts once there is both a welcome and a reading of the clock. */
  #onTerms(now: number, terms: Terms): Event[] {
    if (!this.terms || this.terms.version < terms.version) {
      if (this.terms && (this.terms.tick !== terms.tick || this.terms.starts !== terms.starts))
        this.#inputs?.outdateFrom(terms.tick);
      this.terms = terms;
      this.venue.onTerms(terms);
    }
    const welcome = this.#line.is === "greeting" && this.#line.welcome;
    if (welcome) this.standby.onWelcome(now, this.#clock.quickestRoundTrip);
    if (!welcome || !this.path) return [];
    if (this.cluster !== welcome.cluster) [this.cluster, this.#gone] = [welcome.cluster, undefined];
    const resumed = welcome.body === this.body;
    this.who.onNewGate();
    if (!resumed) {
      this.#cues.abandon();
      this.#inputs = new Inputs(welcome, this.platform.pumpEvery);
    }
    this.#oldSeat?.onWelcome(now);
    this.#takeSeat(now);
    this.viewing.onWelcome();
    this.#seeLeaveThrough(now);
    return [{ kind: "seated", body: welcome.body, resumed }];
  }

  #takeSeat(now: number): void {
    this.#line = { is: "seated" };
    this.#watch.onWelcome(now);
    this.#inputs!.resume(now);
  }

  #onClose(now: number, isOurs: boolean, { reason, why }: { reason: Reason; why: string }): Event[] {
    if (this.#wish.to === "stayOut") return [];
    const ended: Event = { kind: "ended", reason, why };
    if (reason === "Version") return this.#goOut(ended);
    if (!isOurs) {
      // The gate knows nothing of this seat. While greeting, that may be old news.
      if (this.isSeated) this.disconnected();
    } else if (reason === "Displaced" || reason === "Idle" || reason === "Draining") {
      this.disconnected();
    } else if (END_A_SESSION.includes(reason) && !this.#isAnswered) {
      // The gate that has said so still answers the inputs of a session that is over.
      if (this.#wish.to !== "settle") this.#wish = { to: "settle", ended, until: now + SETTLE_WITHIN };
      if (this.#line.is === "greeting") {
        this.#endOldSeat();
        this.#takeSeat(now);
      }
    } else {
      return this.#goOut(ended);
    }
    return [];
  }

  #goOut(event: Event): Event[] {
    this.#wish = { to: "stayOut" };
    [this.queueing.place, this.queueing.stub] = [undefined, undefined];
    this.#endOldSeat();
    if (event.kind !== "ended" || END_A_SESSION.includes(event.reason)) {
      [this.id, this.#inputs] = [BigInt.asUintN(64, this.id + 1n), undefined];
      this.#cues.abandon();
    }
    if (this.#line.is !== "none") this.#line = { is: "unused" };
    return [event];
  }
}
