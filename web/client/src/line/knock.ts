import type { Dial, Line, Route } from "./line.js";

/** Handshakes that may fail in a row before any knock: those of two gates that race. */
const BLIND_TRIES = 2;
/** One more is made this often, in case knocks cannot get through where a handshake could. */
const BLIND_EVERY_MS = 60_000;
const KNOCK_EVERY_MS = 500;
const SLOW_AFTER_MS = 10_000;
const SLOW_KNOCK_EVERY_MS = 1_000;
/** Enough for three round trips of the farthest player's. */
const ANSWER_WITHIN_MS = 3_000;

/** Whether a gate may well be there, found out without a handshake that a browser would hold against the page. */
export type Knock = (route: Route, signal: AbortSignal) => Promise<boolean>;

/**
 * Chromium doubles its wait before each WebTransport handshake for every one that has failed or been given up in
 * the last five minutes, up to a minute. So where the last has failed, this dials only once a knock is answered.
 */
export function knockingFirst(dial: Dial, knock: Knock): Dial {
  /** The handshakes that were begun since any gate was last heard from, and when the last one was. */
  const tries = { count: 0, last: 0 };
  /** The gates whose last handshake has not come to anything. */
  const unopened = new Set<string>();

  return (route, listener) => {
    const knocking = new AbortController();
    let line: Line | undefined;

    function shakeHands(): void {
      if (knocking.signal.aborted) return;
      knocking.abort();
      [tries.count, tries.last] = [tries.count + 1, performance.now()];
      unopened.add(route.gate);
      line = dial(route, {
        ...listener,
        opened: (transport) => ((tries.count = 0), unopened.delete(route.gate), listener.opened(transport)),
      });
    }

    function knockAgain(): void {
      if (knocking.signal.aborted) return;
      const [waited, isClear] = [performance.now() - tries.last, tries.count < BLIND_TRIES];
      if ((isClear && !unopened.has(route.gate)) || waited >= BLIND_EVERY_MS) return shakeHands();
      const signal = AbortSignal.any([knocking.signal, AbortSignal.timeout(ANSWER_WITHIN_MS)]);
      void knock(route, signal).then((isThere) => isThere && ((tries.count = 0), shakeHands()));
      setTimeout(knockAgain, waited < SLOW_AFTER_MS ? KNOCK_EVERY_MS : SLOW_KNOCK_EVERY_MS);
    }

    knockAgain();
    return { send: (packet) => line?.send(packet), close: () => (knocking.abort(), line?.close()) };
  };
}

/** Those whose last knock failed without a wait. */
const failing = new Set<string>();

/**
 * A plain GET. A browser will not fetch from a gate with a self-signed certificate, and does not say that this is
 * why. So there, a failure counts too, if the knock before it met with silence or there was none.
 */
export const knock: Knock = async ({ gate, certificates, plainWebSocket }, signal) => {
  try {
    const url = `${plainWebSocket ? "http" : "https"}://${gate}/certificate`;
    await fetch(url, { mode: "no-cors", cache: "no-store", credentials: "omit", signal });
    return true;
  } catch {
    if (signal.aborted || !navigator.onLine) return (failing.delete(gate), false);
    const isNews = !failing.has(gate);
    failing.add(gate);
    return isNews && certificates.length > 0 && !plainWebSocket;
  }
};
