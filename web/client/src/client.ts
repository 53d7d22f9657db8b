import { type Admission, Renewal } from "./admission.js";
import { finite, playerId, playerNumberOrId, rounded, text, whole } from "./arguments.js";
import { call, CoreObject } from "./core.js";
import type { Answer, Finding, Reason } from "./down.js";
import { CueRefused, StreamRefused, QuaysideError, type Setback } from "./errors.js";
import { gatesToDial, mayDial } from "./hosts.js";
import { intentOf, type Wish } from "./intent.js";
import { dial } from "./line/dial.js";
import type { Dial, Transport } from "./line/line.js";
import { readHash } from "./line/pins.js";
import { passedTick, Programme, UNTIL_REPLACED } from "./programme.js";
import { PUMP_EVERY_MS, startPump } from "./pump.js";
import type { Clock, Event, QueuePlace, SessionCalls } from "./session.js";
import { type Cue, type CueDraft, MAX_FRIENDS, MAX_SAMPLE_BYTES, type Person } from "./show.js";
import { type ConnectionRole, ROLES, Switchboard } from "./switchboard.js";
import { MS, TICKS_PER_SECOND } from "./units.js";
import type { Input } from "./up.js";
import { LiveView } from "./view.js";
import { crowdDelayMs, WholeCrowd } from "./whole-crowd.js";

/** A browser asks for its WebTransport session only after QUIC's own handshake. */
const PLATFORM = { handshakeTrips: 2, turnEvery: PUMP_EVERY_MS * MS, actsAhead: true };
/** After so long with no turn the program has stood still, and is given as long again to read what has waited. */
const PAUSED_AFTER_MS = 100;
/** The whole crowd is played this much faster or slower while its delay changes. */
const CROWD_SLEW = 0.1;

/** `join` gives up if the player has neither a body nor a place in the queue by then, as the Rust client does. */
const GIVE_UP_AFTER_MS = 10_000;

/** A client that meets more than so many people forgets those it met first. */
const MOST_PEOPLE = 20_000;
/** More than a gate has at once. Whoever first listens after so many is a latecomer. */
const MOST_UNTOLD_CUES = 512;

export interface Options {
  /**
   * Asks the login service for a new admission. It is called before the ticket expires, when a gate refuses it,
   * and while gates cannot be reached. Without it, set {@link Client.admission} in time.
   */
  renew?: () => Promise<Admission>;
  // Gains every body of 40,000, within about 40 cm at p99, for about 120 kbit/s and 0.5 ms a tick to decode in Node. It
  // is off because it takes all of the budget that is left, and a client that draws nothing has no use for it. Turn it
  // on to draw the far crowd. See journal/the-whole-crowd.md.
  /** Whether to be sent every body in the venue, for {@link Client.crowd}. It takes all of the budget that is left. */
  wholeCrowd?: boolean;
  /** The most to be sent in any second, from 100 to 300. A line that carries less gets less by itself. */
  budgetKbit?: number;
  // Gains a fair turn at a full venue, for next to no work at the gates. It is off because `join` may then take hours
  // to settle. Turn it on wherever a person can be shown their place. See journal/a-fair-queue.md.
  /** Whether to wait in the queue where there is no room, and not be turned away. `queued` updates tell the place. */
  queue?: boolean;
  /** What {@link Client.cuesHad} gave of this player's last client, in a page that has since been reloaded. Those cues come as `cueMoved`, and not as new. */
  cuesHad?: Uint8Array;
  /** Makes connections, in place of WebTransport with its fallback. */
  dial?: Dial;
}

export type Update =
  | Exclude<Event, { kind: "seated" | "move" | "ended" | "venueChanged" }>
  /** The client has closed by itself. It is `Unreachable` if no gate has confirmed a leave. */
  | { kind: "ended"; reason: Reason | "Unreachable"; why: string }
  | { kind: "connected"; body: number; cluster: string; resumed: boolean; gate: string; transport: Transport }
  /** The gate has stopped serving, and another is being tried. Inputs wait for it. */
  | { kind: "reconnecting" }
  | { kind: "acted"; input: Input };

export type UpdateOf<Kind extends Update["kind"]> = Extract<Update, { kind: Kind }>;

/** One player in a venue. It keeps time, repeats what is lost, and changes gate when one fails. */
export class Client {
  /** Everyone, if the options ask for that. Draw it at {@link Client.crowdTick}. */
  readonly crowd = new WholeCrowd();
  #crowdDelay: { ms: number; at: number } | undefined;
  #view: LiveView | undefined;
  /** What a view that starts late must still be told. */
  readonly #latest: { connected?: Update; acted?: Update } = {};
  #admission!: Admission;
  readonly #board: Switchboard;
  readonly #hasOwnDial: boolean;
  readonly #session: CoreObject<SessionCalls>;
  /** The last that the session was given. */
  #ticket: string;
  readonly #renew: Options["renew"];
  readonly #renewal = new Renewal();
  /** While a refused ticket waits to be replaced: the gate's words. */
  #refusal: string | undefined;
  /** Why `renew` last failed, unless it has since succeeded. */
  #renewalFailure: ErrorOptions | undefined;
  readonly #programme = new Programme();
  #passedTick = 0;
  readonly #people = new Map<number, Promise<Person | undefined>>();
  readonly #numbers = new Map<string, Promise<bigint>>();
  /** Counts the calls of `follow`, so that a slow look-up cannot undo a later one. */
  #follows = 0;
  readonly #subscribers = new Set<(update: Update) => void>();
  readonly #waiters = new Set<{ needsBody: boolean; fail(error: QuaysideError): void }>();
  readonly #stopPump: () => void;
  #lastTurn = performance.now();
  /** Until then no gate is blamed for its silence, as the program's own pause may be the reason. */
  #catchesUpUntil: number | undefined;
  /** When a player who was turned away tries again. */
  #rejoinsAt = Infinity;
  /** Cues come with the first packets, before anyone listens. These are about to be told all that matter, in order. */
  readonly #awaitCues = new Set<(update: Update) => void>();
  #hasToldCues = false;
  /** If it follows an earlier client, the updates of cues until anyone is told them. The player is no latecomer, so moments count too. */
  #untoldCues: UpdateOf<"cue" | "cueMoved">[] | undefined;
  /** The cues that an earlier client may have told, and that no subscriber must take for new. */
  readonly #oldCues = new WeakSet<Cue>();
  #followsAnother = false;
  /** The last to be told. It comes only once, unless it changes. */
  #venue: UpdateOf<"venue"> | undefined;
  /** The last that `next` has given. */
  #venueGiven: Update | undefined;
  /** The session forgets that when its ticket is refused. */
  #isLeaving = false;
  /** For a player who is leaving, and has not been found to have a body: when to stop asking. */
  #asksForBodyUntil = Infinity;
  /** Connections that have opened, less those whose gate only refused the ticket. */
  #chancesOfABody = 0;
  #hasQueued = false;
  #closedBy: ConstructorParameters<typeof QuaysideError> | undefined;

  /** Starts to connect, and keeps trying, also when it is turned away, until it is closed or ended. */
  constructor(admission: Admission, options: Options = {}) {
    [this.#hasOwnDial, this.#renew] = [options.dial !== undefined, options.renew];
    this.admission = admission;
    this.#ticket = admission.ticket;
    const id = crypto.getRandomValues(new BigUint64Array(1))[0]!;
    const [{ queue, wholeCrowd }, canRenew] = [options, options.renew !== undefined];
    const wishes = { platform: PLATFORM, venue: true, queue: !!queue, wholeCrowd: !!wholeCrowd, canRenew };
    const session = (this.#session = new CoreObject<SessionCalls>(
      call("session_new", this.#ticket, id, wishes),
    ));
    this.setBudget(options.budgetKbit ?? 300);
    const { cuesHad } = options;
    if (cuesHad !== undefined) {
      if (!ArrayBuffer.isView(cuesHad) || !session.call("session_recall_cues", cuesHad))
        throw new TypeError("`cuesHad` must be the bytes that `client.cuesHad()` gave.");
    }
    this.#board = new Switchboard(options.dial ?? dial, {
      opened: (role) => {
        this.#chancesOfABody += 1;
        this.#drive(() =>
          session.call(role === "standby" ? "session_standby_opened" : "session_opened", micros()),
        );
      },
      received: (role, packet) => this.#drive(() => this.#receive(role, packet)),
      closed: (role) => {
        if (role === "standby") (this.#board.hangUp(role), session.call("session_standby_disconnected"));
        if (role === "old") this.#board.hangUp(role);
        // One that ends before its welcome is left to its deadline, so that tries do not come in a rush.
        if (role === "present" && session.call("session_is_seated")) session.call("session_disconnected");
      },
      unreachable: () => this.#renewal.onUnreachable(performance.now()),
    });
    // Last, so that a client that could not be made leaves nothing running.
    this.#stopPump = startPump(() => this.#drive());
  }

  /** Resolves once the player has a body. Rejects with a {@link QuaysideError} if they are not let in, or not within 10 s. */
  static async join(admission: Admission, options: Options = {}): Promise<Client> {
    const client = new Client(admission, options);
    const patience = setTimeout(() => client.#giveUp(), GIVE_UP_AFTER_MS);
    const unsubscribe = client.#listen((it) => {
      if (it.kind === "turnedAway") client.#end(it.reason);
      if (it.kind === "queued") clearTimeout(patience);
    });
    await client.next("connected").finally(() => (unsubscribe(), clearTimeout(patience)));
    return client;
  }

  /** Shown at every new gate. To set what is no admission throws, and changes nothing. */
  get admission(): Admission {
    return this.#admission;
  }

  set admission(admission: Admission) {
    text("An admission's `ticket`", admission.ticket);
    if (!Array.isArray(admission.gates)) throw new TypeError("An admission's `gates` must be a list.");
    admission.gates.forEach((gate) => text("A gate", gate));
    if (gatesToDial(admission).length === 0) throw new RangeError("Name at least one gate.");
    if (!this.#hasOwnDial) admission.certificates?.forEach(readHash);
    this.#admission = admission;
  }

  get body(): number | undefined {
    return this.#session.call("session_body");
  }

  /**
   * The cluster's name, as the HTTP API gives it. Keep it with any body id that is to outlast this client: a world that
   * has been restored has another name, and may give that id to another player.
   */
  get cluster(): string | undefined {
    return this.#session.call("session_cluster");
  }

  /** Whether the ticket is a spectator's. Their `body` is 0, and they are shown what is around their camera. */
  get isSpectator(): boolean {
    return this.body === 0;
  }

  /** While the player waits in the queue. */
  get queuePlace(): QueuePlace | undefined {
    return this.#session.call("session_queue_place");
  }

  get #clock(): Clock | undefined {
    return this.#session.call("session_clock", micros());
  }

  get roundTripMs(): number | undefined {
    const clock = this.#clock;
    return clock && clock.roundTrip / MS;
  }

  /** The venue's clock, in milliseconds since 1970, at a reading of `performance.now()`. */
  venueTime(now = performance.now()): number | undefined {
    const clock = this.#clock;
    return clock && now + clock.offset / MS;
  }

  /** The tick at a reading of `performance.now()`, with the fraction of it that has passed. */
  tick(now = performance.now()): number | undefined {
    const { schedule, offset = 0 } = this.#clock ?? {};
    return schedule && schedule.tick + ((now * MS + offset - schedule.starts) * TICKS_PER_SECOND) / 1e6;
  }

  /** What `performance.now()` reads when a tick starts. */
  timeOf(tick: number): number | undefined {
    const { schedule, offset = 0 } = this.#clock ?? {};
    if (!schedule) return;
    return (schedule.starts + Math.ceil(((tick - schedule.tick) * 1e6) / TICKS_PER_SECOND) - offset) / MS;
  }

  /** The tick at which the whole crowd can be drawn: 1.6 to 2.5 s ago. It never jumps when the round trip changes. */
  crowdTick(now = performance.now()): number | undefined {
    const { roundTripMs } = this;
    if (roundTripMs === undefined) return;
    const wanted = crowdDelayMs(roundTripMs);
    const delay = (this.#crowdDelay ??= { ms: wanted, at: now });
    const most = Math.max(0, now - delay.at) * CROWD_SLEW;
    delay.ms += Math.max(-most, Math.min(most, wanted - delay.ms));
    delay.at = now;
    return this.tick(now - delay.ms);
  }

  /**
   * All that there is to draw at a reading of `performance.now()`: the player's own body first, predicted, and then everyone
   * else. Call it once for each frame. A client keeps no view until the first call, so bodies appear in the frames after that.
   * It has none once it has closed.
   */
  view(now = performance.now()): LiveView {
    if (!this.#view) {
      const view = (this.#view = new LiveView());
      for (const update of [this.#venue, this.#latest.connected, this.#latest.acted])
        if (update) view.hear(update, this.tick() ?? 0);
    }
    const tick = this.tick(finite("The time", now));
    return tick === undefined ? this.#view : this.#view.draw(tick, crowdDelayMs(this.roundTripMs!));
  }

  /** Asks to be sent at most this much in any second, from 100 to 300 kbit. While nothing is drawn, ask for 0: scenes then hold only the player's own body. */
  setBudget(kbit: number): void {
    if (!(kbit === 0 || (kbit >= 100 && kbit <= 300)))
      throw new RangeError("A budget is from 100 to 300 kbit a second, or 0.");
    this.#session.call("session_set_budget", Math.floor(kbit));
  }

  /** Has the whole crowd be finest around this place, in metres, and not around the player's body. */
  setCamera(place?: { x: number; y: number }): void {
    const steps = (metres: number) =>
      rounded("A camera's place", Math.max(0, finite("A camera's place", metres)) * 128, 32);
    this.#session.call(
      "session_set_camera",
      place ? [place.x, place.y].map((it) => steps(it) / 128) : undefined,
    );
  }

  /**
   * Returns the way to unsubscribe. Each subscriber is first told the venue, and the cues that hold or are still to
   * come, however late.
   */
  subscribe(subscriber: (update: Update) => void): () => void {
    const venue = this.#venue;
    void Promise.resolve().then(() => {
      if (venue && venue === this.#venue && this.#subscribers.has(subscriber))
        this.#publish(venue, [subscriber]);
    });
    if (!this.#subscribers.has(subscriber)) this.#tellCues(subscriber);
    return this.#listen(subscriber);
  }

  /**
   * The next update of a kind. Rejects if the client closes first. The present venue counts until it has been given once,
   * and so do the cues that hold or are still to come, until anyone has been told them.
   */
  next<Kind extends Update["kind"]>(kind: Kind, matches: (update: UpdateOf<Kind>) => boolean = () => true) {
    return this.#first([kind], matches);
  }

  #first<Kind extends Update["kind"]>(kinds: Kind[], matches: (update: UpdateOf<Kind>) => boolean) {
    const has = (kind: Update["kind"]) => kinds.includes(kind as Kind);
    return new Promise<UpdateOf<Kind>>((resolve, reject) => {
      if (this.#closedBy) throw new QuaysideError(...this.#closedBy);
      const forget = () => (unsubscribe(), this.#waiters.delete(waiter));
      const waiter = {
        needsBody: has("answer") || has("cueJudged"),
        fail: (error: Error) => (forget(), reject(error)),
      };
      const listener = (update: Update) => {
        const found = update as UpdateOf<Kind>;
        try {
          if (!has(update.kind) || !matches(found)) return;
          if (update.kind === "venue") void Promise.resolve().then(() => (this.#venueGiven = update));
          (forget(), resolve(found));
        } catch (error) {
          waiter.fail(error as Error);
        }
      };
      const unsubscribe = this.#listen(listener);
      this.#waiters.add(waiter);
      if (has("cue") && !this.#hasToldCues) this.#tellCues(listener);
      if (this.#venue && this.#venue !== this.#venueGiven) listener(this.#venue);
    });
  }

  /**
   * Sends an input for the present tick, at once. Resolves to its answer, through whichever gate. If the latest
   * input is refused, or lapses while the line is down, the client makes it again without its jump, shove or emote.
   */
  async act(wish: Wish): Promise<Answer> {
    if (this.isSpectator) throw new TypeError("A spectator has no body to act with.");
    const input = this.#session.call("session_act", micros(), intentOf(wish));
    if (!input) throw this.#cannotAct();
    const answer = this.next("answer", ({ number }) => number === input.number);
    this.#transmit();
    this.#publish({ kind: "acted", input });
    return answer;
  }

  /**
   * Says a word from 1 to 65,535 to the show's own rules, such as a vote. They hear it once if it is accepted, and
   * otherwise never. The intent that held before is made again.
   */
  async say(word: number): Promise<Answer> {
    if (this.isSpectator) throw new TypeError("A spectator has no body to speak with.");
    whole("A word", word, 16, 1);
    const [said, resumed] = this.#session.call("session_say", micros(), word);
    if (!said) throw this.#cannotAct();
    const answer = this.next("answer", ({ number }) => number === said.number);
    this.#transmit();
    for (const input of [said, resumed]) if (input) this.#publish({ kind: "acted", input });
    return answer;
  }

  #cannotAct(): QuaysideError {
    if (this.#closedBy) return new QuaysideError(...this.#closedBy);
    const isPlaying = this.#session.call("session_is_playing");
    if (this.#refusal !== undefined && !this.#isLeaving && !isPlaying) return new QuaysideError("Renewing");
    return new QuaysideError(isPlaying ? "Backlogged" : "Gone");
  }

  /** Any body's exact state in one of the last 120 final ticks. The tick's fraction is dropped. */
  async exact(tick: number, body: number): Promise<Finding> {
    [tick, body] = [rounded("A tick", tick, 53, Math.floor), whole("A body", body, 32)];
    this.#session.call("session_ask_exact", tick, body);
    return this.next("exact", (it) => it.tick === tick && it.body === body);
  }

  /** The cues that the player has had, for the options of their next client. It may be called after this one has ended. */
  cuesHad(): Uint8Array {
    return this.#session.call("session_cues_had");
  }

  /** The cue on a topic that holds in a tick from now on, if any does. */
  holding(topic: string, tick = this.tick() ?? 0): Cue | undefined {
    return this.#programme.holding(topic, tick);
  }

  /**
   * Gives a cue, as a performer: by default for two seconds from now, until the next on its topic. Resolves to its
   * number once it is in the log, or rejects with a {@link CueRefused}.
   */
  async cue(draft: Partial<CueDraft> & { topic: string }): Promise<number> {
    const { tick = 0, lasts = UNTIL_REPLACED, elapsed = 0, topic, data = "" } = draft;
    const key = this.#session.call("session_give_cue", {
      tick: rounded("A cue's tick", tick, 53, Math.ceil),
      lasts: rounded("A cue's `lasts`", lasts > UNTIL_REPLACED ? UNTIL_REPLACED : lasts, 32),
      elapsed: rounded("A cue's `elapsed`", elapsed, 32),
      topic: text("A cue's topic", topic),
      data: text("A cue's data", data),
    });
    if (typeof key === "string") throw new CueRefused(key);
    const { number, refusal } = await this.next("cueJudged", (it) => it.key === key);
    if (refusal) throw new CueRefused(refusal);
    return number;
  }

  /**
   * Sends everyone else 1 to 256 bytes, as a performer: a pose, say. They come as `sample` updates, unless they are lost or late.
   * One goes in each tick at most, and a newer takes the place of one that has yet to.
   */
  stream(data: ArrayBufferView): void {
    if (!ArrayBuffer.isView(data)) throw new TypeError("A sample must be a typed array, or a DataView.");
    if (data.byteLength < 1 || data.byteLength > MAX_SAMPLE_BYTES)
      throw new RangeError(`A sample is 1 to ${MAX_SAMPLE_BYTES} bytes, and cannot be ${data.byteLength}.`);
    const bytes = new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
    if (this.#closedBy || !this.#session.call("session_stream", micros(), bytes)) throw new StreamRefused();
    this.#transmit();
  }

  /**
   * Whose a body is, unless it has left. About 40 are looked up in a second, and the answers are kept.
   * It fails as `Unanswered` if no gate says, as for a body that has never joined.
   */
  async who(body: number): Promise<Person | undefined> {
    const known = this.#people.get(whole("A body", body, 32));
    if (known) return known;
    if (!this.#session.call("session_ask_who", body))
      throw new RangeError("256 look-ups are open. Wait for some.");
    const told = this.#first(["person", "whoUnanswered"], (it) => it.body === body);
    const person = told.then((it) => {
      if (it.kind === "person" && it.person) return it.person;
      this.#people.delete(body);
      if (it.kind === "whoUnanswered") throw new QuaysideError("Unanswered");
    });
    this.#people.set(body, person);
    if (this.#people.size > MOST_PEOPLE) this.#people.delete(this.#people.keys().next().value!);
    return person;
  }

  /**
   * The number of the player with this id, as {@link Client.who} gives it, whether or not they have ever come. Five are
   * looked up in a second, and the answers are kept.
   */
  async numberOf(id: string): Promise<bigint> {
    return this.#numberOf(playerId(id));
  }

  #numberOf(id: string): Promise<bigint> {
    const known = this.#numbers.get(id);
    if (known) return known;
    if (!this.#session.call("session_ask_number", id))
      throw new RangeError("256 look-ups are open. Wait for some.");
    const number = this.next("number", (it) => it.id === id).then(({ player }) => {
      // It was withheld, and a renewed ticket may allow it.
      if (player === 0n) this.#numbers.delete(id);
      return player;
    });
    this.#numbers.set(id, number);
    if (this.#numbers.size > MOST_PEOPLE) this.#numbers.delete(this.#numbers.keys().next().value!);
    return number;
  }

  /**
   * Has these players shown ten times a second wherever they are, in place of any before. Text is an id, and anything else a number.
   * `following` tells their numbers and bodies, in the same order.
   */
  follow(players: (bigint | number | string)[]): void {
    const friends = players.map(playerNumberOrId);
    if (friends.length > MAX_FRIENDS) throw new RangeError("Follow at most eight friends.");
    const numbers = friends.map((it) => (typeof it === "string" ? this.#numberOf(it) : Promise.resolve(it)));
    const nth = ++this.#follows;
    // A look-up fails only if the client has closed.
    Promise.all(numbers).then(
      (all) => nth === this.#follows && this.#session.call("session_follow", all),
      () => {},
    );
  }

  /** Waits for every answer, takes the body out of the venue, and closes. Fails as `Unreachable` after 90 s with no reply. */
  async leave(): Promise<void> {
    // Once a hello has left, there may be a body that the client has yet to hear of.
    const isOutside = this.#closedBy || this.#chancesOfABody === 0 || this.#rejoinsAt < Infinity;
    if (this.body === undefined && isOutside) return this.close();
    this.#isLeaving = true;
    this.#session.call("session_leave", micros());
    const left = this.#first(this.body === undefined ? ["left", "turnedAway"] : ["left"], () => true);
    if (this.body === undefined) this.#turn();
    await left.catch((error) => this.#asksForBodyUntil < Infinity || Promise.reject(error));
  }

  /** Hangs up. The body stays for 90 s, in which a ticket for the same player leads back to it. */
  close(): void {
    this.#end("Gone");
  }

  /** A hidden page's timers are slow, but its connections still open and its packets still come. So each brings a turn. */
  #drive(takeNews?: () => void): void {
    try {
      takeNews?.();
      this.#turn();
    } catch (cause) {
      // The core has panicked, and the session is lost.
      if (!(cause instanceof WebAssembly.RuntimeError)) throw cause;
      this.#endWithNews("Malformed", "the client has met a bug of its own", { cause });
    }
  }

  #turn(): void {
    if (this.#closedBy) return;
    const [now, session] = [performance.now(), this.#session];
    if (now >= this.#asksForBodyUntil || this.#renewal.isHopeless(now, this.#isLeaving))
      return this.#giveUp();
    const [expired] = session.call("session_expire", micros());
    if (expired) return this.#handle(expired);
    if (this.admission.ticket !== this.#ticket)
      session.call("session_renew_ticket", (this.#ticket = this.admission.ticket));
    if (now >= this.#rejoinsAt) (session.call("session_join", micros()), (this.#rejoinsAt = Infinity));
    if (this.#isLeaving) session.call("session_leave", micros());
    if (session.call("session_take_wish_for_new_ticket")) this.#renewal.onUnreachable(now);
    if (session.call("session_take_need_for_new_ticket")) this.#renewal.onNeeded(now);
    if (this.#renew && this.#renewal.ask(now, this.#ticket, this.venueTime(now)))
      void this.#askForAdmission();
    // One pause is excused, and not the next as well, or slow timers would excuse everything.
    if (now > this.#lastTurn + PAUSED_AFTER_MS) this.#catchesUpUntil ??= now + PAUSED_AFTER_MS;
    this.#lastTurn = now;
    if (now >= (this.#catchesUpUntil ?? now)) {
      this.#catchesUpUntil = undefined;
      this.#runConnectionActions();
    }
    // One who is leaving begins no new try to come in, which could take the body from a later session of theirs.
    if (
      this.#isLeaving &&
      this.body === undefined &&
      this.#asksForBodyUntil === Infinity &&
      !session.call("session_is_at_the_door")
    ) {
      this.#asksForBodyUntil = now + GIVE_UP_AFTER_MS;
      session.call("session_leave_queue", micros());
    }
    const input = session.call("session_act_again", micros());
    this.#transmit();
    if (input) this.#publish({ kind: "acted", input });
  }

  #runConnectionActions(): void {
    const session = this.#session;
    for (
      let connectionAction;
      !this.#closedBy && (connectionAction = session.call("session_connection_action", micros()));
    ) {
      const [wasTrying, partner] = [
        this.#board.calls.present !== undefined,
        session.call("session_partner_address"),
      ];
      if (connectionAction === "dialStandby" && partner && !mayDial(this.admission, partner)) {
        // It is as good as a partner that does not answer. It may be a new gate, which the login service knows by now.
        session.call("session_standby_disconnected");
        this.#renewal.onUnreachable(performance.now());
        continue;
      }
      const isRedial = connectionAction === "dial" || connectionAction === "switch";
      if (isRedial) this.#renewal.onRedial();
      this.#board.run(connectionAction, this.admission, partner);
      if (wasTrying && isRedial) this.#publish({ kind: "reconnecting" });
    }
  }

  /** One that fails, never replies, or gives what is no admission, is asked again. */
  async #askForAdmission(): Promise<void> {
    const { ticket } = this.admission;
    try {
      this.admission = await this.#renew!();
    } catch (cause) {
      this.#renewalFailure = { cause };
      return;
    }
    this.#renewalFailure = undefined;
    if (this.#renewal.onReply(this.admission.ticket !== ticket)) this.#rejoinsAt = 0;
  }

  #giveUp(): void {
    const why = this.#refusal;
    this.#asksForBodyUntil = Infinity;
    this.#endWithNews(why === undefined ? "Unreachable" : "BadTicket", why);
  }

  #receive(from: ConnectionRole, packet: Uint8Array): void {
    const events = this.#session.call("session_receive", micros(), ROLES.indexOf(from), packet);
    events.forEach((it) => this.#handle(it));
  }

  #handle(event: Event): void {
    if (this.#closedBy || event.kind === "move") return;
    if (event.kind === "venueChanged")
      return this.#handle({ kind: "venue", venue: { ...event.venue, terrain: this.#venue!.venue.terrain } });
    if (event.kind === "crowd") this.crowd.add(event.showing);
    if (event.kind === "venue") this.#venue = event;
    if (event.kind === "seated" || event.kind === "turnedAway" || event.kind === "queued") {
      this.#renewal.onAccepted();
      this.#refusal = undefined;
    }
    if (event.kind === "queued") this.#hasQueued = true;
    if (event.kind === "frame") this.#passedTick = passedTick(event.sections) || this.#passedTick;
    if (event.kind === "seated") {
      this.#asksForBodyUntil = Infinity;
      if (!event.resumed) this.#abandonInputs();
      if (!this.#followsAnother && this.#session.call("session_recalls_cues"))
        [this.#followsAnother, this.#untoldCues] = [true, this.#hasToldCues ? undefined : []];
      const { gate, transport } = this.#board.calls.present!;
      return this.#publish({
        ...event,
        kind: "connected",
        body: this.body!,
        cluster: this.cluster!,
        gate,
        transport: transport!,
      });
    }
    if (event.kind === "cue") this.#programme.add(event.cue, this.#passedTick);
    if (event.kind === "cueMoved") this.#programme.move(event.cue, this.#passedTick);
    if (event.kind === "cueMoved" && this.#followsAnother) this.#oldCues.add(event.cue);
    if (event.kind === "cue" || event.kind === "cueMoved") this.#keepUntold(event);
    if (event.kind === "cue" || event.kind === "cueMoved")
      return this.#publish(
        event,
        [...this.#subscribers].filter((it) => !this.#awaitCues.has(it)),
      );
    const isRefused = event.kind === "ended" && event.reason === "BadTicket";
    if (isRefused && this.#renew && this.#renewal.onRefused(performance.now())) {
      this.#refusal = event.why;
      if (this.body === undefined && !this.#hasQueued) this.#chancesOfABody -= 1;
      return this.#stepOut(Infinity);
    }
    if (event.kind === "ended" && this.#asksForBodyUntil < Infinity) return this.close();
    if (event.kind === "ended" && event.reason === "Idle") return this.#endWithNews("Unreachable", event.why);
    // First, so that a subscriber who leaves is known to be outside.
    if (event.kind === "turnedAway") this.#stepOut(performance.now() + event.retryMs);
    this.#publish(event);
    if (event.kind === "turnedAway" && this.#isLeaving) this.#end(event.reason);
    if (event.kind === "turnedAway") this.#abandonInputs();
    if (event.kind === "left") this.#end("Gone");
    if (event.kind === "ended") this.#end(event.reason, event.why);
  }

  #stepOut(until: number): void {
    this.#board.hangUp();
    this.#session.call("session_disconnected");
    this.#session.call("session_standby_disconnected");
    this.#rejoinsAt = until;
  }

  #transmit(): void {
    const now = micros();
    ROLES.forEach((role, nth) => {
      const to = this.#board.calls[role];
      for (let packet; to?.transport && (packet = this.#session.call("session_transmit", now, nth));)
        to.line.send(packet);
    });
  }

  #listen(subscriber: (update: Update) => void): () => void {
    this.#subscribers.add(subscriber);
    return () => void this.#subscribers.delete(subscriber);
  }

  /** A moment later, when the call that brought the listener has returned. */
  #tellCues(listener: (update: Update) => void): void {
    this.#awaitCues.add(listener);
    void Promise.resolve().then(() => {
      if (!this.#awaitCues.delete(listener)) return;
      this.#hasToldCues = true;
      const current = this.#programme.current(this.#passedTick);
      const updates: Update[] =
        this.#untoldCues ??
        current.map((cue) => ({ kind: this.#oldCues.has(cue) ? "cueMoved" : "cue", cue }));
      this.#untoldCues = undefined;
      for (const update of updates)
        if (this.#subscribers.has(listener) && !this.#closedBy) this.#publish(update, [listener]);
    });
  }

  #keepUntold(update: UpdateOf<"cue" | "cueMoved">): void {
    if (this.#untoldCues && this.#untoldCues.push(update) > MOST_UNTOLD_CUES) this.#untoldCues = undefined;
  }

  /** A subscriber that throws is reported, and costs the others nothing. */
  #publish(update: Update, only?: ((update: Update) => void)[]): void {
    if (update.kind === "connected" || update.kind === "acted") this.#latest[update.kind] = update;
    if (!only) this.#view?.hear(update, this.tick() ?? 0);
    for (const subscriber of only ?? [...this.#subscribers]) {
      try {
        subscriber(update);
      } catch (error) {
        (globalThis.reportError ?? console.error)(error);
      }
    }
  }

  #abandonInputs(): void {
    this.#waiters.forEach((waiter) => waiter.needsBody && waiter.fail(new QuaysideError("Gone")));
  }

  #endWithNews(reason: UpdateOf<"ended">["reason"], why = "", options?: ErrorOptions): void {
    if (this.#closedBy) return;
    this.#publish({ kind: "ended", reason, why });
    this.#end(reason, why, options);
  }

  #end(reason: Setback, why = "", options?: ErrorOptions): void {
    const needsRenewal = reason === "BadTicket" || reason === "Unreachable";
    const ending = (this.#closedBy ??= [reason, why, needsRenewal ? this.#renewalFailure : options]);
    this.#stopPump();
    this.#board.hangUp();
    this.#view?.forget();
    this.crowd.forget();
    this.#waiters.forEach((waiter) => waiter.fail(new QuaysideError(...ending)));
  }
}

/** The session's clock. */
function micros(): number {
  return Math.round(performance.now() * MS);
}
