import { call } from "./api";
import type { Board, Part } from "./board";
import { css, nodeColour } from "./colours";
import { byId, count, make, write } from "./dom";
import type { Lot } from "./overview";

interface Work {
  bodies: number;
  owns: number[];
  understudies: number[];
}

/** A tile for each process, and the calls on the one that is chosen. */
export class Parts {
  private readonly tiles = new Map<string, HTMLButtonElement>();
  private chosen: string | undefined;
  private refresh = () => {};

  constructor(private readonly onChoice: (name: string | undefined) => void) {
    const offer = (id: string, act: (name: string) => Promise<boolean>) => {
      byId(id).onclick = () => {
        const name = this.chosen!;
        this.choose(undefined);
        return act(name);
      };
    };
    offer("drain", (name) => call({ drain: name }, `${name} takes no more work, until it is restarted.`));
    offer("restart", (name) => call({ restart: name }, `${name} is leaving, to be started again.`));
    offer("kill", (name) => call({ kill: name }, `${name} is killed. It comes back in ten seconds.`));
  }

  show(board: Board, lots: Map<number, Lot>) {
    this.refresh = () => this.show(board, lots);
    const work = (part: Part) => workOf(part.name, board.cast, lots);
    // Among hundreds, those in trouble must not need looking for. Among few, tiles should hold still.
    const isUrgent = (part: Part) => board.parts.length > 32 && !isWell(part);
    const rank = (part: Part) => (isUrgent(part) ? 0 : isSim(part) ? 1 : 2);
    const tiles = board.parts
      .toSorted((a, b) => rank(a) - rank(b))
      .map((part) => this.tile(part, work(part)));
    const grid = byId("parts");
    const isSame = tiles.length === grid.children.length && tiles.every((it, at) => grid.children[at] === it);
    if (!isSame) grid.replaceChildren(...tiles);

    const { source, parts } = board;
    const ready = `${parts.filter(isWell).length} of ${parts.length} ready`;
    write("parts-words", source.kind === "live" ? ready : "assigned");
    const part = parts.find(({ name }) => name === this.chosen);
    write("chosen-words", part ? describe(part, work(part)) : "Choose a node to see its work.");
    byId("drain").hidden = part?.health !== "ready";
    byId("restart").hidden = !part || part.health === "down";
    byId("kill").hidden = byId("restart").hidden || source.kind !== "live" || !source.mayKill;
  }

  private choose(name: string | undefined) {
    this.chosen = name;
    this.onChoice(name);
    this.refresh();
  }

  private tile(part: Part, work: Work) {
    const { name } = part;
    const tile = this.tiles.get(name) ?? make("button", name, make("small"));
    this.tiles.set(name, tile);
    tile.onclick = () => this.choose(this.chosen === name ? undefined : name);
    Object.assign(tile, { value: name, ariaPressed: `${this.chosen === name}` });
    tile.dataset.health = part.alarm ? "alarm" : part.health;
    tile.toggleAttribute("data-sim", isSim(part));
    tile.style.setProperty("--colour", work.bodies ? css(nodeColour(name)) : null);
    write(tile.lastElementChild!, caption(part, work));
    return tile;
  }
}

const isSim = (part: Part) => part.name.startsWith("sim-");
const isWell = (part: Part) => !part.alarm && (part.health === "ready" || part.health === "unknown");

function workOf(name: string, cast: string[][], lots: Map<number, Lot>): Work {
  const peopled = [...lots.keys()].sort((a, b) => a - b);
  const owns = peopled.filter((lot) => cast[lot]?.[0] === name);
  const understudies = peopled.filter((lot) => cast[lot]?.includes(name, 1));
  return { owns, understudies, bodies: owns.reduce((sum, lot) => sum + lots.get(lot)!.bodies, 0) };
}

function caption(part: Part, work: Work) {
  if (!isWell(part)) return part.alarm ? "alarm" : part.health;
  if (work.bodies) return `${count(work.bodies)} bodies`;
  if (isSim(part)) return work.understudies.length ? "understudy" : "spare";
  const load = part.cores === null ? [] : [`${Math.round(100 * part.cores)}% CPU`];
  return [...load, ...(part.leads ? ["leads"] : [])].join(", ") || "ready";
}

function describe(part: Part, { owns, understudies }: Work) {
  const facts = [
    part.machine !== null && `machine ${part.machine}`,
    part.cores !== null && `${part.cores.toFixed(2)} cores`,
    owns.length > 0 && `owns lot ${owns.join(" and ")}`,
    understudies.length > 0 && `understudies ${understudies.join(" and ")}`,
    part.alarm,
  ];
  return `${part.name}: ${facts.filter(Boolean).join(", ") || "idle"}`;
}
