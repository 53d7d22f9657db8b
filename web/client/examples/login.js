// The part of a login service that issues tickets. It needs nothing but Node.
import { sign } from "node:crypto";

/**
 * @param {string} key The Ed25519 private key, as PEM.
 * @param {string | bigint} player Any id of up to 255 bytes. The same one leads back to the same body.
 * @param {string} area A zone's name.
 * @param {{ role?: string, passes?: string[], name?: string, look?: string, beside?: string, beside_number?: string | number }} who
 */
export function issueTicket(key, player, area, who = {}) {
  const claims = { sub: String(player), exp: Math.floor(Date.now() / 1000) + 3600, area, ...who };
  const parts = [{ alg: "EdDSA", typ: "JWT" }, claims].map((part) => Buffer.from(JSON.stringify(part)));
  const signed = parts.map((part) => part.toString("base64url")).join(".");
  return `${signed}.${sign(null, Buffer.from(signed), key).toString("base64url")}`;
}
