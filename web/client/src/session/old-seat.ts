import { MS, NEVER } from "./units.js";

/** The new gate's first frame follows the hello by two of these or more, so one `Roles` may be lost. */
const TELL_EVERY = 20 * MS;
/** `Roles` has no reply. A gate that is to cover is told so many times at that pace, and then often enough that a draining gate waits. */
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
    /** It was the player's own gate. */
    readonly wasOwn: boolean,
    private tellDue: number,
    private readonly mayCover: boolean,
  ) {}

  static ofGate(hushDue: number, mayCover: boolean): OldSeat {
    return new OldSeat("hushed", true, hushDue, mayCover);
  }

  static ofPartner(): OldSeat {
    return new OldSeat("covers", false, NEVER, true);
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

  get coversFor(): number | undefined {
    return this.duty === "covers" ? this.#gate : undefined;
  }

  /** Whether it is time to tell it the roles, which is then taken to be done. */
  tell(now: number): boolean {
    if (now < this.due) return false;
    if (this.coversFor !== undefined) this.#tellings++;
    this.tellDue = now + (this.#tellings < QUICK_TELLINGS ? TELL_EVERY : REMIND_EVERY);
    return true;
  }
}
