import { expiryOf } from "./ticket.js";

/** What an operator's login service gives a player. */
export interface Admission {
  ticket: string;
  /**
   * Each as `host:port`. They are tried in turn, from any one. Unless `certificates` is given, the ticket is shown to
   * no other host, but an entry such as `*.gates.example.com` allows all under that domain.
   */
  gates: string[];
  /**
   * For gates with self-signed certificates: their SHA-256 hashes, in hex. Gates change certificate every ten days. In
   * Node any one hash goes on working, and a browser needs that of the present certificate.
   */
  certificates?: string[];
  // Gains a fallback with no certificate warning, as a browser can pin a certificate only for WebTransport. Off,
  // because the ticket goes unencrypted. Turn it on only for gates on this computer. No gain was measured. See
  // journal/the-page-and-the-demo.md.
  /** Use `ws://`, which a gate takes only from its own computer. */
  plainWebSocket?: boolean;
}

/** A ticket is renewed up to this long before it expires, and by no more than half of what it had left. */
const RENEW_AHEAD_MS = 120_000;
/** Between two askings, doubled each time for as long as one trouble lasts. Up to as much again is added by chance. */
const REST_MS = 1_000;
const LONGEST_REST_MS = 16_000;
/** A venue that refuses this many new tickets in a row will not take the next. */
const MOST_REFUSALS = 3;
/** How long a refused ticket waits to be replaced. By then neither a body nor a place in the queue is kept. */
const REPLACED_WITHIN_MS = 300_000;
/** The same for a player who is leaving. */
const REPLACED_TO_LEAVE_WITHIN_MS = 10_000;

/**
 * Gates go by the date, and either the venue's clock or the player's may be far from that. So the sooner end counts, but
 * for one that is past: a ticket that has really expired is refused.
 */
function timeLeft(ticket: string, venueMs: number): number {
  const byEachClock = [venueMs, Date.now()].map((it) => expiryOf(ticket) - it).filter((it) => it >= REST_MS);
  return byEachClock.length > 0 ? Math.min(...byEachClock) : 0;
}

/**
 * When to ask the login service again: before the ticket expires, when it is refused, and when a gate cannot be
 * reached, since addresses or certificates may have changed. Times are readings of `performance.now()`.
 */
export class Renewal {
  #due = Infinity;
  #tries = 0;
  #refusals = 0;
  /** When the present ticket was first refused. */
  #refusedAt: number | undefined;
  /** For a reply, to join again. */
  #isWaiting = false;
  /** Since the last reply. */
  #hasMissedAGate = false;
  #isAccepted = false;
  /** The ticket whose expiry has been planned for, and when it is to be renewed. */
  #planned = { ticket: "", due: Infinity };
  /** A reply may give the same ticket back, as a cache does. It is renewed again for as long as it lasts. */
  #mustPlanAgain = false;

  get #rest(): number {
    return Math.min(LONGEST_REST_MS, REST_MS * 2 ** this.#tries) * (1 + Math.random());
  }

  /** Whether it is time to ask, which is then taken to be done. It stays due until there is a reply. */
  ask(now: number, ticket: string, venueMs: number | undefined): boolean {
    if (venueMs !== undefined && (this.#mustPlanAgain || ticket !== this.#planned.ticket)) {
      const left = timeLeft(ticket, venueMs);
      const ahead = (Math.min(RENEW_AHEAD_MS, left / 2) * (1 + Math.random())) / 2;
      const isSpent = ticket === this.#planned.ticket && left < REST_MS;
      this.#planned = { ticket, due: isSpent ? Infinity : now + Math.max(REST_MS, left - ahead) };
      this.#mustPlanAgain = false;
    }
    if (now < Math.min(this.#due, this.#planned.due)) return false;
    if (now >= this.#planned.due) this.#planned.due = Infinity;
    this.#due = now + this.#rest;
    this.#tries += 1;
    return true;
  }

  /** Returns whether the player was waiting for it to join again. */
  onReply(hasNewTicket: boolean): boolean {
    const wasWaiting = this.#isWaiting;
    if (hasNewTicket) this.#refusedAt = undefined;
    if (!this.#hasMissedAGate) this.#tries = 0;
    [this.#due, this.#isWaiting, this.#hasMissedAGate] = [Infinity, false, false];
    this.#mustPlanAgain = true;
    return wasWaiting;
  }

  /** Whether the login service has had long enough to replace a ticket that was refused. */
  isHopeless(now: number, isLeaving: boolean): boolean {
    const patience = isLeaving ? REPLACED_TO_LEAVE_WITHIN_MS : REPLACED_WITHIN_MS;
    return now >= (this.#refusedAt ?? Infinity) + patience;
  }

  /** To lose the gate that had taken the ticket is a new trouble, however long a partner has been out of reach. */
  onRedial(): void {
    if (this.#isAccepted) [this.#tries, this.#isAccepted] = [0, false];
  }

  onUnreachable(now: number): void {
    this.#hasMissedAGate = true;
    this.#due = Math.min(this.#due, now + this.#rest);
  }

  /** A partner waits for a new ticket. */
  onNeeded(now: number): void {
    [this.#due, this.#tries] = [now, 0];
  }

  /** Returns whether a new ticket is worth trying. One that a cache gave back counts only once. */
  onRefused(now: number): boolean {
    [this.#isWaiting, this.#tries] = [true, 0];
    if (this.#refusedAt !== undefined) {
      this.#due = now + Math.min(LONGEST_REST_MS, Math.max(REST_MS, now - this.#refusedAt));
      return true;
    }
    [this.#due, this.#refusedAt] = [now + this.#refusals * REST_MS, now];
    return this.#refusals++ < MOST_REFUSALS;
  }

  /** A gate has taken the ticket, whether or not it had room. */
  onAccepted(): void {
    [this.#tries, this.#refusals, this.#refusedAt, this.#isAccepted] = [0, 0, undefined, true];
    this.#isWaiting = false;
  }
}
