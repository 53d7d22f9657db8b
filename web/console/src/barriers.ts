import { HEADROOM, UNITS_PER_METRE } from "quayside-client";
import { act, ask, call, fetchBoard, naming, type Player } from "./api";
import type { FloorPlan, Picked, Rebuild, Rect } from "./board";
import type { Point } from "./camera";
import { byId, count, isConfirmed, onceAtATime, toast, write } from "./dom";
import { fallenFrom, onFloor } from "./riders";

const IN_THE_LOG = "The change is in the log.";
const THINNEST_METRES = 0.3;
/** A move lands within this of its point. */
const MOVE_STRAYS_METRES = 0.5;

interface Block {
  picked: Picked;
  height: number;
  underside: number;
  /** As it is called in a sentence. */
  name: string;
  /** The venue's other blocks, when it was picked. */
  others: { rect: Rect; height: number }[];
}

export interface Bystander {
  body: number;
  place: Point;
}

interface Undoing {
  /** As it was. */
  of: Block;
  /** None if it was removed. */
  movedTo?: Rect;
  words: string;
  occupants: Occupants;
}

interface Occupants {
  /** Those who stand on the block. */
  riders: number[];
  /** How many are within its outline, if their heights could not be had. */
  doubtful: number;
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
    private readonly tickShown: () => number,
    private readonly venueSize: () => Point,
  ) {
    byId("draw").onclick = () => this.mayDropDraft() && this.arm(!this.drawing);
    onceAtATime("undo", () => this.mayDropDraft() && this.undo());
    byId("draft-cancel").onclick = () => this.propose(undefined);
    byId("draft-remove").onclick = () => this.remove(this.draft!.of!);
    byId("draft-apply").onclick = () => {
      const { rect, of } = this.draft!;
      return of ? this.move(of, rect) : this.add(rect);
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
  pick(place: Point, slack: number, { blocks, heights, undersides, zones }: FloorPlan) {
    const block = blocks.findLastIndex((rect) => covers(rect, place, slack));
    const rect = blocks[block];
    if (!rect || !this.mayDropDraft()) return;
    const isUnder = (zone: Rect) => covers(zone, middleOf(rect), 0) && covers(rect, middleOf(zone), 0);
    const name = zones.stage && isUnder(zones.stage) ? `the stage (block ${block})` : `block ${block}`;
    const [height, underside] = [heights[block]!, undersides[block]!];
    const others = blocks
      .map((it, at) => ({ rect: it, height: heights[at]! }))
      .filter((_, at) => at !== block);
    this.propose({ rect, of: { picked: { block, was: rect }, height, underside, name, others } });
  }

  /** Lets go of a block that has been picked, unless it has been dragged. */
  unpick(): void {
    if (!isUnapplied(this.draft)) this.propose(undefined);
  }

  /** If not, it says why. */
  private mayDropDraft(): boolean {
    if (!isUnapplied(this.draft)) return true;
    toast(`First press Apply or Cancel for ${this.draft?.of?.name ?? "the new barrier"}.`);
    return false;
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
      byId("draft-apply").hidden = !isUnapplied(draft);
    }
    this.changed();
  }

  /** None if the draft has been dropped meanwhile, or a button pressed again. */
  private async occupantsOf({ picked, height, name, others }: Block): Promise<Occupants | undefined> {
    const [all, draft] = [this.bodiesIn(picked.was), (this.draft = { ...this.draft! })];
    if (all.length === 0) return { riders: [], doubtful: 0 };
    toast(`Asking who stands on ${name}…`);
    const isOnIt = await onFloor(height, this.tickShown());
    if (this.draft !== draft) return;
    const topsAt = (place: Point): number[] =>
      others.filter((it) => covers(it.rect, place, 0)).map((it) => it.height);
    const riders = all.filter(({ body, place }) => isOnIt?.(body, topsAt(place))).map((it) => it.body);
    return { riders, doubtful: isOnIt ? 0 : all.length };
  }

  private async add(rect: Rect) {
    const [[west, south, east, north], [width, depth]] = [rect, this.venueSize()];
    const [covered, share] = [
      this.bodiesIn(rect).length,
      ((east - west) * (north - south)) / (width * depth),
    ];
    const warning = `It covers ${Math.ceil(100 * share)}% of the venue. ${people(covered)} there, and will be eased out.`;
    const isDrastic = covered > 0 || share > 1 / 2;
    if (isDrastic && !(await isConfirmed("Build this barrier?", warning, "Build it"))) return;
    await this.apply({ add: { rect } });
  }

  /** About those whom a block would land on. One that is overhead lands on nobody who is on the ground. */
  private warningAt(rect: Rect, { underside }: Block, occupants: Occupants): string {
    const riders = new Set(occupants.riders);
    const covered = this.bodiesIn(rect).filter(({ body }) => !riders.has(body)).length;
    if (covered === 0 || underside >= HEADROOM) return "";
    return `${people(covered)} where it goes. Whoever it lands on will be eased out.`;
  }

  private async move(of: Block, movedTo: Rect) {
    const occupants = await this.occupantsOf(of);
    if (!occupants) return;
    const warning = `${warningOf(occupants)} ${this.warningAt(movedTo, of, occupants)}`.trim();
    if (warning && !(await isConfirmed(`Move ${of.name}?`, warning, "Move it"))) return;
    if (await this.apply({ move: { ...of.picked, rect: movedTo } }))
      this.remember({ of, movedTo, words: `Move ${of.name} back`, occupants });
  }

  private async remove(of: Block) {
    const occupants = await this.occupantsOf(of);
    if (!occupants) return;
    const warning = `It goes at once, for every player. ${warningOf(occupants)}`;
    if (!(await isConfirmed(`Remove ${of.name}?`, warning, "Remove it"))) return;
    if (await this.apply({ remove: of.picked }))
      this.remember({ of, words: `Put ${of.name} back`, occupants });
  }

  /** The draft goes first, so that a second click cannot remove a second block. */
  private apply(rebuild: Rebuild) {
    this.propose(undefined);
    return call({ rebuild }, IN_THE_LOG);
  }

  private remember(undoing: Undoing) {
    this.undoings.push(undoing);
    this.offerUndo();
  }

  private async undo() {
    const last = this.undoings.at(-1)!;
    const warning = this.warningAt(last.of.picked.was, last.of, last.occupants);
    if (warning && !(await isConfirmed(`${last.words}?`, warning, "Undo it"))) return;
    this.undoings.splice(this.undoings.indexOf(last), 1);
    byId("undo").hidden = true;
    this.propose(undefined);
    const { of, movedTo, occupants } = last;
    const [{ block, was: rect }, { height, underside }] = [of.picked, of];
    const number = movedTo ? await numberNow(of, movedTo) : block;
    const riders = new Set(occupants.riders);
    if (riders.size > 0) toast(`Asking who has fallen from ${of.name}…`);
    // They may since have climbed, or been moved, to another floor within its outline.
    const below = riders.size > 0 ? await fallenFrom(height, this.tickShown()) : riders;
    const fallen = this.bodiesIn(rect).filter(({ body }) => riders.has(body) && below?.has(body));
    const rebuild: Rebuild = movedTo
      ? { move: { block: number ?? block, was: movedTo, rect } }
      : { restore: { block, rect, height, underside } };
    if (await call({ rebuild }, IN_THE_LOG)) await putBackOnTop(of, fallen, occupants.doubtful > 0 || !below);
    // One whose block is gone would fail for good, and keep all earlier ones out of reach.
    else if (number !== undefined) this.undoings.push(last);
    this.offerUndo();
  }

  private offerUndo() {
    byId("undo").hidden = this.undoings.length === 0;
    write("undo", `Undo: ${this.undoings.at(-1)?.words}`);
  }
}

const isUnapplied = (draft: Draft | undefined): boolean =>
  draft !== undefined && `${draft.rect}` !== `${draft.of?.picked.was}`;

const people = (many: number): string => `${count(many)} ${many === 1 ? "person stands" : "people stand"}`;

function warningOf({ riders, doubtful }: Occupants): string {
  const most = riders.length + doubtful;
  if (most === 0) return "";
  const words = `${people(most)} on it, and may fall.`;
  return doubtful ? `No archive says who is on which floor. At most ${words}` : words;
}

/** Of a block that was moved to `rect`. Others may have changed the numbers since, or moved or removed it. */
async function numberNow({ picked, height, underside }: Block, rect: Rect): Promise<number | undefined> {
  const board = await fetchBoard().catch(() => undefined);
  if (!board) return picked.block;
  const { blocks, heights, undersides } = board.venue;
  const isIt = (at: number) =>
    heights[at] === height &&
    undersides[at] === underside &&
    blocks[at]!.every((side, nth) => Math.abs(side - rect[nth]!) <= 1 / UNITS_PER_METRE);
  return [picked.block, ...blocks.keys()].find(isIt);
}

/** A block that comes back eases out by the side whoever is in its place, which would put the band in the pit. */
async function putBackOnTop(
  { picked, height }: Block,
  fallen: Bystander[],
  isInDoubt: boolean,
): Promise<void> {
  let areAllBack = true;
  for (const { body, place } of fallen) {
    const found = await ask<Player[]>(`players?body=${body}`).catch(() => undefined);
    const move = ({ player }: Player) =>
      act(
        "POST",
        naming(player, "players/-/move"),
        { to: [...wellInside(picked.was, place), height] },
        "The block is back, with those who fell from it.",
      );
    if (!found || (found[0] && !(await move(found[0])))) areAllBack = false;
    // A cluster that does not answer would keep the page waiting for each of the rest.
    if (!found) break;
  }
  if (!areAllBack) toast("The block is back, but not all who fell from it. Find them, and use Move.");
  if (isInDoubt)
    toast("The block is back. It was not known who stood on it, so any who fell are still below.");
}

function wellInside(rect: Rect, place: Point): number[] {
  return middleOf(rect).map((middle, axis) => {
    const reach = Math.max(0, middle - rect[axis]! - MOVE_STRAYS_METRES);
    return clamp(place[axis]!, middle - reach, middle + reach);
  });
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
