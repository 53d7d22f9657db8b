export const PUMP_EVERY_MS = 10;
/** A hidden page rounds this up to a second. */
const RELAY_EVERY_MS = 500;

/**
 * Gives a client its turns, and returns the way to stop.
 *
 * In a hidden page Chromium runs a timer only once a minute if it repeats, or if a timer has set it. One who waits in
 * the queue gets no packets meanwhile, and would lose their turn. So a page also has a timer that is set by a message.
 */
export function startPump(turn: () => void): () => void {
  const interval = setInterval(turn, PUMP_EVERY_MS);
  if (!("document" in globalThis)) return () => clearInterval(interval);

  const { port1, port2 } = new MessageChannel();
  const wait = () => setTimeout(() => port2.postMessage(0), RELAY_EVERY_MS);
  let relay = wait();
  port1.onmessage = () => {
    relay = wait();
    turn();
  };
  return () => {
    clearInterval(interval);
    clearTimeout(relay);
    port1.onmessage = null;
    port1.close();
  };
}
