import { afterEach, expect, onTestFinished, test, vi } from "vitest";
import { tabStorage } from "../src/net/tab-storage.js";
import { askForAdmission, Refusal, visitIn } from "../src/net/visit.js";

afterEach(() => void vi.unstubAllGlobals());

/** A page at a server that asks for `token`, if there is one. Its visitor types `answers`, and then cancels. */
function open(token: string | undefined, hash: string, answers: string[]) {
  const [kept, sent] = [new Map<string, string>(), [] as (string | undefined)[]];
  const location = { hash, pathname: "/venue/", search: "?name=Ada" };
  vi.stubGlobal("location", location);
  vi.stubGlobal("history", { replaceState: () => (location.hash = "") });
  vi.stubGlobal("sessionStorage", { getItem: kept.get.bind(kept), setItem: kept.set.bind(kept) });
  vi.stubGlobal("prompt", () => answers.shift() ?? null);
  vi.stubGlobal("fetch", async (_: string, { headers }: RequestInit) => {
    const shown = new Headers(headers).get("Authorization") ?? undefined;
    sent.push(shown);
    const isLetIn = !token || shown === `Bearer ${token}`;
    return isLetIn ? Response.json({ ticket: "t" }) : new Response("Show the token.", { status: 401 });
  });
  return { location, sent, ask: () => askForAdmission(visitIn(new URLSearchParams())) };
}

test("a token in the link gets tickets, and leaves the address", async () => {
  const { location, ask } = open("abc", "#abc", []);
  expect([await ask(), location.hash, await ask()]).toEqual([{ ticket: "t" }, "", { ticket: "t" }]);
});

test("a token is kept for the page in a browser that refuses storage", async () => {
  const { ask } = open("abc", "#abc", []);
  vi.stubGlobal("sessionStorage", undefined);
  onTestFinished(() => tabStorage.remove("quayside-operator-token"));
  expect([await ask(), await ask()]).toEqual([{ ticket: "t" }, { ticket: "t" }]);
});

test("a visitor is asked until the token is right, or they give up", async () => {
  expect(await open("abc", "#old", ["“abc”", " abc\n"]).ask()).toEqual({ ticket: "t" });
  await expect(open("abc", "", ["guess"]).ask()).rejects.toThrow(Refusal);
});

test("a login service that asks for no token is sent none", async () => {
  const { sent, ask } = open(undefined, "#abc", []);
  await ask();
  expect(sent).toEqual([undefined]);
});

test("a proxy's page of an error is not shown as words", async () => {
  const { ask } = open(undefined, "", []);
  const page = { status: 502, headers: { "Content-Type": "text/html" } };
  vi.stubGlobal("fetch", async () => new Response("<h1>Bad Gateway</h1>", page));
  await expect(ask()).rejects.toThrow(/^The ticket service has failed, with status 502.$/);
});
