import { expect, onTestFinished, test, vi } from "vitest";
import { Client, encode, type Up } from "../src/index.js";
import { MS } from "../src/units.js";
import { message, unsigned } from "./bytes.js";
import { ADMISSION, Gates, pass } from "./gates.js";
import { bareSession } from "./session.js";

const queued = (attempt: number, againMs: number) =>
  Uint8Array.from(
    message(
      170,
      [attempt, 70, 9, againMs].flatMap((it) => unsigned(4, it)),
    ),
  );

function expectHello(session: ReturnType<typeof bareSession>, now: number, attempt: number, stub = {}): void {
  const purpose = "came" in stub ? "QueueAgain" : "Queue";
  const hello = encode([
    { kind: "Hello", version: 0, attempt, session: 1n, ticket: "ticket", purpose, ...stub } as Up,
  ]);
  // But for its version.
  const fields = (packet: Uint8Array) => [packet.subarray(0, 5), packet.subarray(7, hello.length)];
  expect(fields(session.call("session_transmit", now, 0)!)).toEqual(fields(hello));
}

function told(againMs: number) {
  const session = bareSession(1n, { queue: true });
  session.call("session_connection_action", 0);
  expectHello(session, 0, 1);
  const events = session.call("session_receive", 0, 0, queued(1, againMs));
  expect(events).toEqual([{ kind: "queued", place: 70, waitMs: 9_000 }]);
  return session;
}

test("a player near the front is silent on their connection until they are to ask again", () => {
  const session = told(3_000);
  expect(session.call("session_next_wake")).toBe(3_000 * MS);
  expect(session.call("session_connection_action", 3_000 * MS)).toBeUndefined();
  expectHello(session, 3_000 * MS, 1);
});

test("a player far back hangs up, and dials again when they were told to", () => {
  const session = told(60_000);
  expect(session.call("session_connection_action", 0)).toBe("hangUp");
  expect(session.call("session_next_wake")).toBe(60_000 * MS);
  expect(session.call("session_connection_action", 60_000 * MS)).toBe("dial");
  expectHello(session, 60_000 * MS, 2);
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
  const session = bareSession(1n, { queue: true });
  const hear = (packet: Uint8Array) => session.call("session_receive", 0, 0, packet);
  session.call("session_connection_action", 0);
  for (const came of [7, 5, 6])
    hear(Uint8Array.from(message(171, [...unsigned(8, came), ...unsigned(8, 10 * came)])));
  session.call("session_disconnected");
  expect(session.call("session_connection_action", 0)).toBe("dial");
  expectHello(session, 0, 2, { came: 5n, mark: 50n });
  hear(queued(2, 3_000));
  expectHello(session, 3_000 * MS, 2);
});
