import type { Dial } from "./line.js";
import { readHash } from "./pins.js";

/** Some browsers have only the newer of these two. */
type Datagrams = { writable?: WritableStream; createWritable?(): WritableStream };

export const dialWebTransport: Dial = ({ gate, certificates }, listener) => {
  let transport: WebTransport | undefined;
  let writer: WritableStreamDefaultWriter | undefined;
  let isWanted = true;

  async function carry() {
    const pins = certificates.map((hash) => ({ algorithm: "sha-256", value: fromHex(readHash(hash)) }));
    transport = new WebTransport(
      `https://${gate}/play`,
      pins.length ? { serverCertificateHashes: pins } : {},
    );
    transport.closed.catch(() => {});
    await transport.ready;
    const outgoing: Datagrams = transport.datagrams;
    writer = (outgoing.createWritable?.() ?? outgoing.writable!).getWriter();
    // By default only one datagram may wait to be read, and a frame comes close behind its answers.
    Object.assign(transport.datagrams, { incomingHighWaterMark: 64, outgoingMaxAge: 300 });
    const reader = transport.datagrams.readable.getReader();
    if (isWanted) listener.opened("WebTransport");
    for (let next = await reader.read(); isWanted && !next.done; next = await reader.read()) {
      listener.received(next.value);
    }
  }

  const end = () => isWanted && listener.closed();
  carry().then(end, end);
  return {
    send: (packet) => void writer?.write(packet).catch(() => {}),
    close() {
      isWanted = false;
      transport?.close();
    },
  };
};

function fromHex(hex: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}
