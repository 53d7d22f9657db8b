import { tabStorage } from "./tab-storage.js";

// A restore shows every player out, and then gives the last seconds' cues again. The way back in is a reload.
const KEY = "cuesHad";

export function keepCuesHad(bytes: Uint8Array): void {
  tabStorage.set(KEY, bytes.join());
}

/** Only the next page gets them. */
export function takeCuesHad(): Uint8Array | undefined {
  const kept = tabStorage.get(KEY);
  tabStorage.remove(KEY);
  return kept === undefined ? undefined : Uint8Array.from(kept.split(","), Number);
}
