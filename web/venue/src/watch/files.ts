import type { BroadcastIndex } from "quayside-client";

const FORMATS = [1, 2];
const ANSWERED_WITHIN_MS = 20_000;
/** For a file that is listed, but not found. The archives' folders are up to 0.3 s apart. */
const NOT_FOUND = { tries: 4, restMs: 200 };

/** `folder` is a whole URL that ends in a slash. */
function fetchFile(folder: string, name: string, options: RequestInit): Promise<Response> {
  const signals = [AbortSignal.timeout(ANSWERED_WITHIN_MS), ...(options.signal ? [options.signal] : [])];
  return fetch(new URL(name, folder), { ...options, signal: AbortSignal.any(signals) });
}

function checked(response: Response): Response {
  if (!response.ok) throw new Error(`the server answered ${response.status}`);
  return response;
}

/**
 * A clip or a venue. One archive's index may list it before another's folder has it, and a cache may keep that 404 for
 * minutes. So each further try has a query of its own, which viewers who try at the same time share.
 */
export async function fetchListed(folder: string, name: string, signal: AbortSignal): Promise<Uint8Array> {
  let response = await fetchFile(folder, name, { signal });
  for (let tries = 1; response.status === 404 && tries < NOT_FOUND.tries; tries++) {
    await new Promise((wake) => setTimeout(wake, NOT_FOUND.restMs));
    response = await fetchFile(folder, `${name}?at=${Math.floor(Date.now() / NOT_FOUND.restMs)}`, { signal });
  }
  return new Uint8Array(await checked(response).arrayBuffer());
}

/** Fetches `index.json`, again and again. */
export class IndexReader {
  #cache: RequestCache = "default";

  constructor(private readonly folder: string) {}

  /** Also gives the server's time. */
  async read(): Promise<[index: BroadcastIndex, dateMs: number]> {
    const response = await fetchFile(this.folder, "index.json", { cache: this.#cache });
    // `no-store` makes every cache on the way ask the origin. It is needed only where the browser could keep an index.
    const isAlwaysChecked = /\b(max-age=0|no-cache|no-store)\b/.test(
      response.headers.get("cache-control") ?? "",
    );
    this.#cache = isAlwaysChecked ? "default" : "no-store";
    const index: BroadcastIndex = await checked(response).json();
    if (!FORMATS.includes(index.format)) throw new Error("it is of another format than this page");
    return [index, Date.parse(response.headers.get("date") ?? "") || Date.now()];
  }
}
