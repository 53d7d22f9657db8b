import { dialWebSocket } from "#websocket";
import { knock, knockingFirst } from "./knock.js";
import type { Dial, Line } from "./line.js";
import { dialWebTransport } from "./webtransport.js";

/** A network that drops UDP does not say so, so the fallback cannot wait for the first choice to fail. */
const HEAD_START_MS = 300;
/** Enough for a WebSocket to win from any distance, though its handshake is the longer. */
const LONG_HEAD_START_MS = 2_000;

/** Tries `first`, and also `second` once that has failed or had its head start. The first to open is kept.
 * In a hidden page there is no head start. */
export function either(first: Dial, second: Dial, headStartMs = HEAD_START_MS): Dial {
  return (route, listener) => {
    const waiting = [first, second];
    const racing = new Set<Line>();
    const headStart = setTimeout(startNext, headStartMs);

    function startNext() {
      const line: Line | undefined = waiting.shift()?.(route, {
        opened(transport) {
          closeAllBut(line);
          listener.opened(transport);
        },
        received: (packet) => listener.received(packet),
        closed() {
          racing.delete(line!);
          startNext();
          if (racing.size === 0) listener.closed();
        },
      });
      if (line) racing.add(line);
    }

    function closeAllBut(kept?: Line) {
      clearTimeout(headStart);
      waiting.length = 0;
      racing.forEach((line) => line !== kept && racing.delete(line) && line.close());
    }

    startNext();
    // Its timer would end the head start only after the session had given the try up.
    if (globalThis.document?.hidden) startNext();
    return { send: (packet) => racing.forEach((line) => line.send(packet)), close: () => closeAllBut() };
  };
}

const race: Dial = (route, listener) =>
  route.prefersWebSocket
    ? either(dialWebSocket, dialWebTransport, LONG_HEAD_START_MS)(route, listener)
    : either(dialWebTransport, dialWebSocket)(route, listener);

/** WebTransport where there is any and the network lets it through, and otherwise a WebSocket. */
export const dial: Dial = "WebTransport" in globalThis ? knockingFirst(race, knock) : dialWebSocket;
