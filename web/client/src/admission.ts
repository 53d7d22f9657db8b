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
/** Between two askings, doubled each time until the player is playing. Up to as much again is added by chance. */
const REST_MS = 1_000;
const LONGEST_REST_MS = 16_000;
/** A venue that refuses this many new tickets in a row will not take the next. */
const MOST_REFUSALS = 3;

/**
 * When to ask the login service again: before the ticket expires, when it is refused, and when a gate cannot be
 * reached, since addresses or certificates may have changed. Times are readings of `performance.now()`.
 */
export class Renewal {
  #due = Infinity;
  #tries = 0;
  #refusals = 0;
  #isRefused = false;
  /** The ticket whose expiry has been planned for, and when it is to be renewed. */
  #planned = { ticket: "", due: Infinity };

  get #rest(): number {
    return Math.min(LONGEST_REST_MS, REST_MS * 2 ** this.#tries) * (1 + Math.random());
  }

  /** Whether it is time to ask, which is then taken to be done. It stays due until there is a reply. */
  ask(now: number, ticket: string, venueMs: number | undefined): boolean {
    if (venueMs !== undefined && ticket !== this.#planned.ticket) {
      const left = expiryOf(ticket) - venueMs;
      const ahead = (Math.min(RENEW_AHEAD_MS, left / 2) * (1 + Math.random())) / 2;
      this.#planned = { ticket, due: now + Math.max(REST_MS, left - ahead) };
    }
    if (now < Math.min(this.#due, this.#planned.due)) return false;
    if (now >= this.#planned.due) this.#planned.due = Infinity;
    this.#due = now + this.#rest;
    this.#tries += 1;
    return true;
  }

  /** Returns whether the player was waiting for it to join again. */
  onReply(): boolean {
    const wasRefused = this.#isRefused;
    [this.#due, this.#isRefused] = [Infinity, false];
    return wasRefused;
  }

  onUnreachable(now: number): void {
    this.#due = Math.min(this.#due, now + this.#rest);
  }

  /** Returns whether a new ticket is worth trying. */
  onRefused(now: number): boolean {
    [this.#due, this.#tries, this.#isRefused] = [now + this.#refusals * REST_MS, 0, true];
    return this.#refusals++ < MOST_REFUSALS;
  }

  /** A gate has taken the ticket, whether or not it had room. */
  onAccepted(): void {
    [this.#tries, this.#refusals] = [0, 0];
  }
}

/** In milliseconds since 1970, or never if the ticket cannot be read. */
function expiryOf(ticket: string): number {
  try {
    const claims = JSON.parse(atob(ticket.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/")));
    return claims.exp * 1000 || Infinity;
  } catch {
    return Infinity;
  }
}
