import { Naming, type Partner } from "./partner.js";
import { MS, NEVER } from "./units.js";
import { WORD_WITHIN } from "./watch.js";

/** Beyond the round trip, before a question or a leave is sent again. */
export const ASK_AGAIN_AFTER = 200 * MS;
/** With a longer round trip, a browser that dials at the first doubt may not be playing within 2 s. */
const NEEDED_ABOVE = 220 * MS;
/** With a longer one than this there is nothing to spare, and a newcomer does not wait to dial. */
const URGENT_ABOVE = 300 * MS;
const NEEDLESS_BELOW = 180 * MS;
/** When a path turns long, and up to twice as long again: not in one rush with all who have met the same lag. */
const DIAL_AFTER = 1000 * MS;
const FIRST_ASK_EVERY = 150 * MS;
const ASK_EVERY = 1500 * MS;
/** Beyond the round trips: for a first `Ready`, which may wait in a busy gate's queue, and for a later one. */
const FIRST_READY_WITHIN = 2500 * MS;
const READY_WITHIN = 800 * MS;
/** The player's gate notices a dead partner sooner than they could, so a few lost pings must not cost a sound one. */
const PARTNER_READY_WITHIN = 3000 * MS;
/** One that was dialled in doubt is kept until the gate has served for this long. */
const KEPT_FOR = 3000 * MS;
/** When a crowd dials at once, those who have no gate yet are served before those who want a second. */
const HEAD_START = 150 * MS;
const REST = 100 * MS;
/** Three frames. */
const COVERS_FOR = 100 * MS;
/** A few lost frames must not pass for the end of its covering. */
const KEPT_AFTER_COVERING = 400 * MS;
/** QUIC sends a handshake's first packet again after 300 and 900 ms, and then not for 1.2 s. */
const REDIAL_AFTER = 950 * MS;
/** After a longer outage a player has 5 s to be back. */
const SHORT_OUTAGE = 10_000 * MS;
/** A download may add 3.5 s at once, and the player has taken most of a second to turn to their partner. */
const SUDDEN_QUEUE = 4_300 * MS;
const MOST_DOUBLINGS = 7;

export class Call {
  askDue: number;
  lastSent = 0;
  /** When its gate last said so. */
  ready: number | undefined;
  /** When a partner last said that it keeps a seat for a session which has yet to begin. */
  awaits: number | undefined;
  isOpen = false;
  /** It has been refused, or another partner has been named. */
  isOver = false;
  /** Until when it is believed to be covering for the player's own gate. */
  coversUntil = 0;
  /** The present gate has named it, and it has not refused. So it would cover for that gate, though it has been replaced. */
  watches: boolean;

  /** A former partner is that of an earlier gate, or one that has been replaced. */
  constructor(
    readonly dialled: number,
    public kind: "anyGate" | "partner" | "formerPartner",
  ) {
    [this.askDue, this.watches] = [dialled, kind === "partner"];
  }

  /** Whether its gate has welcomed the player. */
  get isSeated(): boolean {
    return this.kind !== "anyGate" && this.ready !== undefined;
  }

  /**
   * Whether a copy of an input would find the player seated there. A partner that has kept a newcomer's seat hears of
   * their join just after their gate, so its welcome is on its way as they begin to act.
   */
  get mayTakeCopies(): boolean {
    return this.isSeated || (this.kind === "partner" && this.awaits !== undefined);
  }

  /** Whether it has stepped in for the present gate. */
  get hasCovered(): boolean {
    return this.kind === "partner" && this.coversUntil > 0;
  }

  /** Whether it is the present gate's partner, and has seen no need to. */
  get isAtEase(): boolean {
    return this.kind === "partner" && this.coversUntil === 0;
  }

  /** Whether it has shown since then that it is fit to move to. A partner's frames show that sooner than a pong, which may be lost. */
  isSoundAfter(then: number): boolean {
    if (this.ready === undefined) return false;
    return this.ready > then || (this.hasCovered && this.coversUntil - COVERS_FOR > then);
  }

  /** When a sound gate should have replied to something that is sent `now`. */
  wordDue(now: number, roundTrip: number, handshakeTrips: number): number {
    return (this.isOpen ? now : this.dialled + handshakeTrips * roundTrip) + roundTrip + WORD_WITHIN;
  }
}

/**
 * The player's second connection. It goes to the partner that their gate has named, which takes copies of their
 * inputs and sends the final ticks that the gate fails to. While none is named, a player who is far away or in
 * doubt keeps one to any other gate, on which they have shown their ticket and nothing more.
 */
export class Standby {
  call: Call | undefined;
  naming = new Naming();
  /** A second gate has refused the ticket, which the player's own may go on taking. The session's owner clears it. */
  wantsNewTicket = false;
  /** From when one is wanted however well the gate serves. */
  #farFrom = NEVER;
  /** Dialled since one was last ready. */
  #tries = 0;
  #restsUntil = 0;
  /** The quickest so far. */
  #handshake: number | undefined;

  get hasFormerPartner(): boolean {
    return this.call?.kind === "formerPartner";
  }

  /** Whether it could cover while its successor is dialled. */
  get isReplaced(): boolean {
    return this.hasFormerPartner && this.call!.watches && this.call!.isSeated && this.naming.isDialling;
  }

  get takesCopies(): boolean {
    return this.call?.isSeated ?? false;
  }

  onPath(now: number, roundTrip: number): void {
    if (roundTrip < NEEDLESS_BELOW) this.#farFrom = NEVER;
    else if (roundTrip > NEEDED_ABOVE && this.#farFrom === NEVER) this.#farFrom = aWhileAfter(now);
  }

  /** The gate may fail at any moment from now, so a far player does not wait. */
  onWelcome(now: number, quickestRoundTrip = 0): void {
    if (quickestRoundTrip > URGENT_ABOVE && this.#farFrom === NEVER) this.#farFrom = now;
  }

  /** A newcomer's join waits for this call, so the ones that were hung up as they were turned away must not delay it. */
  onNamed(now: number, partner: Partner, isJoining: boolean): void {
    if (!this.naming.hear(partner)) return;
    if (isJoining) [this.#tries, this.#restsUntil] = [0, Math.min(this.#restsUntil, now + REST)];
    this.#disown();
    // A gate that has none to offer may only be cut off from its partner, and then needs it all the more.
    if (this.call && (this.naming.address || (this.call.kind !== "anyGate" && !this.call.watches)))
      this.call.isOver = true;
  }

  /** Its partner is kept, as it may be covering, until the new gate names another. */
  onNewGate(): void {
    this.naming = new Naming();
    if (this.call) this.call.watches = false;
    this.#disown();
  }

  hangUp(): void {
    if (this.call?.kind === "partner") this.naming.advance("Unreachable");
    this.call = undefined;
  }

  /** `needed` is from when the present gate gives cause. */
  dialDue(needed: number): number {
    return Math.max(Math.min(this.naming.address ? 0 : needed, this.#farFrom), this.#restsUntil);
  }

  giveHeadStart(now: number): void {
    this.#restsUntil = Math.max(this.#restsUntil, now + HEAD_START);
  }

  dial(now: number): void {
    this.call = new Call(now, this.naming.address ? "partner" : "anyGate");
    this.call.lastSent = now;
    this.#restsUntil = now + REST * 2 ** Math.min(this.#tries++, MOST_DOUBLINGS);
  }

  /** `served` is when the present gate last gave no cause to keep it. */
  dropDue(roundTrip: number, served = -Infinity): number {
    const { dialled, awaits, ready = awaits, kind, isOver, coversUntil } = this.call!;
    const isNeedless = kind === "anyGate" && this.#farFrom === NEVER;
    // A WebSocket's handshake takes three.
    const silent =
      ready === undefined
        ? dialled + 4 * roundTrip + FIRST_READY_WITHIN
        : ready + ASK_EVERY + roundTrip + (kind === "partner" ? PARTNER_READY_WITHIN : READY_WITHIN);
    // One that is covering stays, whoever has been named since: the gate that named them is failing.
    const keptUntil = coversUntil && coversUntil - COVERS_FOR + KEPT_AFTER_COVERING;
    return Math.max(isOver || (isNeedless && served > dialled + KEPT_FOR) ? 0 : silent, keptUntil);
  }

  /**
   * A far player whose line may be down has no time to wait for a handshake that has backed off. So the standby is
   * dialled afresh, while the present connection keeps its place in any queue.
   */
  redialDue(roundTrip: number, cutOffSince = -Infinity): number {
    const due = this.call!.dialled + REDIAL_AFTER + Math.max(this.#handshake ?? 3 * roundTrip, roundTrip);
    return !this.call!.isOpen && roundTrip > URGENT_ABOVE && due < cutOffSince + SHORT_OUTAGE ? due : NEVER;
  }

  /**
   * It becomes the player's own connection, and a far player dials the next at once. Not so if it has won a
   * race: gates are then likely to have queues, and the welcome is soon enough. Nor if it is a partner that has
   * just been heard, and is about to name the next.
   */
  take(now: number, hasRaced: boolean): Call {
    const call = this.call!;
    const willName = call.isSeated && now < Math.max(call.coversUntil, call.ready! + COVERS_FOR);
    if (this.#farFrom < NEVER) this.#farFrom = hasRaced || willName ? NEVER : now + HEAD_START;
    this.call = undefined;
    return call;
  }

  /** Whether it is time to ask, which is then taken to be done. */
  ask(now: number, roundTrip: number): boolean {
    if (!this.call || now < this.call.askDue) return false;
    this.call.askDue = now + (this.call.ready === undefined ? FIRST_ASK_EVERY : roundTrip + ASK_AGAIN_AFTER);
    return true;
  }

  askAtOnce(now: number): void {
    if (this.call) this.call.askDue = now;
  }

  onOpen(now: number): void {
    if (!this.call) return;
    [this.call.isOpen, this.call.askDue] = [true, now];
    this.#handshake = Math.min(now - this.call.dialled, this.#handshake ?? NEVER);
  }

  onRefused(): void {
    if (this.call) [this.call.isOver, this.call.watches, this.call.coversUntil] = [true, false, 0];
  }

  onFrame(now: number): void {
    if (this.call) this.call.coversUntil = now + COVERS_FOR;
  }

  /** From a partner, `Ready` is no welcome yet, so the hellos go on. */
  onStandingBy(now: number): void {
    if (this.call?.kind === "anyGate") this.onReady(now);
    if (this.call?.kind !== "partner") return;
    [this.call.isOpen, this.call.awaits, this.#tries] = [true, now, 0];
    this.naming.advance("Ready");
  }

  onReady(now: number): void {
    if (!this.call) return;
    if (this.call.kind === "partner") this.naming.advance("Ready");
    [this.call.isOpen, this.call.ready, this.call.askDue, this.#tries] = [true, now, now + ASK_EVERY, 0];
  }

  #disown(): void {
    if (this.call?.kind !== "partner") return;
    this.call.kind = "formerPartner";
    this.call.isOver ||= this.call.ready === undefined;
  }
}

/** The clock's last digits are as good as dice, and a recorded conversation still repeats. */
function aWhileAfter(now: number): number {
  const dice = Number(BigInt.asUintN(64, BigInt(now) * 0x9e37_79b9_7f4a_7c15n) >> 32n);
  return now + DIAL_AFTER + (dice % (2 * DIAL_AFTER));
}

/**
 * If it is the line that is down, a far player has no time for a new handshake when it is back. So through a short outage
 * they go on greeting on a connection that is open, while the standby tries other gates.
 * It may also be only the way down that is held up. So nobody hangs up sooner than that could show on a gate that takes their inputs.
 */
export function openLineKeptUntil(
  roundTrip: number,
  cutOffSince: number | undefined,
  takesInputs: boolean,
): number {
  const isFar = roundTrip > URGENT_ABOVE;
  return cutOffSince !== undefined && (isFar || takesInputs)
    ? cutOffSince + (isFar ? SHORT_OUTAGE : SUDDEN_QUEUE) + roundTrip + WORD_WITHIN
    : 0;
}
