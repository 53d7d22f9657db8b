import { QuaysideError, type Setback } from "./errors.js";
import { dial } from "./line/dial.js";
import type { Dial, Transport } from "./line/line.js";
import { type Event, PUMP_EVERY_MS, Session } from "./session/session.js";
import { type Role, Switchboard } from "./switchboard.js";
import { Malformed } from "./wire/bytes.js";
import { type Answer, decode, type Finding } from "./wire/down.js";
import { intentOf, type Wish } from "./wire/intent.js";
import { startOf } from "./wire/time.js";
import { encode, type Input, type Up } from "./wire/up.js";

/** Timers that come this late mean that the program stood still, with packets waiting to be read. */
const PAUSED_AFTER_MS = 100;

/** What an operator's login service gives a player. */
export interface Admission {
  ticket: string;
  /** Each as `host:port`. They are tried in turn, from any one. */
  gates: string[];
  /** For gates with a self-signed certificate: its SHA-256, in hex. */
  certificates?: string[];
  /** Use `ws://`, which a gate takes only from its own computer. */
  plainWebSocket?: boolean;
}

export interface Options {
  /** Makes connections, in place of WebTransport with its fallback. */
  dial?: Dial;
}

export type Update =
  | Exclude<Event, { kind: "seated" | "move" }>
  | { kind: "connected"; body: number; resumed: boolean; gate: string; transport: Transport }
  /** The gate has stopped serving, and another is being tried. Inputs wait for it. */
  | { kind: "reconnecting" }
  | { kind: "acted"; input: Input };

export type UpdateOf<Kind extends Update["kind"]> = Extract<Update, { kind: Kind }>;

/** One player in a venue. It keeps time, repeats what is lost, and changes gate when one fails. */
export class Client {
  /** Shown at every new gate. Replace it before its ticket expires. */
  admission: Admission;
  readonly #board: Switchboard;
  readonly #session = new Session();
  readonly #subscribers = new Set<(update: Update) => void>();
  readonly #waiters = new Set<{ needsBody: boolean; fail(error: QuaysideError): void }>();
  readonly #timer = setInterval(() => this.#onTimer(), PUMP_EVERY_MS);
  #lastTimer = performance.now();
  #closedBy: Setback | undefined;

  /** Starts to connect, and keeps trying, also when it is turned away, until it is closed or ended. */
  constructor(admission: Admission, options: Options = {}) {
    if (admission.gates.length === 0) throw new RangeError("Name at least one gate.");
    this.admission = admission;
    this.#board = new Switchboard(options.dial ?? dial, {
      opened: (role) =>
        role === "standby" ? this.#session.standby.onOpen() : this.#session.connected(performance.now()),
      received: (role, packet) => this.#receive(role, packet),
      closed: (role) =>
        role === "standby" ? this.#dropStandby() : role === "present" && this.#session.disconnected(),
    });
  }

  /** Resolves once the player has a body. Rejects with a {@link QuaysideError} if they are not let in. */
  static async join(admission: Admission, options: Options = {}): Promise<Client> {
    const client = new Client(admission, options);
    const unsubscribe = client.subscribe((it) => it.kind === "turnedAway" && client.#end(it.reason));
    await client.next("connected").finally(unsubscribe);
    return client;
  }

  get body(): number | undefined {
    return this.#session.body;
  }

  get roundTripMs(): number | undefined {
    return this.#session.path?.roundTrip;
  }

  /** The venue's clock, in milliseconds since 1970, at a reading of `performance.now()`. */
  venueTime(now = performance.now()): number | undefined {
    return this.#session.path && now + this.#session.path.offset;
  }

  /** The tick at a reading of `performance.now()`, with the fraction of it that has passed. */
  tick(now = performance.now()): number | undefined {
    return this.#session.tickAt(now);
  }

  /** What `performance.now()` reads when a tick starts. */
  timeOf(tick: number): number | undefined {
    const { terms, path } = this.#session;
    return terms && path && startOf(terms, tick) - path.offset;
  }

  /** Returns the way to unsubscribe. */
  subscribe(subscriber: (update: Update) => void): () => void {
    this.#subscribers.add(subscriber);
    return () => void this.#subscribers.delete(subscriber);
  }

  /** The next update of a kind. Rejects if the client closes first. */
  next<Kind extends Update["kind"]>(kind: Kind, matches: (update: UpdateOf<Kind>) => boolean = () => true) {
    return new Promise<UpdateOf<Kind>>((resolve, reject) => {
      if (this.#closedBy) throw new QuaysideError(this.#closedBy);
      const forget = () => (unsubscribe(), this.#waiters.delete(waiter));
      const waiter = { needsBody: kind === "answer", fail: (error: Error) => (forget(), reject(error)) };
      const unsubscribe = this.subscribe((update) => {
        const found = update as UpdateOf<Kind>;
        if (update.kind === kind && matches(found)) (forget(), resolve(found));
      });
      this.#waiters.add(waiter);
    });
  }

  /** Sends an input for the present tick, at once. Resolves to its answer, through whichever gate. */
  async act(wish: Wish): Promise<Answer> {
    const input = this.#session.act(performance.now(), intentOf(wish));
    if (!input) throw new QuaysideError(this.body === undefined ? "Gone" : "Backlogged");
    const answer = this.next("answer", ({ number }) => number === input.number);
    this.#pump();
    this.#publish({ kind: "acted", input });
    return answer;
  }

  /** Any body's exact state in one of the last 120 final ticks. */
  exact(tick: number, body: number): Promise<Finding> {
    this.#session.questions.askExact(tick, body);
    return this.next("exact", (it) => it.tick === tick && it.body === body);
  }

  /** Waits for every answer, takes the body out of the venue, and closes. */
  async leave(): Promise<void> {
    if (this.body === undefined) return this.close();
    this.#session.leave(performance.now());
    await this.next("left");
  }

  /** Hangs up. The body stays for 90 s, in which a ticket for the same player leads back to it. */
  close(): void {
    this.#end("Gone");
  }

  #onTimer(): void {
    const now = performance.now();
    const pause = now - this.#lastTimer;
    if (pause > PAUSED_AFTER_MS)
      [this.#session.watch, this.#session.standby].forEach((it) => it.excuse(pause));
    this.#lastTimer = now;
    const { ticket, gates, certificates = [], plainWebSocket = false } = this.admission;
    const errand = this.#session.errand(now, ticket);
    const wasTrying = this.#board.calls.present !== undefined;
    if (errand) this.#board.run(errand, gates, { certificates, plainWebSocket });
    if (wasTrying && (errand === "dial" || errand === "switch")) this.#publish({ kind: "reconnecting" });
    this.#pump();
  }

  #dropStandby(): void {
    this.#board.hangUp("standby");
    this.#session.standby.drop();
  }

  #receive(from: Role, packet: Uint8Array): void {
    const now = performance.now();
    for (const message of attempt(() => decode(packet)) ?? []) {
      if (from === "standby") {
        if (message.kind === "Ready") this.#session.standby.onReady(now);
        if (message.kind === "Close") this.#dropStandby();
        // The gate that is being left has no say in the new seat.
      } else if (from === "present" || message.kind !== "Close") {
        this.#session.receive(now, message).forEach((it) => this.#handle(it));
      }
    }
    // A hidden page's timers are slowed to one a second or less, but its packets still come.
    this.#pump();
  }

  #handle(event: Event): void {
    if (this.#closedBy) return;
    if (event.kind === "move") {
      if (!event.address || event.address === this.#board.calls.standby?.gate) return;
      this.#board.named = event.address;
      return this.#dropStandby();
    }
    if (event.kind === "seated") {
      this.#board.hangUp("old");
      if (!event.resumed) this.#abandonInputs();
      const { gate, transport } = this.#board.calls.present!;
      return this.#publish({ ...event, kind: "connected", gate, transport: transport! });
    }
    this.#publish(event);
    if (event.kind === "turnedAway") (this.#board.hangUp(), this.#abandonInputs());
    if (event.kind === "left") this.#end("Gone");
    if (event.kind === "ended") this.#end(event.reason);
  }

  #pump(): void {
    const [now, session] = [performance.now(), this.#session];
    const send = (role: Role, due: () => Up[]) => {
      const to = this.#board.calls[role];
      const messages = to?.transport ? due() : [];
      if (messages.length > 0) to!.line.send(encode(messages));
    };
    send("present", () => session.transmit(now));
    send("standby", () => session.transmitToStandby(now, this.admission.ticket));
    send("old", () => session.transmitToOldGate(now));
  }

  #publish(update: Update): void {
    [...this.#subscribers].forEach((subscriber) => subscriber(update));
  }

  #abandonInputs(): void {
    this.#waiters.forEach((waiter) => waiter.needsBody && waiter.fail(new QuaysideError("Gone")));
  }

  #end(reason: Setback): void {
    this.#closedBy ??= reason;
    clearInterval(this.#timer);
    this.#board.hangUp();
    this.#waiters.forEach((waiter) => waiter.fail(new QuaysideError(reason)));
  }
}

/** A packet that cannot be read counts as lost. A gate that sends only such is left for being silent. */
function attempt<Value>(read: () => Value): Value | undefined {
  try {
    return read();
  } catch (error) {
    if (!(error instanceof Malformed)) throw error;
  }
}
