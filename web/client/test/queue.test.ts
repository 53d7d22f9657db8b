import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { Session } from "../src/session/session.js";
import { MS } from "../src/session/units.js";
import { ADMISSION, Gates, pass } from "./gates.js";

function told(againMs: number) {
  const session = new Session("ticket", 1n, { handshakeTrips: 1, pumpEvery: 0 });
  session.queueing.isWanted = true;
  session.connectionAction(0);
  expect(session.transmit(0)[0]).toMatchObject({ purpose: "Queue" });
  const events = session.receive(0, [{ kind: "Queued", attempt: 1, place: 70, waitS: 9, againMs }]);
  expect(events).toEqual([{ kind: "queued", place: 70, waitMs: 9_000 }]);
  return session;
}

test("a player near the front is silent on their connection until they are to ask again", () => {
  const session = told(3_000);
  expect([session.nextWake, session.connectionAction(3_000 * MS)]).toEqual([3_000 * MS, undefined]);
  expect(session.transmit(3_000 * MS)[0]).toMatchObject({ purpose: "Queue", attempt: 1 });
});

test("a player far back hangs up, and dials again when they were told to", () => {
  const session = told(60_000);
  expect([session.connectionAction(0), session.nextWake]).toEqual(["hangUp", 60_000 * MS]);
  expect(session.connectionAction(60_000 * MS)).toBe("dial");
  expect(session.transmit(60_000 * MS)[0]).toMatchObject({ purpose: "Queue", attempt: 2 });
});

test.each([
  { hasBody: true, afterMs: 2_000 },
  { hasBody: false, afterMs: 2_000 },
  { hasBody: false, afterMs: 50 },
])("a leave from the queue takes out a body that was made just then: %o", async ({ hasBody, afterMs }) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const gates = Object.assign(new Gates(20), { waiter: { hasBody } });
  let [hasSaidLeave, hasLeft] = [false, false];
  gates.after = (kind) => ((hasSaidLeave ||= kind === 135), []);
  const client = new Client(ADMISSION, { dial: gates.dial, queue: true });
  await pass(afterMs);
  void client.leave().then(() => (hasLeft = true));
  await pass(4_000);
  expect([hasLeft, hasSaidLeave]).toEqual([true, hasBody]);
});

test("a leave from the queue fails if no gate says whether there is a body", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const gates = Object.assign(new Gates(20), { waiter: { hasBody: true } });
  const client = new Client(ADMISSION, { dial: gates.dial, queue: true });
  await pass(1_000);
  gates.dead.add("a:1").add("b:1");
  const outcome = client.leave().then(
    () => "left",
    (error) => error.reason,
  );
  await pass(11_000);
  expect(await outcome).toBe("Unreachable");
});

test("a player shows their earliest stub, also at the next gate, until they are told their place", () => {
  const session = new Session("ticket", 1n, { handshakeTrips: 1, pumpEvery: 0 });
  session.queueing.isWanted = true;
  session.connectionAction(0);
  for (const came of [7n, 5n, 6n]) session.receive(0, [{ kind: "Stub", came, mark: 10n * came }]);
  session.disconnected();
  expect(session.connectionAction(0)).toBe("dial");
  expect(session.transmit(0)[0]).toMatchObject({ purpose: "QueueAgain", attempt: 2, came: 5n, mark: 50n });
  session.receive(0, [{ kind: "Queued", attempt: 2, place: 70, waitS: 9, againMs: 3_000 }]);
  expect(session.transmit(3_000 * MS)[0]).toMatchObject({ purpose: "Queue" });
});
