import type { Purpose } from "../wire/up.js";
import { MS } from "./units.js";

/** After that the old ticket is shown again, and refused as any other. */
export const RENEWED_WITHIN: number = 3_000 * MS;

/**
 * Making a partner the player's own gate, with a ticket that may have expired or lost its key since it was last shown.
 * The partner then goes on covering while another is fetched.
 */
export class Promotion {
  canRenew = false;
  /** The last attempt that was told to renew. */
  refused = 0;
  needsTicket = false;

  purpose(attempt: number, toPartner: boolean, lastInput: number): Purpose {
    return {
      purpose: toPartner && this.canRenew && this.refused !== attempt ? "Promote" : "Resume",
      lastInput,
    };
  }
}
