import type { Down } from "../wire/down.js";
import { PARTNER_STATES, type PartnerState } from "../wire/up.js";

export type Partner = Extract<Down, { kind: "Partner" }>;

/** The partner that the player's gate has named, and what the gate is told of it. The standby is dialled there. */
export class Naming {
  /** The present gate's number, which the partner needs to know whom to watch. */
  gate = 0;
  /** The gate has not been told of the latest change. */
  #isNews = false;
  /** It was last told that the player has a former gate or partner. */
  #hasToldOfFormer = false;
  /** Of the latest name from the present gate, or 0. */
  #serial = 0;
  /** Empty if the gate has no partner to offer. */
  #address = "";
  #state: PartnerState = "Dialling";

  /** Where to dial, unless that has been tried and has failed. */
  get address(): string | undefined {
    return this.#address && this.#state !== "Unreachable" ? this.#address : undefined;
  }

  /** Whether a partner has been named, and neither reached nor given up. */
  get isDialling(): boolean {
    return this.#address !== "" && this.#state === "Dialling";
  }

  /** Returns whether it is a new name, which ends the use of any earlier partner. */
  hear({ serial, gate, address }: Partner): boolean {
    const isNew = serial > this.#serial;
    if (isNew) [this.#serial, this.gate, this.#address, this.#state] = [serial, gate, address, "Dialling"];
    [this.#isNews, this.#hasToldOfFormer] = [true, this.#hasToldOfFormer && !isNew];
    return isNew;
  }

  advance(state: PartnerState): void {
    if (PARTNER_STATES.indexOf(state) > PARTNER_STATES.indexOf(this.#state))
      [this.#state, this.#isNews] = [state, true];
  }

  isNews(hasFormer: boolean): boolean {
    return this.#isNews && !(hasFormer && this.#hasToldOfFormer);
  }

  /** The latest name's serial, and how it stands. */
  get standing(): { serial: number; partner: PartnerState } {
    return { serial: this.#serial, partner: this.#state };
  }

  /** A gate takes no name as confirmed while the player has a former gate or partner, so it must be told again. */
  noteTold(hasFormer: boolean): void {
    [this.#isNews, this.#hasToldOfFormer] = [this.#isNews && hasFormer, hasFormer];
  }
}
