import type { Welcome } from "../wire/down.js";
import type { Standby } from "./standby.js";
import { clamp, MS, NEVER } from "./units.js";
import type { Deadlines } from "./watch.js";

/** Beyond the usual patience with a silent gate. From 300 ms away, that still leaves time to be back in 2 s. */
const COVERED_GRACE = 200 * MS;
/** Nearly as long as a gate may be silent. A bad line often loses a few frames in a row. */
const STILL_HEARD_FOR = 550 * MS;

/**
 * Something to do to the player's connections. With `switch` and `move` the standby becomes the present one.
 * With `move` the present one becomes the old one, so that no input is late and the player is covered until they have
 * a partner again. With `retireStandby` the standby does. With `hangUp` all are closed, as the player is far back in the queue.
 */
export type ConnectionAction =
  "dial" | "dialStandby" | "dropStandby" | "switch" | "move" | "retireStandby" | "dropOld" | "hangUp";

/** The present connection. One that is `unused` is there, and the player wants nothing of it. */
export type Line =
  | { is: "none" | "unused" | "seated" }
  | {
      is: "greeting";
      isOpen: boolean;
      /** It was the player's partner, and so takes inputs before its welcome. */
      takesInputs: boolean;
      helloDue: number;
      welcome?: Welcome;
    };

/** All that decides when to dial, and when to change gate. */
export interface SessionStatus extends Deadlines {
  line: Line;
  standby: Standby;
  /** When the present gate was last heard, and when it first asked the player to move. */
  heard: number | undefined;
  askedToMove: number | undefined;
  hasNeedlessOldSeat: boolean;
  isOldSeatCovering: boolean;
  mustHangUp: boolean;
  awayUntil: number;
  hasBody: boolean;
  isJoining: boolean;
  blindFrom: number;
  hasShown: boolean;
  cutOffSince: number | undefined;
  roundTrip: number;
}

/** What may have to be done, and from when. Of two that are due, the first goes first. */
export function connectionActions(standing: SessionStatus): [number, ConnectionAction][] {
  const { line, standby, heard, askedToMove, roundTrip, doubt, giveUp } = standing;
  const wantsGate = giveUp !== NEVER;
  const dropOld: [number, ConnectionAction] = standing.mustHangUp
    ? [0, "hangUp"]
    : [standing.hasNeedlessOldSeat ? 0 : NEVER, "dropOld"];
  if (!standby.call) {
    const dialStandby = wantsGate
      ? Math.max(standby.dialDue(askedToMove ?? doubt), standing.awayUntil)
      : NEVER;
    return [dropOld, [giveUp, "dial"], [dialStandby, "dialStandby"]];
  }
  const served = line.is === "seated" && askedToMove === undefined ? heard : undefined;
  const drop = wantsGate ? standby.dropDue(roundTrip, served) : 0;
  const redial = standby.redialDue(roundTrip, standing.cutOffSince);
  return [dropOld, redial < drop ? [redial, "dialStandby"] : [drop, "dropStandby"], change(standing)];
}

export function dueConnectionAction(
  now: number,
  standing: SessionStatus,
  handshakeTrips: number,
): ConnectionAction | undefined {
  const connectionAction = connectionActions(standing).find(([due]) => due <= now)?.[1];
  const { line, standby, heard = -Infinity, roundTrip } = standing;
  if (connectionAction === "dropStandby" && line.is === "seated" && standby.isReplaced)
    return "retireStandby";
  if (connectionAction !== "switch") return connectionAction;
  // A standby that should have been heard by now may be dead, or queued. It goes on racing a new try.
  // Not so a partner that is still being dialled as the old seat covers. It would be hung up, and is the nearest to ready.
  const isDialled = standing.isOldSeatCovering && standby.naming.isDialling;
  if (standby.call!.wordDue(now, roundTrip, handshakeTrips) <= now && !isDialled) return "dial";
  // A gate that only fails to answer goes on sending final ticks until another has taken over.
  return line.is === "seated" && now < heard + STILL_HEARD_FOR ? "move" : "switch";
}

function change(standing: SessionStatus): [number, ConnectionAction] {
  const { line, standby, heard, askedToMove = NEVER, blindFrom, doubt, giveUp } = standing;
  const { ready, awaits, isOpen, coversUntil, hasCovered, isAtEase } = standby.call!;
  // A gate that is leaving still serves, so there is time to hear that the other is sound.
  if (line.is === "seated" && standby.call!.isSoundAfter(askedToMove)) return [0, "move"];
  // A newcomer who is sent on joins there.
  if (standing.isJoining && askedToMove < NEVER && ready === undefined && awaits !== undefined)
    return [0, "switch"];
  // A body's first provisional state comes long before its first final tick.
  const isInUse = line.is === "seated" || line.is === "greeting";
  if (isInUse && ready !== undefined && hasCovered && !standing.hasShown) return [0, "switch"];
  if (line.is === "seated") {
    // A gate that answers and shows nothing is at fault if its partner has something to show.
    if (blindFrom < Math.min(coversUntil, giveUp)) return [blindFrom, "switch"];
    // A partner would have stepped in for a gate that had failed, so it is probably the line.
    if (ready !== undefined && isAtEase) return [giveUp + COVERED_GRACE, "switch"];
    // While its partner covers, a gate that has only stalled is given time to come back.
    return [clamp(coversUntil, giveUp, giveUp + COVERED_GRACE), "switch"];
  }
  if (line.is !== "greeting") return [giveUp, "switch"];
  // Of two that race, the first to open wins.
  if (isOpen && heard === undefined) return [line.isOpen ? doubt : 0, "switch"];
  // So would a newcomer's.
  return [ready === undefined || (isAtEase && !standing.hasBody) ? giveUp : doubt, "switch"];
}
