import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server } from "node:net";
import { Worker } from "node:worker_threads";
import { onTestFinished } from "vitest";

type Way = "up" | "down";

/** A player's line: a relay in front of every gate, for UDP and for TCP. */
export class HomeLine {
  delayMs = { up: 10, down: 10 };
  /** `nth` counts the datagrams of one flow, both ways. */
  dropsDatagram = (_bytes: number, _nth: number) => false;
  /** For each gate, the address to dial in its place. */
  readonly fronts = new Map<string, string>();
  #isDown = false;
  readonly #listeners = new Map<number, Server>();
  readonly #closers: (() => void)[] = [];
  readonly #flows = new Map<string, { out: Socket; count: number }>();
  readonly #queues: Record<Way, { at: number; deliver(): void }[]> = { up: [], down: [] };

  static async before(gates: string[]): Promise<HomeLine> {
    const line = new HomeLine();
    for (const gate of gates) line.fronts.set(gate, await line.#front(Number(gate.split(":")[1])));
    const timer = setInterval(() => line.#release(), 1);
    onTestFinished(() => (clearInterval(timer), line.#closers.forEach((close) => close())));
    return line;
  }

  /** Makes Chromium reach every gate through it, also a partner whose address a gate has named. */
  get chromiumRules(): string {
    return `--host-resolver-rules=${[...this.fronts].map(([gate, front]) => `MAP ${gate} ${front}`).join()}`;
  }

  /** Nothing passes, and nothing says so. An open TCP connection's bytes wait, and a new one's SYN is dropped. */
  async goDown(during: () => Promise<unknown>): Promise<void> {
    this.#isDown = true;
    const plugs = await Promise.all([...this.#listeners].map(([port, tcp]) => (tcp.close(), plug(port))));
    await during();
    await Promise.all(plugs.map((unplug) => unplug()));
    await Promise.all(
      [...this.#listeners].map(([port, tcp]) => once(tcp.listen(port, "127.0.0.1"), "listening")),
    );
    this.#isDown = false;
  }

  #carry(way: Way, deliver: () => void): void {
    this.#queues[way].push({ at: performance.now() + this.delayMs[way], deliver });
  }

  #release(): void {
    for (const queue of this.#isDown ? [] : Object.values(this.#queues))
      while (queue[0] && queue[0].at <= performance.now()) queue.shift()!.deliver();
  }

  async #front(port: number): Promise<string> {
    const tcp = createServer({ noDelay: true }, (player) => {
      const gate = connect({ port, host: "127.0.0.1", noDelay: true });
      for (const [from, to, way] of [
        [player, gate, "up"],
        [gate, player, "down"],
      ] as const) {
        from.on("data", (bytes) => this.#carry(way, () => to.write(bytes)));
        from.on("close", () => this.#carry(way, () => to.destroy())).on("error", () => {});
        this.#closers.push(() => from.destroy());
      }
    });
    const udp = await listenOnBoth(tcp);
    const front = udp.address().port;
    this.#listeners.set(front, tcp);
    const pass = (flow: { count: number }, way: Way, bytes: Buffer, send: () => void) =>
      this.#isDown || this.dropsDatagram(bytes.length, ++flow.count) || this.#carry(way, send);
    udp.on("message", (bytes, from) => {
      const key = `${front} ${from.port}`;
      const flow = this.#flows.get(key) ?? { out: createSocket("udp4"), count: 0 };
      if (!this.#flows.has(key)) {
        this.#flows.set(key, flow);
        this.#closers.push(() => flow.out.close());
        flow.out.on("message", (reply) => pass(flow, "down", reply, () => udp.send(reply, from.port)));
      }
      pass(flow, "up", bytes, () => flow.out.send(bytes, port));
    });
    this.#closers.push(() => (tcp.close(), udp.close()));
    return `127.0.0.1:${front}`;
  }
}

/** Gives the UDP socket at the server's port. A port that is free for TCP may be taken for UDP. */
async function listenOnBoth(tcp: Server): Promise<Socket> {
  for (;;) {
    await once(tcp.listen(0, "127.0.0.1"), "listening");
    const udp = createSocket("udp4");
    try {
      await once(udp.bind((tcp.address() as AddressInfo).port, "127.0.0.1"), "listening");
      return udp;
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EADDRINUSE") throw error;
      udp.close();
      await once(tcp.close(), "close");
    }
  }
}

const NEVER_ACCEPTS = `
  const { parentPort, workerData } = require("node:worker_threads");
  require("node:net").createServer().listen(workerData, "127.0.0.1", 1, () => {
    parentPort.postMessage("listening");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  });`;

/** Makes the kernel drop every SYN to a port, by filling the queue of a listener there. Gives the way to undo it. */
async function plug(port: number): Promise<() => Promise<unknown>> {
  const listener = new Worker(NEVER_ACCEPTS, { eval: true, workerData: port });
  await once(listener, "message");
  const fillers = [1, 2, 3].map(() => connect(port, "127.0.0.1").on("error", () => {}));
  return () => (fillers.forEach((it) => it.destroy()), listener.terminate());
}
