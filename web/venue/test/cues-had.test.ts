import { expect, onTestFinished, test, vi } from "vitest";
import { Link } from "../src/net/link.js";
import type { FromWorker, ToWorker } from "../src/net/messages.js";

test("the cues of a player who was shown out are given to the next page's client, and to no later one", async () => {
  const [stored, sent] = [new Map<string, string>(), [] as ToWorker[]];
  const worker = { postMessage: (it: ToWorker) => sent.push(it), onmessage(_event: { data: FromWorker }) {} };
  onTestFinished(() => void vi.unstubAllGlobals());
  vi.stubGlobal("Worker", function () {
    return worker;
  });
  vi.stubGlobal("document", { addEventListener() {} });
  vi.stubGlobal("sessionStorage", {
    getItem: (key: string) => stored.get(key) ?? null,
    setItem: (key: string, value: string) => stored.set(key, value),
    removeItem: (key: string) => stored.delete(key),
  });
  const load = async () => {
    void new Link(async () => ({ gates: [], ticket: "" }), 0);
    await new Promise((done) => setTimeout(done));
    return (sent.pop() as Extract<ToWorker, { kind: "admit" }>).cuesHad;
  };
  const bytes = Uint8Array.of(81, 0, 255);
  await load();
  worker.onmessage({ data: { kind: "cuesHad", bytes } });
  expect([await load(), await load()]).toEqual([bytes, undefined]);
});

test("a page joins in a browser that refuses storage", async () => {
  const sent: ToWorker[] = [];
  onTestFinished(() => void vi.unstubAllGlobals());
  vi.stubGlobal("Worker", function () {
    return { postMessage: (it: ToWorker) => sent.push(it) };
  });
  vi.stubGlobal("document", { addEventListener() {} });
  vi.stubGlobal("sessionStorage", undefined);
  void new Link(async () => ({ gates: [], ticket: "" }), 0);
  await new Promise((done) => setTimeout(done));
  expect(sent.map((it) => it.kind)).toContain("admit");
});
