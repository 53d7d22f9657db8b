// The client runs here, off the page's thread. A slow picture would otherwise hold up pongs and repeats,
// which sets the clock wrong and makes inputs late.
import { type Admission, Client, type Dial, dial, QuaysideError } from "quayside-client";
import type { FromWorker, ToWorker } from "./messages.js";

const TIMING_EVERY_MS = 250;
let client: Client | undefined;
let hasGivenUp = false;
let onRenewal = (_admission: Admission) => {};

const tell = (message: FromWorker) => postMessage(message);

onmessage = ({ data }: MessageEvent<ToWorker>) => {
  if (data.kind === "act") client?.act(data.wish).catch(expectSetback);
  else if (data.kind === "leave") leave();
  else if (client) onRenewal(data.admission);
  else if (!hasGivenUp) {
    client = new Client(data.admission, { renew, dial: data.delayMs > 0 ? delayed(data.delayMs) : dial });
    client.subscribe((update) => (update.kind === "connected" && tellTiming(), tell(update)));
    setInterval(tellTiming, TIMING_EVERY_MS);
  }
};

/** Only the page knows who the player is. */
function renew(): Promise<Admission> {
  tell({ kind: "needsAdmission" });
  return new Promise((resolve) => (onRenewal = resolve));
}

/** One who is still at the door has no body to take out, so the venue will never say that they have left. */
function leave(): void {
  hasGivenUp = client?.body === undefined;
  if (hasGivenUp) tell({ kind: "gaveUp" });
  client?.leave().catch(expectSetback);
}

function tellTiming(): void {
  const [zero, venueTime, roundTripMs] = [client?.timeOf(0), client?.venueTime(0), client?.roundTripMs];
  if (zero === undefined || venueTime === undefined || roundTripMs === undefined) return;
  const origin = performance.timeOrigin;
  tell({ kind: "timing", tickZero: origin + zero, venueOffset: venueTime - origin, roundTripMs });
}

/** The page hears of these as updates. */
function expectSetback(error: unknown): void {
  if (!(error instanceof QuaysideError)) throw error;
}

/** Holds every packet, each way, so that one can feel what a far player does. */
function delayed(ms: number): Dial {
  return (route, listener) => {
    let isOpen = true;
    const later = (deed: () => void) => void setTimeout(() => isOpen && deed(), ms);
    const line = dial(route, { ...listener, received: (packet) => later(() => listener.received(packet)) });
    return {
      send: (packet) => later(() => line.send(packet)),
      close: () => ((isOpen = false), line.close()),
    };
  };
}
