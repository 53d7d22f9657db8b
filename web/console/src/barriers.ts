import { call } from "./api";
import type { FloorPlan, Picked, Rebuild, Rect } from "./board";
import type { Point } from "./camera";
import { byId, write } from "./dom";

const THINNEST_METRES = 0.3;

const snap = (metres: number) => Math.round(metres * 10) / 10;
const clamp = (value: number, least: number, most: number) => Math.max(least, Math.min(value, most));

/** Dragging only makes a draft. Nothing reaches the venue until it is applied. */
export class Barriers {
  draft: { rect: Rect; picked?: Picked } | undefined;
  private drawing = false;

  constructor(private readonly changed: () => void) {
    byId("draw").onclick = () => this.arm(!this.drawing);
    byId("draft-cancel").onclick = () => this.propose(undefined);
    byId("draft-remove").onclick = () => this.apply({ remove: this.draft!.picked! });
    byId("draft-apply").onclick = () => {
      const { rect, picked } = this.draft!;
      return this.apply(picked ? { move: { ...picked, rect } } : { add: { rect } });
    };
  }

  cursorAt(place: Point, slack: number, venue: FloorPlan) {
    return this.drawing ? "crosshair" : this.at(place, slack, venue) ? "move" : "grab";
  }

  /** What a drag from here does, if it is about a barrier. */
  grab(from: Point, slack: number, venue: FloorPlan): ((to: Point) => void) | undefined {
    if (this.drawing) {
      this.arm(false);
      return (to) => this.propose({ rect: spanned(from, to, venue.size) });
    }
    const held = this.at(from, slack, venue);
    if (!held) return undefined;
    this.propose(held);
    return (to) => this.propose({ ...held, rect: shifted(held.rect, from, to, venue.size) });
  }

  private at([x, y]: Point, slack: number, venue: FloorPlan) {
    const all = [
      ...venue.blocks.map((rect, block) => ({ rect, picked: { block, was: rect } })),
      ...(this.draft ? [this.draft] : []),
    ];
    return all.findLast(({ rect: [west, south, east, north] }) => {
      return x > west - slack && x < east + slack && y > south - slack && y < north + slack;
    });
  }

  private arm(drawing: boolean) {
    this.drawing = drawing;
    byId("draw").ariaPressed = `${drawing}`;
  }

  private propose(draft: Barriers["draft"]) {
    this.draft = draft;
    byId("draft").hidden = !draft;
    byId("draft-remove").hidden = !draft?.picked;
    if (draft) {
      const [west, south, east, north] = draft.rect;
      const name = draft.picked ? `Block ${draft.picked.block}` : "New barrier";
      const size = `${snap(east - west)} × ${snap(north - south)} m`;
      write("draft-words", `${name}: ${size} at ${snap(west)}, ${snap(south)}`);
    }
    this.changed();
  }

  /** The draft goes first, so that a second click cannot remove a second block. */
  private apply(rebuild: Rebuild) {
    this.propose(undefined);
    return call({ rebuild }, "The change is in the log.");
  }
}

function spanned(from: Point, to: Point, size: Point): Rect {
  const side = (axis: 0 | 1) => {
    const low = clamp(snap(Math.min(from[axis], to[axis])), 0, size[axis] - THINNEST_METRES);
    return [low, clamp(snap(Math.max(from[axis], to[axis])), low + THINNEST_METRES, size[axis])] as const;
  };
  const [[west, east], [south, north]] = [side(0), side(1)];
  return [west, south, east, north];
}

function shifted([west, south, east, north]: Rect, from: Point, to: Point, size: Point): Rect {
  const dx = clamp(snap(to[0] - from[0]), -west, size[0] - east);
  const dy = clamp(snap(to[1] - from[1]), -south, size[1] - north);
  return [west + dx, south + dy, east + dx, north + dy];
}
