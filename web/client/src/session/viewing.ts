import { CrowdDecoder } from "../crowd/decoder.js";
import type { Showing } from "../crowd/showing.js";
import type { CrowdPacket } from "../wire/crowd.js";
import type { Up } from "../wire/up.js";
import { divide, MS, NEVER } from "./units.js";

/** A `Watch` takes a ride after the first of these, and goes alone after the second. */
const RIDES_AFTER = 200 * MS;
const GOES_AFTER = 600 * MS;
/** The same while there is news. It is told twice more, as it may be lost. */
const NEWS_RIDES_AFTER = 50 * MS;
const NEWS_GOES_AFTER = 100 * MS;
const TELLINGS = 3;
/** A message is taken for lost once one this much later has come. */
const OVERTAKEN_BY = 2n;
/** A partner that covers is asked for the whole crowd once the player's gate has been silent for this long, and then as often. */
const STAND_IN_AFTER = 100 * MS;
/** The partner must have been heard for this much of that, or the silence may have been the line's. */
const HEARD_ALONE_FOR = 50 * MS;
const ALL = (1n << 64n) - 1n;

/** What the player wants to be sent, and telling the gate what has come. That rides with other packets where it can. */
export class Viewing {
  #budgetKbit = 300;
  #camera: number[] | null = null;
  #decoder: CrowdDecoder | undefined;
  /** Of the present gate: the highest serial, when it came, and which of those before it have. */
  #heard: { serial: number; came: number; heard: bigint } | undefined;
  #told = 0;
  /** How many more times news is to be told. */
  #tellings = 0;
  #hasAsked = false;
  /** Until then, what is said to the partner asks it for the whole crowd. */
  #asksPartnerUntil = 0;
  /** The partner's first frame since the player's gate was last heard. */
  #coveredSince = 0;

  /** When it needs a packet of its own. */
  get due(): number {
    if (!this.#hasAsked) return NEVER;
    return this.#tellings === TELLINGS ? 0 : this.#told + (this.#tellings > 0 ? NEWS_GOES_AFTER : GOES_AFTER);
  }

  get hasLowerBudget(): boolean {
    return this.#budgetKbit < 300;
  }

  setBudget(kbit: number): void {
    [this.#budgetKbit, this.#hasAsked, this.#tellings] = [kbit, true, TELLINGS];
  }

  setWantsCrowd(wants: boolean): void {
    this.#decoder = wants ? (this.#decoder ?? new CrowdDecoder()) : undefined;
    [this.#hasAsked, this.#tellings] = [true, TELLINGS];
  }

  /** In a view's steps. */
  setCamera(camera: number[] | null): void {
    [this.#camera, this.#hasAsked] = [camera, true];
  }

  onNewGate(): void {
    [this.#heard, this.#tellings] = [undefined, TELLINGS];
  }

  /** What the gate was told before this, it had no seat for. */
  onWelcome(): void {
    this.#tellings = TELLINGS;
  }

  onPacket(now: number, attempt: number, packet: CrowdPacket): Showing[] {
    if (packet.attempt === (attempt & 0xff)) {
      const last = (this.#heard ??= { serial: 0xffff, came: now, heard: ALL });
      const ahead = BigInt.asIntN(16, BigInt(packet.serial - last.serial));
      if (ahead > 0) {
        this.#heard = { serial: packet.serial, came: now, heard: ((last.heard << ahead) | 1n) & ALL };
        if (~this.#heard.heard & (((1n << ahead) - 1n) << OVERTAKEN_BY) & ALL) this.#tellings = TELLINGS;
      } else {
        last.heard |= (1n << -ahead) & ALL;
      }
    }
    return this.#decoder?.receive(packet) ?? [];
  }

  /** The partner has sent a frame, and the player's gate was last `heard` then. Says whether to ask the partner for the whole crowd. */
  onCovered(now: number, heard: number): boolean {
    const wants = this.#decoder !== undefined && !this.hasLowerBudget;
    if (this.#coveredSince <= heard) this.#coveredSince = now;
    const isSilent = now >= Math.max(heard + STAND_IN_AFTER, this.#coveredSince + HEARD_ALONE_FOR);
    const isDue = wants && isSilent && now >= this.#asksPartnerUntil;
    // The player's gate may still be sending, and keeps the account.
    if (isDue) [this.#asksPartnerUntil, this.#tellings] = [now + STAND_IN_AFTER, TELLINGS];
    return isDue;
  }

  /** Receipts are only for the player's own gate. */
  onPartnersPacket(packet: CrowdPacket): Showing[] {
    return this.#decoder?.receive(packet) ?? [];
  }

  /** A partner needs only the budget, unless it is to stand in. */
  forPartner(now: number, attempt: number): Up[] {
    if (this.#decoder && now < this.#asksPartnerUntil) {
      const wish = { budgetKbit: this.#budgetKbit, wantsCrowd: true, camera: this.#camera };
      return [{ kind: "Watch", attempt, ...wish, receipt: null, holdings: this.#decoder.holdings }];
    }
    return this.hasLowerBudget ? [this.#bare(attempt)] : [];
  }

  /** For the packet of a hello that no other `Watch` goes with, so that a lower budget holds from the first frame. */
  withBudget(packet: Up[]): Up[] {
    const has = (kind: Up["kind"]) => packet.some((it) => it.kind === kind);
    return this.hasLowerBudget && has("Hello") && !has("Watch") ? [...packet, this.#bare(0)] : packet;
  }

  #bare(attempt: number): Up {
    const wish = { budgetKbit: this.#budgetKbit, wantsCrowd: false, camera: null };
    return { kind: "Watch", attempt, ...wish, receipt: null, holdings: null };
  }

  /** `hasRide` if the packet is going anyway. */
  take(now: number, attempt: number, hasRide: boolean): Up[] {
    const last = this.#heard;
    const ridesAfter = this.#tellings > 0 || !last ? NEWS_RIDES_AFTER : RIDES_AFTER;
    if (now < this.due && !(this.#hasAsked && hasRide && now >= this.#told + ridesAfter)) return [];
    [this.#told, this.#tellings] = [now, Math.max(0, this.#tellings - 1)];
    const waitedMs = last ? Math.min(0xffff, divide(Math.max(0, now - last.came), MS)) : 0;
    const wish = {
      budgetKbit: this.#budgetKbit,
      wantsCrowd: this.#decoder !== undefined,
      camera: this.#camera,
    };
    const receipt = last ? { serial: last.serial, waitedMs, heard: last.heard } : null;
    return [{ kind: "Watch", attempt, ...wish, receipt, holdings: this.#decoder?.holdings ?? null }];
  }
}
