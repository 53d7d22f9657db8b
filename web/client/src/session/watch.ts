import { clamp, MS, NEVER } from "./units.js";

/** When to get another gate ready, and when to leave this one. */
export interface Deadlines {
  doubt: number;
  giveUp: number;
}

/** Eighteen frames. */
const SILENT = { doubt: 300 * MS, giveUp: 600 * MS };
/** Beyond the round trip. It outlasts an election in the log, which no other gate would cure. */
const UNANSWERED = { doubt: 500 * MS, giveUp: 700 * MS };
/** Beyond the round trips, for a new gate's first word. */
export const WORD_WITHIN = 250 * MS;
/** Beyond that. Whoever gives up a busy gate goes to the back of a queue, so it is raced early and left late. */
const UNHEARD = { doubt: 0, giveUp: 1500 * MS };
/**
 * A handshake's first packet is sent again for the last useful time after 2.1 or 3 s. So a far player whose line may be down
 * waits no longer than this for a first word, however many gates they have tried, or they could not be back in 5 s.
 */
const UNHEARD_IN_AN_OUTAGE = 2850 * MS;
const FAR_ABOVE = 200 * MS;
const UNWELCOMED = { doubt: 500 * MS, giveUp: 1500 * MS };
/** A new body joins a few ticks after its welcome. */
const FIRST_FRAME_WITHIN = 1500 * MS;
const BLIND_AFTER = 800 * MS;
/** A line that loses many frames loses inputs and answers too, which no other gate would cure. Answers get this much longer then. */
const EXCUSED_BY_LOSSES = 1500 * MS;
const MOST_DOUBLINGS = 2;

/** Decides that a gate is of no more use. A dead, a paused and a cut-off gate all say nothing about it. */
export class Watch {
  /** Gates tried since one last served. Each is given longer, so that a full house does not stampede. */
  #tried = 0;
  /** When this gate's first word is due, or when it last gave a welcome or an answer. */
  #answered = 0;
  /** All that had no answer was sent again then. */
  #welcomed = 0;
  /** It has said that the log is behind, so no answer is overdue before this. */
  #excusedUntil = 0;
  /** Until then the line is taken to be losing many packets. */
  #lossyUntil = 0;
  /** In play only frames and answers count: a gate that is cut off from the cluster still returns pings. */
  heard: number | undefined;
  /** The provisional tick of the last frame to arrive, and when that was. */
  #shown = 0;
  #shownAt = 0;
  /** When it last sent a final tick. */
  #finalAt = 0;
  /** When any gate last sent a frame. */
  #served: number | undefined;
  /** The latest tick that any gate's frame has begun with. */
  #newest = 0;

  onNewGate(wordDue: number): void {
    [this.#tried, this.#answered, this.#welcomed, this.heard] = [this.#tried + 1, wordDue, 0, undefined];
    [this.#shown, this.#shownAt, this.#finalAt, this.#excusedUntil, this.#lossyUntil] = [0, 0, 0, 0, 0];
  }

  /** However long the handshake took, nothing could be said before it was over. */
  onOpen(wordDue: number): void {
    if (this.heard === undefined) this.#answered = Math.max(this.#answered, wordDue);
  }

  onFirstWord(now: number): void {
    if (this.heard === undefined) this.#answered = now;
    this.heard = now;
  }

  /** The gate holds a newcomer's join until it hears that they have reached their partner and there is a place, so its welcome is due no sooner. */
  onHeld(answerDue: number): void {
    this.#answered = answerDue;
  }

  /** What has no answer is only now sent again. */
  onOwnStall(now: number): void {
    this.#welcomed = now;
  }

  onWelcome(now: number): void {
    this.#shownAt = this.#finalAt = now + FIRST_FRAME_WITHIN - SILENT.giveUp;
    [this.#answered, this.#welcomed, this.heard] = [now, now, this.#shownAt];
  }

  /** Being turned away is an answer too. */
  onAnswer(now: number): void {
    [this.#tried, this.#answered, this.#welcomed, this.heard] = [0, now, 0, now];
  }

  onBacklogged(now: number, until: number): void {
    [this.heard, this.#excusedUntil] = [now, until];
  }

  /**
   * A frame that others have overtaken is no sign of life: its gate may have died since. `first` is the tick of its
   * first scene. If that is no news, the whole venue may be waiting.
   */
  onFrame(
    now: number,
    first: number | undefined,
    provisional: number | undefined,
    allAnswered: boolean,
  ): void {
    const before = this.#shown;
    this.#shown = provisional ?? before;
    if (this.#shown < before) return;
    this.heard = this.#served = now;
    if (provisional !== undefined) this.#shownAt = now;
    if (allAnswered && (first ?? Infinity) > this.#newest) this.#tried = 0;
    this.#newest = Math.max(this.#newest, first ?? 0);
  }

  /** Between the welcome and the reading of the clock. */
  onShownEarly(tick: number): void {
    this.#shown = tick;
  }

  onLosses(now: number): void {
    this.#lossyUntil = now + EXCUSED_BY_LOSSES;
  }

  onFinal(now: number): void {
    this.#finalAt = now;
  }

  /** Since when no gate has served, unless the present one has said anything. */
  get cutOffSince(): number | undefined {
    return this.heard === undefined ? this.#served : undefined;
  }

  /** Whether this gate has ever shown the player their body. */
  get hasShown(): boolean {
    return this.#shown > 0;
  }

  /** From when the gate seems to have lost sight of the player's body in either lane, whatever else it sends. */
  get blindFrom(): number {
    return Math.min(this.#shownAt, this.#finalAt) + BLIND_AFTER;
  }

  forWelcome(roundTrip: number): Deadlines {
    const { doubt, giveUp } = this.#after(this.#answered, this.heard === undefined ? UNHEARD : UNWELCOMED);
    const isPressed = this.cutOffSince !== undefined && roundTrip > FAR_ABOVE;
    const latest = isPressed ? this.#answered + UNHEARD_IN_AN_OUTAGE : NEVER;
    // A WebSocket's handshake takes a round trip more.
    return { doubt, giveUp: Math.min(giveUp, latest) + roundTrip };
  }

  /**
   * After the welcome only a reading of the clock is missing, which another gate would not bring sooner, unless
   * this one has stopped returning pings.
   */
  forClock(roundTrip: number): Deadlines {
    const { giveUp } = this.forWelcome(roundTrip);
    return { doubt: Math.min(this.#after(this.heard ?? this.#answered, SILENT).giveUp, giveUp), giveUp };
  }

  /** `waitingSince` is when the oldest thing that has no answer was first sent. */
  inPlay(roundTrip: number, waitingSince = NEVER): Deadlines {
    const silent = this.#after(this.heard ?? this.#answered, SILENT);
    const answerDue = Math.max(Math.max(waitingSince, this.#welcomed) + roundTrip, this.#answered);
    const excused = clamp(this.#lossyUntil, answerDue, answerDue + EXCUSED_BY_LOSSES);
    const owed = this.#after(Math.max(excused, this.#excusedUntil), UNANSWERED);
    return { doubt: Math.min(silent.doubt, owed.doubt), giveUp: Math.min(silent.giveUp, owed.giveUp) };
  }

  /** The first two get no longer: one machine's fault may take a second gate with it. */
  #after(from: number, patience: Deadlines): Deadlines {
    const stretch = 2 ** clamp(this.#tried - 2, 0, MOST_DOUBLINGS);
    return { doubt: from + patience.doubt * stretch, giveUp: from + patience.giveUp * stretch };
  }
}
