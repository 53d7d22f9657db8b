import type { Admission } from "quayside-client";

/** Who the visitor wants to be, and where. It is all in the page's address, so a link can carry it. */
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
    name: query.get("name") ?? "",
    look: query.get("look") ?? "",
    beside: playerIn(query.get("beside") ?? ""),
    area: query.get("area")?.split(",").map(Number),
  };
}

function playerIn(text: string): number | string | undefined {
  if (!/^\d+$/.test(text) || BigInt(text) >= 2n ** 64n) return undefined;
  return Number.isSafeInteger(Number(text)) ? Number(text) : String(BigInt(text));
}

/** The login service has said what is wrong with the visit, so asking again will not help. */
export class Refusal extends Error {}

/** Asks the server of this page. The number is kept for the tab, so that a reload finds the same body. */
export async function askForAdmission(visit: Visit): Promise<Admission> {
  // A body keeps its name and role for life, so another visit is another visitor.
  const key = `visitor ${JSON.stringify(visit)}`;
  const number = Number((sessionStorage[key] ??= crypto.getRandomValues(new Uint32Array(1))[0]));
  const response = await fetch("/api/admission", {
    method: "POST",
    body: JSON.stringify({ number, ...visit }),
  });
  if (!response.ok) throw new (response.status === 400 ? Refusal : Error)(await response.text());
  return response.json();
}
