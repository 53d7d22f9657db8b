import type { Admission } from "./admission.js";
import { gatesToDial, isListed } from "./hosts.js";
import type { Dial, Line, Route, Transport } from "./line/line.js";
import type { ConnectionAction } from "./session.js";

export type ConnectionRole = "present" | "standby" | "old";

export interface Connection {
  gate: string;
  line: Line;
  /** Once it is open. */
  transport?: Transport;
  /** When it was dialled or became the player's own, and when it was last heard. */
  since: number;
  heard: number;
}

/** What connections report, each under the role that it has by then. */
interface Listener {
  opened(role: ConnectionRole): void;
  received(role: ConnectionRole, packet: Uint8Array): void;
  closed(role: ConnectionRole): void;
  /** A connection has ended, or been given up, before it opened. */
  unreachable(): void;
}

export const ROLES = ["present", "standby", "old"] as const;
/** A WebTransport connection that is given up as young as this, and as silent, may have been cut by a firewall. */
const YOUNG_FOR_MS = 10_000;
const SILENT_AFTER_MS = 300;
/** So many in a row are no chance. A line that goes down takes only two: the gate's and the partner's. */
const CUTS_BEFORE_WEBSOCKET = 3;
/** The player may be on another network by then. */
const PREFER_WEBSOCKET_FOR_MS = 10 * 60_000;

/** A player's connections, and which gate is dialled next. */
export class Switchboard {
  readonly calls: Partial<Record<ConnectionRole, Connection>> = {};
  #turn = Math.floor(Math.random() * 2 ** 16);
  #cuts = 0;
  #prefersWebSocketUntil = 0;

  constructor(
    private readonly dial: Dial,
    private readonly listener: Listener,
  ) {}

  /** A standby is dialled at `partner`, if the player's gate has named one. */
  run(connectionAction: ConnectionAction, admission: Admission, partner?: string): void {
    const [gates, { certificates = [], plainWebSocket = false }] = [gatesToDial(admission), admission];
    const now = performance.now();
    if (connectionAction === "dial" || connectionAction === "switch") this.#learnFromFailure(now);
    const way = { certificates, plainWebSocket, prefersWebSocket: now < this.#prefersWebSocketUntil };
    if (connectionAction === "dropStandby") this.hangUp("standby");
    if (connectionAction === "hangUp") this.hangUp();
    if (connectionAction === "dropOld") this.hangUp("old");
    if (connectionAction === "retireStandby") this.#changeRole("standby", "old", now);
    if (connectionAction === "move") this.#changeRole("present", "old", now);
    if (connectionAction === "move" || connectionAction === "switch")
      this.#changeRole("standby", "present", now);
    if (connectionAction === "dial")
      this.#call("present", { ...way, gate: this.#pick(gates, "present") }, now);
    if (connectionAction !== "dialStandby") return;
    const caution = partner && !isListed(admission, partner) && { mustPin: true, plainWebSocket: false };
    this.#call("standby", { ...way, ...caution, gate: partner ?? this.#pick(gates, "standby") }, now);
  }

  /** All of them, unless some are named. */
  hangUp(...roles: ConnectionRole[]): void {
    for (const role of roles.length > 0 ? roles : ROLES) {
      this.calls[role]?.line.close();
      delete this.calls[role];
    }
  }

  #learnFromFailure(now: number): void {
    const { present } = this.calls;
    if (present && !present.transport) this.listener.unreachable();
    if (present?.transport !== "WebTransport") return;
    const isCut = now < present.since + YOUNG_FOR_MS && now > present.heard + SILENT_AFTER_MS;
    this.#cuts = isCut ? this.#cuts + 1 : 0;
    if (this.#cuts >= CUTS_BEFORE_WEBSOCKET) this.#prefersWebSocketUntil = now + PREFER_WEBSOCKET_FOR_MS;
  }

  #changeRole(from: ConnectionRole, to: ConnectionRole, now: number): void {
    this.hangUp(to);
    this.calls[to] = this.calls[from] && Object.assign(this.calls[from], { since: now });
    delete this.calls[from];
  }

  /**
   * The next of the list that is not in use. If all are, one address may still be many gates'. The old connection is kept
   * until a welcome, dead or not, so it does not keep the player from the only gate that could give one.
   */
  #pick(gates: string[], purpose: ConnectionRole): string {
    const rivals = ROLES.filter((role) => role !== "old" || purpose !== "present");
    const isUsed = (gate: string) => rivals.some((role) => this.calls[role]?.gate === gate);
    const inTurn = gates.map((_, nth) => gates[(this.#turn + 1 + nth) % gates.length]!);
    const free = Math.max(
      0,
      inTurn.findIndex((gate) => !isUsed(gate)),
    );
    this.#turn += 1 + free;
    return inTurn[free]!;
  }

  #call(role: ConnectionRole, route: Route, now: number): void {
    const tell = (news: (role: ConnectionRole) => void) =>
      ROLES.filter((it) => this.calls[it] === connection).forEach(news);
    this.hangUp(role);
    const line = this.dial(route, {
      opened: (transport) => {
        connection.transport = transport;
        tell((role) => this.listener.opened(role));
      },
      received: (packet) => {
        connection.heard = performance.now();
        tell((role) => this.listener.received(role, packet));
      },
      closed: () => {
        if (!connection.transport) this.listener.unreachable();
        tell((role) => this.listener.closed(role));
      },
    });
    const connection: Connection = (this.calls[role] = { gate: route.gate, line, since: now, heard: 0 });
  }
}
