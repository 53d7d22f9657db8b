// The client runs here, off the page's thread. A slow picture would otherwise hold up pongs and repeats,
// which sets the clock wrong and makes inputs late. The whole crowd is decoded here too.
import { type Admission, Client, type Dial, dial, QuaysideError } from "quayside-client";
import type { FromWorker, ToWorker } from "./messages.js";

type Entry = Extract<ToWorker, { kind: "admit" }>;

const TIMING_EVERY_MS = 250;
let client: Client | undefined;
let hasGivenUp = false;
/** The body of an earlier page can be taken out only by a session that has taken it over. */
let leavesOnceAnswered = false;
let budgetKbit = 300;
let onRenewal = (_admission: Admission) => {};

const tell = (message: FromWorker) => postMessage(message);

onmessage = ({ data }: MessageEvent<ToWorker>) => {
  switch (data.kind) {
    case "admit":
      return client ? onRenewal(data.admission) : hasGivenUp || tryToEnter(data);
    case "act":
      return client?.isSpectator || client?.act(data.wish).catch(expectSetback);
    case "say":
      return client?.isSpectator || say(data.word);
    case "exact":
      // The answer is an update. If it cannot ask, the page asks again.
      return client?.body && client.exact(data.tick, client.body).catch(expectSetback);
    case "who":
      // The client keeps answers, and does not tell them twice. If it cannot ask, the page asks again.
      return client?.who(data.body).then(
        (person) => tell({ kind: "person", body: data.body, person }),
        () => {},
      );
    case "follow":
      return client?.follow(data.players.map(BigInt));
    case "cue":
      return client?.cue(data.draft).catch((why) => tell({ kind: "cueRefused", why: why.message }));
    case "camera":
      return client?.setCamera(data.place);
    case "hidden":
      budgetKbit = data.isHidden ? 0 : 300;
      return client?.setBudget(budgetKbit);
    case "leave":
      return data.mayHaveBody && client?.body === undefined ? leaveOnceAnswered() : leave();
  }
};

/** No client can be made where WebAssembly is turned off, or from what is no admission. */
function tryToEnter(entry: Entry): void {
  try {
    enter(entry);
  } catch (error) {
    tell({ kind: "refused", why: (error as Error).message });
  }
}

function enter({ admission, delayMs, cuesHad }: Entry): void {
  client = new Client(admission, {
    renew,
    budgetKbit,
    ...(cuesHad && { cuesHad }),
    wholeCrowd: true,
    queue: true,
    dial: reporting(delayMs > 0 ? delayed(delayMs) : dial),
  });
  client.subscribe((update) => {
    if (update.kind === "connected") tellTiming();
    if (update.kind === "ended" && update.reason === "ShownOut")
      tell({ kind: "cuesHad", bytes: client!.cuesHad() });
    if (update.kind !== "person") tell(update);
    if (leavesOnceAnswered && ["connected", "queued", "turnedAway"].includes(update.kind)) leave();
  });
  setInterval(tellTiming, TIMING_EVERY_MS);
}

/** Only the page knows who the player is. */
function renew(): Promise<Admission> {
  tell({ kind: "needsAdmission" });
  return new Promise((resolve) => (onRenewal = resolve));
}

async function say(word: number): Promise<void> {
  const answer = await client?.say(word).catch(expectSetback);
  tell({ kind: "said", ...(answer?.answer === "Accepted" && { tick: answer.tick }) });
}

function leaveOnceAnswered(): void {
  leavesOnceAnswered = true;
  tell({ kind: "leaving" });
}

/** One who is still at the door has no body to take out, so the venue will never say that they have left. */
function leave(): void {
  [leavesOnceAnswered, hasGivenUp] = [false, client?.body === undefined];
  tell({ kind: hasGivenUp ? "gaveUp" : "leaving" });
  // The doors may turn them away meanwhile, which the page would take for news of a player who keeps trying.
  client?.leave().then(() => hasGivenUp && tell({ kind: "gaveUp" }), expectSetback);
}

function tellTiming(): void {
  const [zero, roundTripMs] = [client?.timeOf(0), client?.roundTripMs];
  if (zero === undefined || roundTripMs === undefined) return;
  tell({ kind: "timing", tickZero: performance.timeOrigin + zero, roundTripMs });
}

/** The page hears of these as updates. */
function expectSetback(error: unknown): undefined {
  if (!(error instanceof QuaysideError)) throw error;
}

/** A connection that opens shows that the player's network works, whether or not the gate can let them in. */
function reporting(inner: Dial): Dial {
  return (route, listener) =>
    inner(route, {
      ...listener,
      opened: (transport) => (tell({ kind: "reachedGate" }), listener.opened(transport)),
    });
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
