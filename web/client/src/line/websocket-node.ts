import type { TLSSocket } from "node:tls";
import WebSocket from "ws";
import { type Dial, failingQuietly, sendOrDrop, webSocketUrl } from "./line.js";
import { protocolsAskingFor, readHash } from "./pins.js";

/** Far more than a gate sends in one. */
const MOST_MESSAGE_BYTES = 1 << 20;

/** Node's. A pinned certificate is checked before the socket opens, and so before a ticket is shown. */
export const dialWebSocket: Dial = failingQuietly((route, listener) => {
  const pins = route.certificates.map(readHash);
  const isPinned = pins.length > 0 && !route.plainWebSocket;
  const tls = { ALPNProtocols: ["http/1.1", ...protocolsAskingFor(pins)] };
  const socket = new WebSocket(webSocketUrl(route), {
    ...tls,
    rejectUnauthorized: !isPinned,
    perMessageDeflate: false,
    maxPayload: MOST_MESSAGE_BYTES,
  });
  socket.on("upgrade", (response) => {
    if (isPinned && !pins.includes(hashAt(response.socket as TLSSocket))) socket.terminate();
  });
  socket.onopen = () => listener.opened("WebSocket");
  socket.onmessage = ({ data }) => listener.received(data as Buffer);
  socket.onclose = () => listener.closed();
  // A close follows every error.
  socket.onerror = () => {};
  return {
    send: (packet) => sendOrDrop(socket, packet),
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.terminate();
    },
  };
});

function hashAt(socket: TLSSocket): string {
  return socket.getPeerCertificate().fingerprint256.replaceAll(":", "").toLowerCase();
}
