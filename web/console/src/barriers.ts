import { act, ask, call, naming, type Player } from "./api";
import type { FloorPlan, Picked, Rebuild, Rect } from "./board";
import type { Point } from "./camera";
import { byId, count, isConfirmed, toast, write } from "./dom";

const THINNEST_METRES = 0.3;

interface Block {
  picked: Picked;
  height: number;
  /** As it is called in a sentence. */
  name: string;
}

export interface Bystander {
  body: number;
  place: Point;
}

interface Undoing {
  rebuild: Rebuild;
  words: string;
  /** Where the block was, and who stood on it. */
  rect: Rect;
  riders: Bystander[];
}

interface Draft {
  rect: Rect;
  /** None for a new barrier. */
  of?: Block;
}

const snap = (metres: number) => Math.round(metres * 10) / 10;
const clamp = (value: number, least: number, most: number) => Math.max(least, Math.min(value, most));

/** A block is picked by a click, and only then dragged. That makes a draft, and nothing changes until it is applied. */
export class Barriers {
  draft: Draft | undefined;
  private drawing = false;
  /** What would take back each move and removal that this page has made, the latest last. */
  private readonly undoings: Undoing[] = [];

  constructor(
    private readonly changed: () => void,
    private readonly bodiesIn: (rect: Rect) => Bystander[],
  ) {
    byId("draw").onclick = () => this.arm(!this.drawing);
    byId("undo").onclick = () => this.undo();
    byId("draft-cancel").onclick = () => this.propose(undefined);
    byId("draft-remove").onclick = () => this.remove(this.draft!.of!);
    byId("draft-apply").onclick = () => {
      const { rect, of } = this.draft!;
      return of ? this.move(of, rect) : this.apply({ add: { rect } });
    };
  }

  cursorAt(place: Point, slack: number, venue: FloorPlan) {
    if (this.drawing) return "crosshair";
    if (this.draft && covers(this.draft.rect, place, slack)) return "move";
    return venue.blocks.some((rect) => covers(rect, place, slack)) ? "pointer" : "grab";
  }

  /** What a drag from here does, if it is about a barrier. */
  grab(from: Point, slack: number, venue: FloorPlan): ((to: Point) => void) | undefined {
    if (this.drawing) {
      this.arm(false);
      return (to) => this.propose({ rect: spanned(from, to, venue.size) });
    }
    const held = this.draft;
    if (!held || !covers(held.rect, from, slack)) return undefined;
    return (to) => this.propose({ ...held, rect: shifted(held.rect, from, to, venue.size) });
  }

  /** Picks the block at a place, if there is one. */
  pick(place: Point, slack: number, { blocks, heights, zones }: FloorPlan) {
    const block = blocks.findLastIndex((rect) => covers(rect, place, slack));
    const rect = blocks[block];
    if (!rect) return;
    const isUnder = (zone: Rect) => covers(zone, middleOf(rect), 0) && covers(rect, middleOf(zone), 0);
    const name = zones.stage && isUnder(zones.stage) ? `the stage (block ${block})` : `block ${block}`;
    this.propose({ rect, of: { picked: { block, was: rect }, height: heights[block]!, name } });
  }

  private arm(drawing: boolean) {
    this.drawing = drawing;
    byId("draw").ariaPressed = `${drawing}`;
  }

  private propose(draft: Barriers["draft"]) {
    this.draft = draft;
    byId("draft").hidden = !draft;
    byId("draft-remove").hidden = !draft?.of;
    if (draft) {
      const [west, south, east, north] = draft.rect;
      const size = `${snap(east - west)} × ${snap(north - south)} m`;
      write("draft-words", `${draft.of?.name ?? "new barrier"}: ${size} at ${snap(west)}, ${snap(south)}`);
      byId("draft-apply").hidden = `${draft.rect}` === `${draft.of?.picked.was}`;
    }
    this.changed();
  }

  private async move({ picked, name }: Block, to: Rect) {
    const [rect, riders] = [picked.was, this.bodiesIn(picked.was)];
    if (riders.length > 0 && !(await isConfirmed(`Move ${name}?`, warningOf(riders), "Move it"))) return;
    const rebuild = { move: { block: picked.block, was: to, rect } };
    if (await this.apply({ move: { ...picked, rect: to } }))
      this.remember({ rebuild, words: `Move ${name} back`, rect, riders });
  }

  private async remove({ picked, height, name }: Block) {
    const [rect, riders] = [picked.was, this.bodiesIn(picked.was)];
    const warning = `It goes at once, for every player. ${warningOf(riders)}`;
    if (!(await isConfirmed(`Remove ${name}?`, warning, "Remove it"))) return;
    if (await this.apply({ remove: picked }))
      this.remember({ rebuild: { add: { rect, height } }, words: `Put ${name} back`, rect, riders });
  }

  /** The draft goes first, so that a second click cannot remove a second block. */
  private apply(rebuild: Rebuild) {
    this.propose(undefined);
    return call({ rebuild }, "The change is in the log.");
  }

  private remember(undoing: Undoing) {
    this.undoings.push(undoing);
    this.offerUndo();
  }

  private async undo() {
    const last = this.undoings.pop()!;
    byId("undo").hidden = true;
    const riders = new Set(last.riders.map((it) => it.body));
    const fallen = this.bodiesIn(last.rect).filter((it) => riders.has(it.body));
    if (await this.apply(last.rebuild)) await putBackOnTop(fallen);
    else this.undoings.push(last);
    this.offerUndo();
  }

  private offerUndo() {
    byId("undo").hidden = this.undoings.length === 0;
    write("undo", `Undo: ${this.undoings.at(-1)?.words}`);
  }
}

const warningOf = ({ length }: Bystander[]): string =>
  length ? `${count(length)} ${length === 1 ? "person stands" : "people stand"} on it, and may fall.` : "";

/** A block that comes back eases out by the side whoever is in its place, which would put the band in the pit. */
async function putBackOnTop(fallen: Bystander[]): Promise<void> {
  for (const { body, place } of fallen) {
    const found = await ask<Player[]>(`players?body=${body}`).catch(() => undefined);
    const move = ({ player }: Player) =>
      act(
        "POST",
        naming(player, "players/-/move"),
        { to: place },
        "The block is back, with those who fell from it.",
      );
    if (!found || (found[0] && !(await move(found[0]))))
      return toast("The block is back, but not all who fell from it. Find them, and use Move.");
  }
}

const middleOf = ([west, south, east, north]: Rect): Point => [(west + east) / 2, (south + north) / 2];

export function covers([west, south, east, north]: Rect, [x, y]: Point, slack: number): boolean {
  return x > west - slack && x < east + slack && y > south - slack && y < north + slack;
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
