import type { Dial, Line, Route } from "./line.js";

/** Handshakes that may fail in a row before any knock: those of two gates that race. */
const BLIND_TRIES = 2;
/** One more is made this often, in case knocks cannot get through where a handshake could. */
const BLIND_EVERY_MS = 60_000;
const LOOK_EVERY_MS = 100;
/**
 * A knock that meets with silence cannot be taken back: the browser goes on trying that connection, ever more
 * seldom, for up to two minutes. It tries at most twelve to one gate, so they are spread out. With two gates they
 * last for the 90 s in which a body is kept, and one of them sends a packet at least every 2 s.
 */
const KNOCK_EVERY_MS = { whileFewWait: 1_000, atFirst: 2_000, later: 5_000 };
const FEW = 3;
const AT_FIRST_MS = 10_000;
/** A knock that fails sooner than this has not been waiting for the line. */
const AT_ONCE_MS = 2_000;

/** Whether a gate may well be there. `waiting` is how many earlier knocks at it have not come to anything yet. */
export type Knock = (route: Route, waiting: number) => Promise<boolean>;

/**
 * Chromium doubles its wait before each WebTransport handshake for every one that has failed or been given up in
 * the last five minutes, up to a minute. So after a failure this dials only once a knock has been answered.
 */
export function knockingFirst(dial: Dial, knock: Knock): Dial {
  /** The handshakes that were begun since any gate was last heard from, and when the last one was. */
  const tries = { count: 0, last: 0 };
  /** The gates whose last handshake has not come to anything. */
  const unopened = new Set<string>();
  /** Dials that are held back, each with the way to let it go. */
  const held = new Map<() => void, Route>();
  const waiting = new Map<string, number>();
  let certificates = "";
  let lastKnock = -Infinity;
  let timer: ReturnType<typeof setTimeout> | undefined;

  function look(): void {
    clearTimeout(timer);
    for (const [shakeHands, { gate }] of held) {
      const isClear = tries.count < BLIND_TRIES && !unopened.has(gate);
      if (isClear || performance.now() >= tries.last + BLIND_EVERY_MS)
        (held.delete(shakeHands), shakeHands());
    }
    const at = ({ gate }: Route) => waiting.get(gate) ?? 0;
    const [route] = [...held.values()].sort((one, other) => at(one) - at(other));
    if (!route) return;
    timer = setTimeout(look, LOOK_EVERY_MS);
    const [now, { whileFewWait, atFirst, later }] = [performance.now(), KNOCK_EVERY_MS];
    if (now < lastKnock + (at(route) < FEW ? whileFewWait : now < tries.last + AT_FIRST_MS ? atFirst : later))
      return;
    lastKnock = now;
    void knock(route, at(route)).then((isThere) => {
      waiting.set(route.gate, at(route) - 1);
      if (isThere) hear(route.gate);
    });
    waiting.set(route.gate, at(route) + 1);
  }

  /** If nothing had been getting through, the line was at fault, and no gate is in doubt any longer. */
  function hear(gate: string): void {
    if (tries.count >= BLIND_TRIES) unopened.clear();
    unopened.delete(gate);
    tries.count = 0;
    look();
  }

  return (route, listener) => {
    let line: Line | undefined;
    // The old ones may be why handshakes have failed.
    if (certificates !== (certificates = route.certificates.join())) (unopened.clear(), (tries.count = 0));
    const shakeHands = () => {
      [tries.count, tries.last] = [tries.count + 1, performance.now()];
      unopened.add(route.gate);
      line = dial(route, {
        ...listener,
        opened: (transport) => (hear(route.gate), listener.opened(transport)),
      });
    };
    held.set(shakeHands, route);
    look();
    return { send: (packet) => line?.send(packet), close: () => (held.delete(shakeHands), line?.close()) };
  };
}

/** The gates whose last knock failed. */
const failing = new Set<string>();

/**
 * A plain GET. A browser will not fetch from a gate with a self-signed certificate, and does not say that this is
 * why. So there a failure counts too, unless it came at once and so did the one before.
 */
export const knock: Knock = async ({ gate, certificates, plainWebSocket }, waiting) => {
  const [url, began] = [`${plainWebSocket ? "http" : "https"}://${gate}/certificate`, performance.now()];
  // A browser keeps six connections with cookies, and six without.
  const credentials = waiting % 2 === 0 ? "omit" : "include";
  try {
    await fetch(url, { mode: "no-cors", cache: "no-store", credentials });
    return true;
  } catch {
    if (!navigator.onLine) return (failing.delete(gate), false);
    const isNews = !failing.has(gate) || performance.now() > began + AT_ONCE_MS;
    failing.add(gate);
    return isNews && certificates.length > 0 && !plainWebSocket;
  }
};
