/** When to get another gate ready, and when to leave this one. */
export interface Deadlines {
  doubt: number;
  giveUp: number;
}

/** Eighteen frames. */
const SILENT_MS = { doubt: 300, giveUp: 600 };
/** Beyond the round trip. It outlasts an election in the log, which no other gate would cure. */
const UNANSWERED_MS = { doubt: 500, giveUp: 700 };
/** Round trips before a browser lets a first message go. */
export const HANDSHAKE_TRIPS = 2;
/** Beyond the round trips, for a new gate's first word. */
export const WORD_WITHIN_MS = 250;
/** Beyond that. Whoever gives up a busy gate goes to the back of a queue, so it is raced early and left late. */
const UNHEARD_MS = { doubt: 0, giveUp: 1500 };
const UNWELCOMED_MS = { doubt: 500, giveUp: 1500 };
/** A new body joins a few ticks after its welcome. */
const FIRST_FRAME_WITHIN_MS = 1500;
const MOST_DOUBLINGS = 2;

/** Decides that a gate is of no more use. A dead, a paused and a cut-off gate all say nothing about it. */
export class Watch {
  /** Gates tried since one last served. Each is given longer, so that a full house does not stampede. */
  #tried = 0;
  /** When this gate's first word is due, or when it last gave a welcome or an answer. */
  #answered = 0;
  /** All that had no answer was sent again then. */
  #welcomed = 0;
  /** In play only frames and answers count: a gate that is cut off from the cluster still returns pings. */
  heard: number | undefined;

  onNewGate(wordDue: number): void {
    [this.#tried, this.#answered, this.heard] = [this.#tried + 1, wordDue, undefined];
  }

  /** However long the handshake took, nothing could be said before it was over. */
  onOpen(wordDue: number): void {
    if (this.heard === undefined) this.#answered = Math.max(this.#answered, wordDue);
  }

  onWord(now: number): void {
    if (this.heard === undefined) this.#answered = now;
    this.heard = now;
  }

  onWelcome(now: number): void {
    [this.#answered, this.#welcomed, this.heard] = [now, now, now + FIRST_FRAME_WITHIN_MS - SILENT_MS.giveUp];
  }

  /** Also a frame, when no answer is owed. */
  onAnswer(now: number): void {
    [this.#tried, this.#answered, this.#welcomed, this.heard] = [0, now, 0, now];
  }

  /** The player's own program stood still for this long, which is no fault of the gate's. */
  excuse(pause: number): void {
    this.#answered += pause;
    this.#welcomed += pause;
    if (this.heard !== undefined) this.heard += pause;
  }

  forWelcome(roundTrip: number): Deadlines {
    const { doubt, giveUp } = this.#after(
      this.#answered,
      this.heard === undefined ? UNHEARD_MS : UNWELCOMED_MS,
    );
    // A WebSocket's handshake takes a round trip more.
    return { doubt, giveUp: giveUp + roundTrip };
  }

  inPlay(roundTrip: number, waitingSince = Infinity): Deadlines {
    const silent = this.#after(this.heard ?? this.#answered, SILENT_MS);
    const answerDue = Math.max(waitingSince, this.#welcomed) + roundTrip;
    const owed = this.#after(Math.max(answerDue, this.#answered), UNANSWERED_MS);
    return { doubt: Math.min(silent.doubt, owed.doubt), giveUp: Math.min(silent.giveUp, owed.giveUp) };
  }

  /** The first two get no longer: one machine's fault may take a second gate with it. */
  #after(from: number, patience: Deadlines): Deadlines {
    const stretch = 2 ** Math.min(MOST_DOUBLINGS, Math.max(0, this.#tried - 2));
    return { doubt: from + patience.doubt * stretch, giveUp: from + patience.giveUp * stretch };
  }
}
