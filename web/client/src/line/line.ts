export type Transport = "WebTransport" | "WebSocket";

/** How to reach one gate, and what to trust there. */
export interface Route {
  /** `host:port`. */
  gate: string;
  /** SHA-256 hashes in hex, of which a self-signed certificate must have one. Empty for a real one. */
  certificates: string[];
  plainWebSocket: boolean;
  /** The login service has not listed this host, so nothing but one of `certificates` shows that it is a gate. */
  mustPin?: boolean;
  /** The network seems to cut UDP flows soon after their handshake. */
  prefersWebSocket?: boolean;
}

/** What a connection reports. None of these is called before the dial has returned, or after `close`. */
export interface Listener {
  opened(transport: Transport): void;
  received(packet: Uint8Array): void;
  closed(): void;
}

/** A connection. What it cannot send at once it drops, as the protocol repeats whatever matters. */
export interface Line {
  send(packet: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export type Dial = (route: Route, listener: Listener) => Line;

/** An address may come from a gate, and be none. Such a connection ends like any other that cannot be made. */
export function failingQuietly(dial: Dial): Dial {
  return (route, listener) => {
    try {
      return dial(route, listener);
    } catch {
      return refused(listener);
    }
  };
}

export function refused(listener: Listener): Line {
  const refusal = setTimeout(() => listener.closed());
  return { send() {}, close: () => clearTimeout(refusal) };
}

/** Beyond this much that is waiting to leave, a packet would only be late. */
const MOST_BUFFERED_BYTES = 16 << 10;

/** What a browser's WebSocket and Node's have in common. */
interface Socket extends Pick<Line, "send"> {
  readonly OPEN: number;
  readonly readyState: number;
  readonly bufferedAmount: number;
}

export function sendOrDrop(socket: Socket, packet: Uint8Array<ArrayBuffer>): void {
  if (socket.readyState === socket.OPEN && socket.bufferedAmount < MOST_BUFFERED_BYTES) socket.send(packet);
}

export function webSocketUrl({ gate, plainWebSocket }: Route): string {
  return `${plainWebSocket ? "ws" : "wss"}://${gate}/play`;
}
