/** In milliseconds since 1970, or never if the ticket cannot be read. It is unchecked, as its holder has no key. */
export function expiryOf(ticket: string): number {
  try {
    const claims = JSON.parse(atob(ticket.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/")));
    return claims.exp * 1000 || Infinity;
  } catch {
    return Infinity;
  }
}
