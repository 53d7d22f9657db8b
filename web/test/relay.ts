import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { onTestFinished } from "vitest";

/** What a relay does to packets, each way. */
export interface Trouble {
  /** The share that is lost. */
  loss?: number;
  /** How long the path is, if not 20 ms. */
  oneWayMs?: number;
  /** Each is delayed by up to this much more, so that they pass each other. */
  jitterMs?: number;
  /** The rest waits in a queue without end. */
  kbitPerS?: number;
  /** Each comes twice, after a damaged copy and a cut one. */
  junk?: boolean;
}

/** A bad path for one player's UDP, on this computer. */
export class Relay {
  trouble: Trouble = {};
  /** How many packets it has lost on purpose, and the longest that one has queued. */
  lost = 0;
  longestQueueMs = 0;
  /** How many the player has sent. */
  fromPlayer = 0;
  #playersPort = 0;
  #outer: Socket | undefined;
  readonly #inner = createSocket("udp4");
  readonly #freeAt = { up: 0, down: 0 };

  static async before(gatesPort: number): Promise<Relay> {
    const relay = new Relay();
    await once(relay.#inner.bind(0, "127.0.0.1"), "listening");
    await relay.moveTo("127.0.0.1");
    relay.#inner.on("message", (packet, from) => {
      relay.#playersPort = from.port;
      relay.fromPlayer++;
      relay.#carry("up", packet, (copy) => relay.#outer!.send(copy, gatesPort, "127.0.0.1"));
    });
    onTestFinished(() => {
      relay.#inner.close();
      relay.#outer!.close();
      relay.#outer = undefined;
    });
    return relay;
  }

  get port(): number {
    return this.#inner.address().port;
  }

  /** The gate now sees the player at a new port of this loopback address, and the old one is dead. */
  async moveTo(address: string): Promise<void> {
    const outer = createSocket("udp4");
    await once(outer.bind(0, address), "listening");
    outer.on("message", (packet) =>
      this.#carry("down", packet, (copy) => this.#inner.send(copy, this.#playersPort, "127.0.0.1")),
    );
    this.#outer?.close();
    this.#outer = outer;
  }

  #carry(way: "up" | "down", packet: Uint8Array, send: (copy: Uint8Array) => void): void {
    const { loss = 0, oneWayMs = 20, jitterMs = 0, kbitPerS = Infinity, junk = false } = this.trouble;
    if (Math.random() < loss) return void this.lost++;
    const now = performance.now();
    this.#freeAt[way] = Math.max(this.#freeAt[way], now) + (8 * packet.length) / kbitPerS;
    const queueMs = this.#freeAt[way] - now;
    this.longestQueueMs = Math.max(this.longestQueueMs, queueMs);
    const at = 1 + Math.floor(Math.random() * (packet.length - 1));
    const damaged = () => packet.map((byte, nth) => (nth === at ? byte ^ 4 : byte));
    const copies = junk ? [damaged(), packet.subarray(0, at), packet, packet] : [packet];
    setTimeout(() => this.#outer && copies.forEach(send), queueMs + oneWayMs + Math.random() * jitterMs);
  }
}
