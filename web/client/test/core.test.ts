// The boundary between TypeScript and the Rust core.
import { expect, onTestFinished, test, vi } from "vitest";
import { CoreObject } from "../src/core.js";
import { buildOf, Client, encode, type Showing, type Up, WholeCrowd } from "../src/index.js";
import { ADMISSION, Gates, joined, pass } from "./gates.js";
import { bareSession } from "./session.js";

/** So many bodies of one slice, each as many metres east as its place in the list. */
function showing(tick: number, count: number): Showing {
  const [floats, bytes] = [(each: number) => new Float32Array(each * count), new Uint8Array(count)];
  const body = Uint32Array.from(bytes, (_, nth) => 30 * (nth + 1) + (tick % 30));
  const at = floats(3).map((_, nth) => (nth % 3 === 0 ? nth / 3 : 0));
  const poses = {
    pose: bytes,
    earlierPose: bytes,
    onset: bytes,
    walks: bytes,
    size: bytes,
    leastSize: bytes,
  };
  return { tick, body, at, way: floats(3), facing: floats(1), turn: floats(1), ...poses };
}

test("a crowd's arrays keep what was drawn, however much the core's memory then grows", () => {
  const crowd = new WholeCrowd();
  crowd.add(showing(30, 3));
  crowd.draw(30);
  const { position } = crowd;
  new WholeCrowd().add(showing(30, 200_000));
  expect([position[0], position[3], position[6]]).toEqual([0, 1, 2]);
  crowd.draw(30);
  expect(crowd.position).toBe(position);
});

test.each([
  undefined,
  {},
  { ...showing(30, 2), at: new Float32Array(7) },
  { ...showing(30, 2), tick: undefined },
])("what is no showing is refused, and the crowd is drawn as it was: %#", (wrong) => {
  const crowd = new WholeCrowd();
  crowd.add(showing(30, 3));
  expect(() => crowd.add(wrong as Showing)).toThrow(/./);
  crowd.draw(30);
  expect(crowd.count).toBe(3);
});

test.each([{ kind: "Wave" }, { kind: "Leave" }, { kind: "Ping", echo: 0.5 }])(
  "%o is not encoded",
  (wrong) => {
    expect(() => encode([wrong as Up])).toThrow(/./);
    expect([...encode([{ kind: "Leave", body: 7 }])]).toEqual([4, 0, 0, 4, 0, 7, 0, 0, 0]);
  },
);

test("any number of panics in the core cost no other client anything", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [client, build] = [await joined(new Gates(20)), buildOf(7)];
  // A handle that names nothing is the one way to a panic that is known.
  const broken = new CoreObject<{ session_receive(now: number, role: number, packet: Uint8Array): void }>(
    1e9,
  );
  for (let times = 0; times < 20_000; times++)
    expect(() => broken.call("session_receive", 0, 0, Uint8Array.of(1))).toThrow(WebAssembly.RuntimeError);
  const answer = client.act({});
  await pass(1_000);
  expect([(await answer).answer, buildOf(7), bareSession(1n).call("session_body")]).toEqual([
    "Accepted",
    build,
    undefined,
  ]);
});

test("an input that is made before the body's first tick is stamped for that tick", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const gates = Object.assign(new Gates(20), { since: 150_125 });
  const [client, stamps] = [new Client(ADMISSION, gates), [] as number[]];
  client.subscribe((it) => it.kind === "acted" && stamps.push(it.input.tick));
  await pass(1_000);
  expect(client.tick()).toBeLessThan(gates.since);
  void client.act({});
  expect(stamps).toEqual([gates.since]);
});

test("a client whose core has panicked ends, and fails its calls with the cause", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [client, ends] = [await joined(new Gates(20)), [] as string[]];
  client.subscribe((it) => it.kind === "ended" && ends.push(it.reason));
  const [outcome, cause] = [
    client.next("board").catch((why) => why),
    new WebAssembly.RuntimeError("unreachable"),
  ];
  const panics = vi.spyOn(CoreObject.prototype, "call").mockImplementation(() => {
    throw cause;
  });
  await pass(100).finally(() => panics.mockRestore());
  expect([await outcome, ends]).toMatchObject([{ reason: "Malformed", cause }, ["Malformed"]]);
});

test("where WebAssembly is forbidden, making a client says what to allow and leaves nothing running", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void (vi.useRealTimers(), vi.restoreAllMocks()));
  vi.resetModules();
  vi.spyOn(WebAssembly, "Module").mockImplementation(function () {
    throw new WebAssembly.CompileError("refused by the page's policy");
  });
  const fresh = await import("../src/index.js");
  expect(() => new fresh.Client(ADMISSION)).toThrow("'wasm-unsafe-eval'");
  expect(vi.getTimerCount()).toBe(0);
});
