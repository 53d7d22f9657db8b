import type { Admission } from "quayside-client";
import { keep, recall } from "./memory.js";
import { tabStorage } from "./tab-storage.js";

/** Who the visitor wants to be, and where. A link can carry all of it. A name and a look are also remembered. */
export interface Visit {
  role: string;
  name: string;
  look: string;
  /** A friend's number as a player. One that JSON's numbers would round is text. */
  beside: number | string | undefined;
  area: number[] | undefined;
}

export function visitIn(query: URLSearchParams): Visit {
  return {
    role: query.get("role") ?? "fan",
    name: tidied(query.get("name") ?? recall("profile")?.name ?? ""),
    look: tidied(query.get("look") ?? recall("profile")?.look ?? ""),
    beside: playerIn(query.get("beside") ?? ""),
    area: query.get("area")?.split(",").map(Number),
  };
}

/** Without what comes unseen with pasted text, and that no ticket may hold. Words that would not show are none. */
function tidied(words: string): string {
  const kept = words
    .replace(/[\u202a-\u202e\u2066-\u2069]/g, "")
    .replace(/\p{Cc}+/gu, " ")
    .trim();
  return /[^\s\p{Default_Ignorable_Code_Point}]/u.test(kept) ? kept : "";
}

function playerIn(text: string): number | string | undefined {
  if (!/^\d+$/.test(text) || BigInt(text) >= 2n ** 64n) return undefined;
  return Number.isSafeInteger(Number(text)) ? Number(text) : String(BigInt(text));
}

/** The login service has said what is wrong with the visit, so asking again will not help. */
export class Refusal extends Error {}

/** The console, at the same site, keeps it under this name too. */
const TOKEN = "quayside-operator-token";

/** For a server that gives tickets only to its operator. A link may bring the token after its `#`. */
function askForToken(why: string): void {
  const token = location.hash.slice(1) || prompt(why);
  history.replaceState(null, "", location.pathname + location.search);
  if (!token) throw new Refusal(why);
  // A header cannot hold every character, and a token has none that this changes.
  tabStorage.set(TOKEN, encodeURI(token.trim()));
}

const TICKET_WITHIN_MS = 10_000;

/** A proxy before the service answers with a page of its own, which is no sentence to show. */
async function complaintIn(response: Response): Promise<string> {
  const isPage = response.headers.get("Content-Type")?.includes("html");
  return (
    (!isPage && (await response.text())) || `The ticket service has failed, with status ${response.status}.`
  );
}

/** Asks the server of this page. It may add the address of the page that plays the broadcast. */
export async function askForAdmission(visit: Visit): Promise<Admission & { broadcast?: string }> {
  const number = recall("number") ?? keep("number", crypto.getRandomValues(new Uint32Array(1))[0]!);
  const ask = (headers = {}) =>
    fetch("/api/admission", {
      method: "POST",
      headers,
      body: JSON.stringify({ number, ...visit }),
      signal: AbortSignal.timeout(TICKET_WITHIN_MS),
    }).catch(() => Promise.reject(new Error("The ticket service does not answer. Try again.")));
  const askWithToken = () => ask({ Authorization: `Bearer ${tabStorage.get(TOKEN) ?? ""}` });
  let response = await ask();
  if (response.status === 401) response = await askWithToken();
  while (response.status === 401) {
    askForToken(await complaintIn(response));
    response = await askWithToken();
  }
  if (!response.ok) throw new (response.status === 400 ? Refusal : Error)(await complaintIn(response));
  return response.json();
}
