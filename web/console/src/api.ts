import { tabStorage } from "../../venue/src/net/tab-storage";
import type { Board, Call } from "./board";
import { byId, toast } from "./dom";
import { type Overview, readOverview } from "./overview";

const TOKEN = "quayside-operator-token";

/** A link brings the token after its `#`, which is never sent. It is then taken out of the address. */
function takeTokenFromLink() {
  if (!location.hash) return;
  tabStorage.set(TOKEN, location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  byId<HTMLDialogElement>("sign-in").close();
}
takeTokenFromLink();
addEventListener("hashchange", takeTokenFromLink);

function askForToken(): Promise<unknown> {
  const [dialog, input] = [byId<HTMLDialogElement>("sign-in"), byId<HTMLInputElement>("token")];
  byId("token-refused").hidden = !tabStorage.get(TOKEN);
  dialog.onsubmit = () => tabStorage.set(TOKEN, input.value.trim());
  byId<HTMLDialogElement>("question").close("");
  if (!dialog.open) dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

/** There was no answer, so whatever was asked for may have been done. */
class Unanswered extends Error {}

/** When the log is silent, the API's advice is for programs. */
const forPeople = (words: string): string =>
  words.includes("Idempotency-Key") ? "The cluster's log does not answer." : words;

async function request(path: string, init: RequestInit = {}): Promise<Response> {
  for (;;) {
    // What was pasted may hold characters that no header can. It is then refused like any wrong token.
    const token = (tabStorage.get(TOKEN) ?? "").replace(/[^ -~]/g, "?");
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch(`../api/${path}`, { ...init, headers }).catch(() => {
      throw new Unanswered("The console's program does not answer. Start it again.");
    });
    if (response.ok) return response;
    if (response.status >= 500) throw new Unanswered(forPeople(await response.text()));
    if (response.status !== 401) throw new Error(await response.text());
    // Somebody else may sign in next, so only a question is asked again.
    if (init.method) {
      void askForToken();
      throw new Error("your token was refused.");
    }
    await askForToken();
  }
}

export async function fetchBoard(query = ""): Promise<Board> {
  return (await request(`console/board?${query}`)).json();
}

export async function fetchOverview(query: string): Promise<Overview> {
  return readOverview(await (await request(`console/overview?${query}`)).arrayBuffer());
}

/** As crates/quayside/src/console/live/elevations.rs writes them. */
export async function fetchElevations(fellFrom?: number): Promise<{
  tick: number;
  bodies: [body: number, topOfItsBlock: number][];
  fallen: number[];
}> {
  return (await request(`console/elevations?from=${fellFrom ?? ""}`)).json();
}

/** A player's id may be any text, even `..`, so it goes in the query and a `-` in the path stands for it. */
export function naming(player: string, path: string): string {
  return `${path}?player=${encodeURIComponent(player)}`;
}

// The shapes of crates/server/src/api/openapi.yaml.
export interface Player {
  player: string;
  body: number;
  name: string;
  since: number;
}

export interface CallRecord {
  tick: number;
  by: string;
  action: string;
  player: string | null;
  body: number | null;
  name: string;
  refused: string | null;
}

/** A question for the cluster's own API, which the console passes on. */
export async function ask<T>(path: string): Promise<T> {
  return (await request(`v1/${path}`)).json();
}

/** What to tell the person once a call is confirmed. It may depend on the answer. */
type Done<Answer> = string | ((answer: Answer) => string);

export const act = (method: string, path: string, body: object | string, done: Done<CallRecord>) =>
  send(method, `v1/${path}`, body, done);

export const call = (what: Call, done: Done<string>) => send("POST", "console/call", what, done);

/** Tells the person how it went, and says whether it went well. */
async function send<Answer>(
  method: string,
  path: string,
  body: object | string,
  done: Done<Answer>,
): Promise<boolean> {
  try {
    toast("Asking the cluster…");
    const response = await request(path, {
      method,
      body: body instanceof Blob || typeof body === "string" ? body : JSON.stringify(body),
    });
    toast(typeof done === "string" ? done : done(await response.json()));
    return true;
  } catch (error) {
    const outcome = error instanceof Unanswered ? "Not confirmed, so look before you try again" : "Not done";
    toast(`${outcome}: ${(error as Error).message}`);
    return false;
  }
}
