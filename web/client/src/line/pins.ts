// Certificates that are accepted by their hash.

/** How a client that can choose its TLS protocols asks a gate for a certificate, and for how many at most. */
const PIN_PROTOCOL = "quayside-pin/";
const MOST_PINS_NAMED = 4;

/** As 64 small hex digits. It is also taken as `openssl x509 -fingerprint -sha256` or a browser shows it. */
export function readHash(text: string): string {
  const digits = text.replace(/^.*Fingerprint=|[:\s]/g, "").toLowerCase();
  if (/^[\da-f]{64}$/.test(digits)) return digits;
  throw new RangeError(`A certificate's hash is its SHA-256 in 64 hex digits, not ${JSON.stringify(text)}.`);
}

/** A gate that has ever had one of these certificates then shows it, and not its present one. */
export function protocolsAskingFor(hashes: string[]): string[] {
  return hashes.slice(0, MOST_PINS_NAMED).map((hash) => PIN_PROTOCOL + hash);
}
