import type { Dial, Line, Route, Transport } from "./line/line.js";
import type { Errand } from "./session/session.js";

export type Role = "present" | "standby" | "old";

export interface Connection {
  gate: string;
  line: Line;
  /** Once it is open. */
  transport?: Transport;
}

/** What connections report, each under the role that it has by then. */
interface Listener {
  opened(role: Role): void;
  received(role: Role, packet: Uint8Array): void;
  closed(role: Role): void;
}

const ROLES = ["present", "standby", "old"] as const;

/** A player's connections, and which gate is dialled next. */
export class Switchboard {
  readonly calls: Partial<Record<Role, Connection>> = {};
  /** The gate to dial next, if the present one has named it. */
  named: string | undefined;
  #turn = Math.floor(Math.random() * 2 ** 16);

  constructor(
    private readonly dial: Dial,
    private readonly listener: Listener,
  ) {}

  run(errand: Errand, gates: string[], trust: Omit<Route, "gate">): void {
    if (errand === "dropStandby") this.hangUp("standby");
    if (errand === "move") this.#recast("present", "old");
    if (errand === "move" || errand === "switch") this.#recast("standby", "present");
    if (errand === "dial") this.#call("present", { ...trust, gate: this.#pick(gates) });
    if (errand === "dialStandby") this.#call("standby", { ...trust, gate: this.#pick(gates) });
  }

  /** All of them, unless some are named. */
  hangUp(...roles: Role[]): void {
    for (const role of roles.length > 0 ? roles : ROLES) {
      this.calls[role]?.line.close();
      delete this.calls[role];
    }
  }

  #recast(from: Role, to: Role): void {
    this.hangUp(to);
    this.calls[to] = this.calls[from];
    delete this.calls[from];
  }

  /** The next of the list that is not in use. If all are, one address may still be many gates'. */
  #pick(gates: string[]): string {
    const named = this.named;
    this.named = undefined;
    const isUsed = (gate: string) => ROLES.some((role) => this.calls[role]?.gate === gate);
    const inTurn = gates.map((_, nth) => gates[(this.#turn + 1 + nth) % gates.length]!);
    const free = Math.max(
      0,
      inTurn.findIndex((gate) => !isUsed(gate)),
    );
    this.#turn += 1 + free;
    return named ?? inTurn[free]!;
  }

  #call(role: Role, route: Route): void {
    const tell = (news: (role: Role) => void) =>
      ROLES.filter((it) => this.calls[it] === connection).forEach(news);
    this.hangUp(role);
    const line = this.dial(route, {
      opened: (transport) => {
        connection.transport = transport;
        tell((role) => this.listener.opened(role));
      },
      received: (packet) => tell((role) => this.listener.received(role, packet)),
      closed: () => tell((role) => this.listener.closed(role)),
    });
    const connection: Connection = (this.calls[role] = { gate: route.gate, line });
  }
}
