// A restore shows every player out, and then gives the last seconds' cues again. The way back in is a reload.
const KEY = "cuesHad";

export function keepCuesHad(bytes: Uint8Array): void {
  sessionStorage.setItem(KEY, bytes.join());
}

/** Only the next page gets them. */
export function takeCuesHad(): Uint8Array | undefined {
  const kept = sessionStorage.getItem(KEY);
  sessionStorage.removeItem(KEY);
  return kept === null ? undefined : Uint8Array.from(kept.split(","), Number);
}
