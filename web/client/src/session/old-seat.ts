import type { Up } from "../wire/up.js";
import { MS, NEVER } from "./units.js";

/** The new gate's first frame follows the hello by two of these or more, so one `Hush` may be lost. */
const TELL_EVERY = 20 * MS;
/** `Cover` has no reply. It is told so many times at that pace, and then often enough that a draining gate waits. */
const QUICK_TELLINGS = 4;
const REMIND_EVERY = 500 * MS;

/**
 * The player's third connection, which is kept only while they change gate or partner. It goes to the gate that they are
 * moving from, or to a partner that has been replaced. Either covers for their gate until they have reached its new partner.
 */
export class OldSeat {
  /** The gate that it is to cover for, if it must be told and that is known. */
  #gate: number | undefined;
  #tellings = 0;

  /** One that is hushed takes inputs and sends final ticks, until the new gate's welcome. */
  private constructor(
    public duty: "hushed" | "covers" | "over",
    private readonly attempt: number,
    private tellDue: number,
    private readonly mayCover: boolean,
  ) {}

  static ofGate(attempt: number, hushDue: number, mayCover: boolean): OldSeat {
    return new OldSeat("hushed", attempt, hushDue, mayCover);
  }

  static ofPartner(): OldSeat {
    return new OldSeat("covers", 0, NEVER, true);
  }

  /** Whether it was the player's own gate. */
  get wasOwn(): boolean {
    return this.attempt !== 0;
  }

  get due(): number {
    const tells = this.duty === "hushed" || (this.duty === "covers" && this.#gate !== undefined);
    return tells ? this.tellDue : NEVER;
  }

  /** One that was covering has done so for an earlier gate. */
  onWelcome(now: number): void {
    [this.duty, this.tellDue] = [this.duty === "hushed" && this.mayCover ? "covers" : "over", now];
  }

  /** The present gate has said which it is. */
  onNamed(gate: number): void {
    if (this.wasOwn && (this.duty === "hushed" || this.#gate === undefined)) this.#gate = gate;
  }

  takeDue(now: number): Up[] {
    if (now < this.due) return [];
    const [{ attempt }, gate] = [this, this.duty === "covers" ? this.#gate : undefined];
    if (gate !== undefined) this.#tellings++;
    this.tellDue = now + (this.#tellings < QUICK_TELLINGS ? TELL_EVERY : REMIND_EVERY);
    return [gate === undefined ? { kind: "Hush", attempt } : { kind: "Cover", attempt, gate }];
  }
}
