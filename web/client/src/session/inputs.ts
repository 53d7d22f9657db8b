import type { Answer, Welcome } from "../wire/down.js";
import { held, type Intent, isActive } from "../wire/intent.js";
import { wordOf } from "../wire/rules.js";
import { MAX_LEAD_TICKS, startOf, type Terms, tickAt } from "../wire/time.js";
import type { Input, Up } from "../wire/up.js";
import type { Path } from "./clock.js";
import { AT_REST, Holding } from "./holding.js";
import { clamp, divide, INPUT_WINDOW, MS, NEVER } from "./units.js";

/** The least time between an input and its repeat. Sooner, and both would often be lost together. */
const REPEAT_GAP = 5 * MS;
/** For the client's own work, between its coming round to a packet and that leaving. */
const LOOP_DELAY = 3 * MS;
/** A copy leaves for the partner this long before its last chance, for the sake of a clock that is a little off. */
const COPY_AHEAD = 20 * MS;
/** It rides in one more of the partner's packets, in case the first is lost. */
const MOST_COPIES = 2;
/** For this long after an overdue answer, the second copy is sent even if no other input needs a packet. */
const WARY_FOR = 10_000 * MS;
/** With a longer round trip a lost frame is cause enough. Nearly every input's window has closed before its gate is found silent. */
const WARY_OF_LOSSES_ABOVE = 450 * MS;
const MOST_COPIED = 32;
/** An answer that takes this much longer than the round trip has probably been lost, or its input has. */
const OVERDUE_AFTER = 60 * MS;
/** After a stall, the round trip is believed to be as long as the stall was. */
const ASK_AT_LEAST_EVERY = 1000 * MS;
/**
 * A far player who asked only once an answer was overdue would leave their gate before the reply came, unless a later
 * input's answer came first. So when they have made no input for a window, they ask at once, and twice more at this interval.
 */
const ASK_EARLY_EVERY = 150 * MS;
const ASKS_EARLY_ABOVE = 250 * MS;
/** A player whose line turns longer than 250 ms, from any length, first waits for an answer for at least about this long. */
const SLOW_AFTER = 350 * MS;
const MOST_UNANSWERED = 1024;
/** A restart of the schedule takes the clock back over a few seconds of ticks, for which inputs may have been accepted. */
const WORDS_REMEMBERED = 512;
/** Chromium sends datagrams of at most 1,024 bytes. These take 777, and leave room for all else that may be due. */
const MOST_IN_A_PACKET = 48;
/** While the log is behind, only so many of the oldest are asked for again. A gate would take no more. */
const MOST_ASKED_OF_A_SLOW_LOG = 32;
/** The least time between an input and its being made again, in case that is refused too. */
const REMAKE_GAP = 100 * MS;

interface Unanswered {
  input: Input;
  acted: number;
  /** When it may next be sent. Zero until the present gate has been sent it. */
  again: number;
  /** The last moment at which it could leave and still be in time. */
  lastChance: number;
  /** How often the partner has been sent it. */
  copies: number;
  /** Its tick has been put off by a new schedule. */
  isOutdated?: boolean;
}

/** One body's inputs, from their stamping to their answers. */
export class Inputs {
  readonly body: number;
  readonly #since: number;
  /** A leave has been sent. The body may go at any moment, and the answer to a new input would go with it. */
  givenUp = false;
  /** The tick in which the player last acted, what was sent for it, and when. */
  #present = 0;
  #last: Input;
  #lastActed = 0;
  /** Those of the latest words that were answered, and not refused. */
  readonly #wordTicks = new Set<number>();
  /** The player's latest intent: that of the last input, or one of which no input could be made then. */
  #wanted: "nothing" | "sent" | Intent = "nothing";
  readonly #holding: Holding;
  /** Oldest first. */
  readonly #unanswered: Unanswered[] = [];
  /** The last moment at which a repeat of the unsent ones would still be in time. */
  #lastChance = NEVER;
  /** When that repeat is to leave, once they have been sent. */
  #repeatAt = NEVER;
  /** When the partner is to be sent the latest copies again. */
  #copyAgainAt = NEVER;
  /** When the latest answers are to be asked for, overdue or not. */
  #askEarlyAt = NEVER;
  #waryUntil = 0;
  /** The gate has said that the log is behind. */
  #backloggedUntil = 0;
  #highestAnswered = 0;
  /** How long an answer may take before it is overdue. */
  #patience = NEVER;
  #due = NEVER;

  constructor(
    welcome: Welcome,
    private readonly pumpEvery: number,
  ) {
    [this.body, this.#since] = [welcome.body, welcome.since];
    this.#last = { number: welcome.lastInput, tick: 0, intent: AT_REST };
    this.#holding = new Holding(welcome.lastInput);
  }

  get lastNumber(): number {
    return this.#last.number;
  }

  /** Whether the latest input asks the body to move. */
  get isActive(): boolean {
    return isActive(this.#last.intent);
  }

  /** When the oldest input that has no answer was made. */
  get waitingSince(): number | undefined {
    return this.#unanswered[0]?.acted;
  }

  /** When they are worth a packet of their own. */
  get due(): number {
    return this.#unanswered.length > 0 ? Math.min(this.#due, this.#askEarlyAt) : NEVER;
  }

  /**
   * When the partner is to be sent the inputs that it has not been: as late as they can still be in time, since
   * most are answered before then, but at once while an answer is overdue. None goes while the log is behind.
   */
  get copiesDue(): number {
    const first = this.#latest((it) => it.copies === 0)[0];
    const again = this.#latest((it) => it.copies < MOST_COPIES).length > 0 ? this.#copyAgainAt : NEVER;
    const overdue = this.#unansweredSince + this.#patience;
    return Math.max(first ? Math.min(first.lastChance - COPY_AHEAD, overdue) : again, this.#backloggedUntil);
  }

  areAnswersSlow(now: number): boolean {
    return now >= this.#unansweredSince + Math.max(this.#patience, SLOW_AFTER);
  }

  /**
   * When the first input after the highest to be answered was made. A gate that has answered a later one is at work, so a
   * backlog that is draining does not count.
   */
  get #unansweredSince(): number {
    return this.#unanswered.find((it) => it.input.number > this.#highestAnswered)?.acted ?? NEVER;
  }

  get #overdue(): number {
    return (this.waitingSince ?? NEVER) + this.#patience;
  }

  /** A new gate has none of what was sent before. */
  resume(now: number): void {
    this.#unanswered.forEach((it) => (it.again = 0));
    this.#due = now;
  }

  /** The schedule has started again with this tick. */
  outdateFrom(tick: number): void {
    for (const it of this.#unanswered) it.isOutdated ||= it.input.tick >= tick;
  }

  /** Has the player's own gate sent a repeat of all that could still be in time. */
  repeatTimely(now: number): void {
    for (const it of this.#unanswered) if (now < it.acted + INPUT_WINDOW) it.again = Math.min(it.again, now);
    this.#due = Math.min(this.#due, now + REPEAT_GAP);
  }

  /** It is made as soon as it can be, unless an input is made before then. */
  want(intent: Intent): void {
    this.#wanted = intent;
  }

  /** The part of the player's latest intent that holds. */
  get held(): Intent {
    return held(typeof this.#wanted === "string" ? this.#last.intent : this.#wanted);
  }

  /**
   * The rules hear one word of a body in a tick, and a shard would accept a second all the same. If the first tick that is
   * free is too far ahead, the word is refused.
   */
  #firstWordless(tick: number): number {
    const open = new Set(this.#unanswered.flatMap(({ input }) => (wordOf(input.intent) ? [input.tick] : [])));
    while (open.has(tick) || this.#wordTicks.has(tick)) tick += 1;
    return tick;
  }

  /** Stamps and numbers an input, unless the player is leaving or far behind. */
  act(now: number, terms: Terms, path: Path, intent: Intent): Input | undefined {
    const number = this.#last.number + 1;
    if (this.givenUp || this.#unanswered.length >= MOST_UNANSWERED || number >= 2 ** 32) return;
    const time = now + path.offset;
    const arrives = time + this.pumpEvery + LOOP_DELAY + path.longestWayUp;
    // A new reading may set the clock back a little, and the player's ticks then stand still.
    this.#present = Math.max(notBefore(this.#present, Math.floor(tickAt(terms, time))), this.#since);
    // The first tick whose window a far player can reach, with one repeat in case the input is lost.
    const inReach = path.isFar ? Math.floor(tickAt(terms, arrives + REPEAT_GAP - INPUT_WINDOW)) + 1 : 0;
    // A newer intent must not apply before an older one.
    const input = { number, tick: notBefore(this.#last.tick, Math.max(this.#present, inReach)), intent };
    if (wordOf(intent) !== 0) input.tick = this.#firstWordless(input.tick);
    const lastChance = now + Math.max(0, startOf(terms, input.tick) + INPUT_WINDOW - arrives);
    this.#unanswered.push({ input, acted: now, again: 0, lastChance, copies: 0 });
    [this.#last, this.#lastActed, this.#due, this.#wanted] = [input, now, now, "sent"];
    this.#lastChance = Math.min(this.#lastChance, lastChance);
    this.#patience = path.roundTrip + OVERDUE_AFTER;
    this.#askEarlyAt = path.roundTrip > ASKS_EARLY_ABOVE ? now + INPUT_WINDOW : NEVER;
    return input;
  }

  /** The player's latest intent, if it has not been sent, or has its answer and the venue may not hold it. */
  unheld(now: number): Intent | undefined {
    if (this.#wanted !== "sent") return this.#wanted === "nothing" ? undefined : held(this.#wanted);
    const isDue = this.#unanswered.at(-1)?.input !== this.#last && now >= this.#lastActed + REMAKE_GAP;
    const holds = this.#holding.holds(this.#last.intent, now - this.#lastActed);
    return isDue && !holds ? held(this.#last.intent) : undefined;
  }

  /** Gives when the player acted, unless the input has been answered before. */
  answer(now: number, answer: Answer): number | undefined {
    const at = this.#unanswered.findIndex((it) => it.input.number === answer.number);
    if (at < 0) return;
    const { input, acted } = this.#unanswered.splice(at, 1)[0]!;
    // The repeat that was waiting for this answer now waits for the next.
    if (at === 0 && this.#unanswered.at(-1)?.again)
      this.#due = Math.max(this.#due, Math.min(this.#overdue, this.#repeatAt));
    this.#highestAnswered = Math.max(this.#highestAnswered, input.number);
    if (now >= acted + this.#patience) this.#waryUntil = now + WARY_FOR;
    this.#holding.onAnswer(input, answer);
    if (wordOf(input.intent) !== 0 && (answer.answer === "Accepted" || answer.answer === "TooOldToTell")) {
      this.#wordTicks.add(input.tick);
      if (this.#wordTicks.size > WORDS_REMEMBERED) this.#wordTicks.delete(Math.min(...this.#wordTicks));
    }
    return acted;
  }

  /** A final tick is lacking, so the line probably loses packets. Frames show that far sooner than the player's few inputs do. */
  onLoss(now: number, roundTrip: number): void {
    if (roundTrip > WARY_OF_LOSSES_ABOVE) this.#waryUntil = now + WARY_FOR;
  }

  /** Makes no copies before `until`, and few repeats. */
  spareTheLog(until: number): void {
    this.#backloggedUntil = until;
  }

  /** Repeats nothing of its own accord before `until`. */
  holdRepeats(until: number): void {
    if (this.#unanswered.at(-1)?.again !== 0) this.#due = Math.max(this.#due, until);
    this.#askEarlyAt = NEVER;
  }

  /**
   * Those that are worth a place in a packet which is going anyway.
   *
   * While a copy could still be in time, an input rides in the next packet, and then whenever its age has
   * doubled. After that only its answer is at stake, and it is asked for once in a round trip, as such
   * repeats count against the player's rate.
   */
  take(now: number, roundTrip: number, hasPartner: boolean): Up[] {
    const oldest = this.waitingSince;
    if (oldest === undefined) return [];
    const backoff = clamp(divide(now - oldest, 8), OVERDUE_AFTER, 8 * OVERDUE_AFTER);
    const mostAsked = now < this.#backloggedUntil ? MOST_ASKED_OF_A_SLOW_LOG : Infinity;
    const asksEarly = now >= this.#askEarlyAt && now >= this.#backloggedUntil;
    if (now >= this.#askEarlyAt)
      this.#askEarlyAt = now >= this.#lastActed + 2 * INPUT_WINDOW ? NEVER : now + ASK_EARLY_EVERY;
    const sent: Unanswered[] = [];
    for (const [nth, it] of this.#unanswered.entries()) {
      const isDue = it.again <= now || (asksEarly && now < it.acted + ASK_AT_LEAST_EVERY);
      if (!isDue || sent.length === MOST_IN_A_PACKET) continue;
      const [age, asksAgain] = [now - it.acted, Math.min(roundTrip + backoff, ASK_AT_LEAST_EVERY)];
      it.again = now + (age < INPUT_WINDOW ? Math.max(age, REPEAT_GAP) : asksAgain);
      if (age < INPUT_WINDOW || nth < mostAsked) sent.push(it);
    }

    // The next input usually comes first and carries these along, so most repeats cost no packet.
    const soonest = Math.min(...this.#unanswered.map((it) => it.again));
    if (soonest <= now) {
      this.#due = now;
    } else {
      const overdue = Math.max(oldest + roundTrip + OVERDUE_AFTER, now + backoff);
      // With a partner, the last chance is its copy's. But that partner may have stalled, so a line that loses packets has both.
      [this.#repeatAt, this.#lastChance] = [
        hasPartner && now >= this.#waryUntil ? NEVER : this.#lastChance,
        NEVER,
      ];
      this.#due = Math.max(Math.min(overdue, this.#repeatAt), soonest);
    }
    return this.#message(sent);
  }

  takeCopies(now: number, hasLowerBudget: boolean): Up[] {
    if (now < this.copiesDue) return [];
    this.#copyAgainAt = now < this.#waryUntil ? now + REPEAT_GAP : NEVER;
    // With no time to spare, a little jitter could make one copy late though the player's own gate had the input in time.
    const newest = this.#unanswered.at(-1)!;
    if (!hasLowerBudget && newest.lastChance === newest.acted && now < newest.acted + INPUT_WINDOW)
      this.#copyAgainAt = now;
    const copied = this.#latest((it) => it.copies < MOST_COPIES);
    copied.forEach((it) => (it.copies += 1));
    // Beyond that only its answer is at stake, and the player's own gate is asked for that.
    return this.#message(copied.filter((it) => now < it.acted + INPUT_WINDOW).slice(-MOST_COPIED));
  }

  /** The newest unanswered ones, as far back as all of them `match`. */
  #latest(match: (it: Unanswered) => boolean): Unanswered[] {
    return this.#unanswered.slice(this.#unanswered.findLastIndex((it) => !match(it)) + 1);
  }

  #message(sent: Unanswered[]): Up[] {
    // An outdated one gets the answer that an earlier copy had. Otherwise it is late, whatever its stamp now seems.
    const inputs = sent.map((it) => (it.isOutdated ? { ...it.input, isOutdated: true } : it.input));
    return sent.length > 0 ? [{ kind: "Inputs", body: this.body, inputs }] : [];
  }
}

/** `tick`, or `earlier` if that is later. If it is much later it came of a wrong clock, and is forgotten. */
function notBefore(earlier: number, tick: number): number {
  return earlier <= tick + MAX_LEAD_TICKS ? Math.max(tick, earlier) : tick;
}
