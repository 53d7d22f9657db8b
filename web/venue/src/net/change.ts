import { type Admission, ADVICE, Client } from "quayside-client";
import type { Link } from "./link.js";

const ANSWERED_WITHIN_MS = 20_000;

/**
 * Gets a player who is inside a place as somebody else, which the next page then takes over. The venue takes the old
 * body only once it can give a new one. So if this is refused, with a sentence to show, the player is still in.
 */
export async function changeInto(
  admission: Admission,
  role: string,
  link: Link,
  hasBody: boolean,
): Promise<void> {
  const client = new Client(admission);
  await new Promise<void>((resolve, reject) => {
    setTimeout(() => reject(new Error("The venue did not answer. Try again.")), ANSWERED_WITHIN_MS);
    client.subscribe((update) => {
      if (update.kind === "turnedAway" || update.kind === "ended") reject(new Error(ADVICE[update.reason]));
      if (update.kind === "connected") resolve();
    });
  }).finally(() => client.close());
  // A spectator's seat replaces no body, which would stand there for 90 s.
  if (hasBody && role === "spectator")
    await new Promise<void>((resolve) => {
      setTimeout(resolve, ANSWERED_WITHIN_MS);
      link.subscribe(({ kind }) => (kind === "left" || kind === "ended" || kind === "gaveUp") && resolve());
      link.leave();
    });
}
