const ANSWERED_WITHIN_MS = 20_000;

/** One of a broadcast's files. `folder` is a whole URL that ends in a slash. */
export async function fetchFile(folder: string, name: string, options: RequestInit): Promise<Response> {
  const signals = [AbortSignal.timeout(ANSWERED_WITHIN_MS), ...(options.signal ? [options.signal] : [])];
  const response = await fetch(new URL(name, folder), { ...options, signal: AbortSignal.any(signals) });
  if (!response.ok) throw new Error(`the server answered ${response.status}`);
  return response;
}
