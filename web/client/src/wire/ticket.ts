// What a ticket says, unchecked: for its holder, who has no key to check it with.

function claimsOf(ticket: string): { exp: number; role?: string | null } | undefined {
  try {
    return JSON.parse(atob(ticket.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"))) ?? undefined;
  } catch {
    return undefined;
  }
}

/** In milliseconds since 1970, or never if the ticket cannot be read. */
export function expiryOf(ticket: string): number {
  return (claimsOf(ticket)?.exp ?? 0) * 1000 || Infinity;
}

export function roleOf(ticket: string): string | undefined {
  const claims = claimsOf(ticket);
  return claims && (claims.role ?? "fan");
}
