import type { Standing, Stub } from "../wire/down.js";
import type { Purpose } from "../wire/up.js";

/** A player who need not ask again for this long hangs up meanwhile. */
export const HANG_UP_FROM_MS = 10_000;

/** The venue may make a body for up to a second after a waiting player's last hello. */
export const MAY_ENTER_FOR_MS = 1_500;

/** Where a player stands in the queue. */
export interface QueuePlace {
  /** The next to get in has place 1. */
  place: number;
  /** A guess, by how fast the queue has lately moved. There is none if it has not. */
  waitMs: number | undefined;
}

/** Waiting in the venue's queue. The venue keeps the place, so a session only has to say hello when it has been told to. */
export class Queueing {
  isWanted = false;
  /** What the present gate last said. */
  isCalled: boolean | undefined;
  /** A hello has been written in the present attempt. */
  hasKnocked = false;
  mustHangUp = false;
  /** No gate is dialled before this. */
  awayUntil = 0;
  place: QueuePlace | undefined;
  /** The earliest that a gate has given since the venue last told them their place. */
  stub: Stub | undefined;
  /** The session no longer asks to come in, but only whether it has. */
  isGivenUp = false;

  get purpose(): Purpose {
    if (this.isGivenUp) return { purpose: "Resume", lastInput: 0 };
    if (this.isWanted && this.stub) return { purpose: "QueueAgain", ...this.stub };
    return this.isWanted ? { purpose: "Queue" } : { purpose: "Join" };
  }

  keep({ came, mark }: Stub): void {
    if (!this.stub || came < this.stub.came) this.stub = { came, mark };
  }

  /** Returns the place, if that is news. */
  note({ place, waitS }: Standing): QueuePlace | undefined {
    const waitMs = waitS * 1000 || undefined;
    if (place === 0 || (place === this.place?.place && waitMs === this.place.waitMs)) return undefined;
    return (this.place = { place, waitMs });
  }
}
