/** Eighteen frames. */
const SILENT_AFTER_MS = 600;
/** Beyond the round trip. It outlasts an election in the log, which no other gate would cure. */
const UNANSWERED_AFTER_MS = 700;
/** Beyond three round trips, two of which are the transport's handshake. */
const FIRST_WORD_WITHIN_MS = 700;
const WELCOME_WITHIN_MS = 1500;
/** A new body joins a few ticks after its welcome. */
const FIRST_FRAME_WITHIN_MS = 1500;
const MOST_DOUBLINGS = 3;

/** Decides that a gate is of no more use. A dead, a paused and a cut-off gate all say nothing about it. */
export class Watch {
  /** Gates tried since one last served. Each is given longer, so that a full house does not stampede. */
  #tried = 0;
  #answered = 0;
  /** In play only frames and answers count: a gate that is cut off from the cluster still returns pings. */
  #heard: number | undefined;

  onNewGate(now: number): void {
    [this.#tried, this.#answered, this.#heard] = [this.#tried + 1, now, undefined];
  }

  onWord(now: number): void {
    this.#heard = now;
  }

  onWelcome(now: number, roundTrip: number): void {
    [this.#answered, this.#heard] = [now + roundTrip, now + FIRST_FRAME_WITHIN_MS - SILENT_AFTER_MS];
  }

  /** Also a frame, when no answer is owed. */
  onAnswer(now: number): void {
    [this.#tried, this.#answered, this.#heard] = [0, now, now];
  }

  /** The player's own program stood still for this long, which is no fault of the gate's. */
  excuse(pause: number): void {
    this.#answered += pause;
    if (this.#heard !== undefined) this.#heard += pause;
  }

  deadlineForWelcome(roundTrip: number): number {
    const within = this.#heard === undefined ? FIRST_WORD_WITHIN_MS : WELCOME_WITHIN_MS;
    return this.#answered + 3 * roundTrip + this.#stretched(within);
  }

  deadlineInPlay(roundTrip: number, waitingSince = Infinity): number {
    const silent = (this.#heard ?? this.#answered) + this.#stretched(SILENT_AFTER_MS);
    const owed = Math.max(waitingSince + roundTrip, this.#answered);
    return Math.min(silent, owed + this.#stretched(UNANSWERED_AFTER_MS));
  }

  /** The first two get no longer: one machine's fault may take a second gate with it. */
  #stretched(patience: number): number {
    return patience * 2 ** Math.min(MOST_DOUBLINGS, Math.max(0, this.#tried - 2));
  }
}
