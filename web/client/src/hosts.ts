// The hosts to which a player may show their ticket.
//
// A gate names the player's partner, and a thief who has that gate's key could name a host of their own, for which
// any authority would sign. So the login service has the last word: the partner's host must be on its list of gates.
import type { Admission } from "./admission.js";

/** Plainly `host:port`, which no parser could read in another way. */
const ADDRESS = /^([\w-][\w.-]*|\[[\da-f:.]+\]):\d+$/;

const hostOf = (address: string) => ADDRESS.exec(address.toLowerCase())?.[1];
/** An entry such as `*.gates.example.com` allows hosts, and is not itself a gate. */
const isPattern = (gate: string) => gate.startsWith("*.");

export function gatesToDial({ gates }: Admission): string[] {
  return gates.filter((gate) => !isPattern(gate));
}

/** Any port will do, as a certificate names none. */
export function isListed({ gates }: Admission, address: string): boolean {
  const host = hostOf(address);
  if (host === undefined) return false;
  return gates.some((gate) =>
    isPattern(gate) ? host.endsWith(gate.slice(1).toLowerCase()) : host === hostOf(gate),
  );
}

/** If the certificate is pinned, only a gate can finish a handshake. */
export function mayDial(admission: Admission, address: string): boolean {
  return Boolean(admission.certificates?.length) || isListed(admission, address);
}
