import { vi } from "vitest";
import { type Admission, Client, type Dial } from "../src/index.js";
import { message, Reader, step, unsigned, venueTag } from "./bytes.js";

export { message };

export const ADMISSION: Admission = { ticket: "t", gates: ["a:1", "b:1"] };
/** The venue's clock is this far ahead of the player's, and tick 0 starts when it reads 0. */
export const AHEAD_MS = 5_000_000;
export const [CLOSE, BAD_TICKET, REPLACED, SHOWN_OUT, DISPLACED] = [128, 3, 5, 9, 10];
const [QUEUE, QUEUED, PROMOTE, RENEW] = [3, 170, 5, 143];
const BODY = unsigned(4, 7);
/** No size, no blocks, no zones, and a terrain of two bytes that has no slabs. */
const VENUE = new Uint8Array(26).with(4, 2);
const TAG = unsigned(4, venueTag(VENUE));
const TERMS = [...unsigned(8, 1), ...unsigned(8, 0), ...unsigned(8, 0), ...TAG];

export const pass = (ms: number) => vi.advanceTimersByTimeAsync(ms);

/** Gates that keep the protocol's window, behind a link with delay and loss, in simulated time. */
export class Gates {
  readonly dead = new Set<string>();
  readonly dialled: string[] = [];
  readonly draining = new Set<string>();
  /** Those that a player has asked for no more frames. */
  readonly hushed = new Set<string>();
  /** By which each became the player's own gate. */
  readonly #attempts = new Map<string, number>();
  isFull = false;
  /** The first tick of the body. */
  since = 0;
  /** Whoever is willing to wait is called to the door, and not let in. One who resumes is let in if they have a body. */
  waiter: { hasBody: boolean } | undefined;
  cluster = 0xc1;
  /** The address that each gate names as a partner, with its welcome. */
  partner: string | undefined;
  refusesTicket = (_ticket: string, _asPartner: boolean) => false;
  /** A queue on the way down only, as when somebody in the house is downloading. */
  downQueueMs = 0;
  /** Longer packets to a gate are dropped without a word. */
  mostBytesUp = Infinity;
  handshakeTrips = 1;
  /** A reply leaves this long after it was written, and what it replies to lay unread for as long. */
  turnMs = 0;
  /** What shares a packet with a reply of some kind. */
  after = (_kind: number): number[] => [];
  readonly heard = { packets: 0, inputs: 0 };
  readonly #verdicts = new Map<number, number[]>();
  #packets = 0;
  /** The gate that was last said hello to reads another hello with that ticket. */
  close = (_reason: number) => {};
  /** Of every hello: its session, and 0 to join or 1 to resume. */
  readonly hellos = new Set<string>();

  constructor(
    public delayMs: number,
    readonly losesEvery = Infinity,
  ) {}

  readonly dial: Dial = ({ gate }, listener) => {
    let isOpen = true;
    /** As a real gate, it sends no frames to one who only stands by, or whose partner it is. */
    let isServing = false;
    const carry = (arrive: () => void, afterMs = 0) => {
      const isLost = ++this.#packets % this.losesEvery === 0 || this.dead.has(gate);
      if (!isLost) setTimeout(() => isOpen && arrive(), afterMs + this.delayMs + ((this.#packets * 7) % 15));
    };
    const reply = (kind: number, contents: number[]) =>
      carry(
        () => listener.received(Uint8Array.of(...message(kind, contents), ...this.after(kind))),
        2 * this.turnMs + this.downQueueMs,
      );
    const frames = setInterval(() => {
      if (isServing) reply(134, [0]);
      if (this.draining.has(gate)) reply(138, []);
    }, 33);
    this.dialled.push(gate);
    setTimeout(() => isOpen && listener.opened("WebSocket"), 2 * this.delayMs * this.handshakeTrips);
    return {
      send: (packet) =>
        packet.length <= this.mostBytesUp &&
        carry(() => this.#hear(gate, new Reader(packet), reply, () => (isServing = true))),
      close: () => ((isOpen = false), clearInterval(frames)),
    };
  };

  #hear(
    gate: string,
    packet: Reader,
    reply: (kind: number, contents: number[]) => void,
    serve: () => void,
  ): void {
    const now = performance.now() + AHEAD_MS;
    this.heard.packets += 1;
    while (packet.left > 0) {
      const kind = packet.take(3)[0];
      const contents = packet.take(packet.unsigned(2));
      const [attempt, micros] = [contents.subarray(2, 6), unsigned(8, now * 1000)];
      const ticket = () =>
        new TextDecoder().decode(contents.subarray([15, 19, 17, 15, 31, 19][contents[14]!]));
      if (kind === 1 && contents[14] === PROMOTE && this.refusesTicket(ticket(), false)) {
        reply(RENEW, [...attempt]);
        continue;
      }
      if (kind === 1 && this.refusesTicket(ticket(), contents[14] === 2))
        reply(CLOSE, [...attempt, BAD_TICKET]);
      else if (kind === 1 && this.waiter && contents[14] === QUEUE)
        reply(QUEUED, [...attempt, ...unsigned(4, 1), ...unsigned(8, 0)]);
      else if (kind === 1 && this.waiter?.hasBody === false) reply(CLOSE, [...attempt, SHOWN_OUT]);
      else if (kind === 1 && this.isFull) reply(130, [...attempt, 1, ...unsigned(4, 5000)]);
      else if (kind === 1)
        reply(129, [
          ...attempt,
          ...unsigned(8, 1),
          ...BODY,
          ...unsigned(12, this.since),
          ...TERMS,
          ...unsigned(8, this.cluster),
          ...unsigned(8, 0xc1),
        ]);
      const isOwnGate = kind === 1 && contents[14] !== 2;
      if (isOwnGate) serve();
      if (isOwnGate && this.partner)
        reply(140, [...attempt, ...unsigned(4, 1), 0, 0, ...new TextEncoder().encode(this.partner)]);
      if (kind === 1) this.close = (reason) => reply(CLOSE, [...attempt, reason]);
      if (kind === 1) this.hellos.add(`${contents.subarray(6, 14)} ${contents[14]}`);
      if (kind === 2)
        reply(131, [...contents, ...micros, ...unsigned(8, (now + this.turnMs) * 1000), ...TERMS]);
      if (kind === 4 && contents.some(Boolean)) reply(135, BODY);
      if (kind === 6) reply(142, [...unsigned(8, 1), ...TAG, 0, ...VENUE]);
      if (kind === 8) reply(139, []);
      if (isOwnGate) this.#attempts.set(gate, new Reader(attempt).unsigned(4));
      if (kind === 9 && new Reader(contents).unsigned(4) > (this.#attempts.get(gate) ?? Infinity))
        this.hushed.add(gate);
      const inputs = new Reader(kind === 3 ? contents.subarray(4) : new Uint8Array());
      while (inputs.left > 0) {
        const [number, tick] = [inputs.unsigned(4), inputs.unsigned(8), inputs.take(4)];
        this.heard.inputs += 1;
        const verdict = this.#verdicts.get(number) ?? (now <= tick / 0.03 + 300 ? [0, ...step(tick)] : [1]);
        this.#verdicts.set(number, verdict);
        reply(132, [...BODY, ...step(number), ...verdict]);
      }
    }
  }
}

export async function joined(gates: Gates): Promise<Client> {
  const client = Client.join(ADMISSION, gates);
  await pass(4_000);
  return client;
}

/** Gives each input's answer, and by how many ticks it was stamped ahead. */
export async function play(client: Client, inputs: number) {
  const outcomes = [];
  while (outcomes.length < inputs) {
    const present = Math.floor(client.tick()!);
    outcomes.push(client.act({}).then((it) => ({ ...it, lead: "tick" in it ? it.tick - present : 0 })));
    await pass(107);
  }
  await pass(5_000);
  return Promise.all(outcomes);
}
