import type { CrowdPacket, Fragment, Holdings } from "../wire/crowd.js";
import { refine, type Showing, showingOf } from "./showing.js";
import { decodeFine, decodeSlice, type Slice, SLICES } from "./slice.js";

/** No gate sends any of a piece that is older. */
const KEPT_TICKS = 255;
/** Of one slice's unfinished pieces: many times what a sound gate leaves. */
const MOST_FRAGMENTS = 512;
const HELD_PERIODS = 4;
const ORDER = ["Key", "Delta", "Fine"];

/** The fragments of one piece that have come. */
class Partial {
  #fragments: Fragment[] = [];

  constructor(
    readonly tick: number,
    readonly piece: Fragment["piece"],
  ) {}

  get size(): number {
    return this.#fragments.length;
  }

  add(fragment: Fragment): void {
    this.#fragments = [
      ...this.#fragments.filter(
        (it) => it.offset !== fragment.offset || it.bytes.length > fragment.bytes.length,
      ),
      // A copy, so as not to keep its whole packet.
      { ...fragment, bytes: new Uint8Array(fragment.bytes) },
    ];
  }

  whole(): Uint8Array | undefined {
    const last = this.#fragments.findLast((it) => it.isLast);
    if (!last) return;
    const bytes = new Uint8Array(last.offset + last.bytes.length);
    let filled = 0;
    for (const { offset, bytes: part } of this.#fragments.toSorted(
      (one, other) => one.offset - other.offset,
    )) {
      if (offset > filled || offset >= bytes.length) break;
      bytes.set(part.subarray(0, bytes.length - offset), offset);
      filled = Math.max(filled, offset + part.length);
    }
    return filled >= bytes.length ? bytes : undefined;
  }
}

interface Chain {
  held?: { slice: Slice; showing: Showing };
  /** A delta from what is held has failed, so it needs a key. */
  isBroken: boolean;
  /** Oldest first. */
  partials: Partial[];
}

/** Puts pieces of the whole crowd together, and decodes those whose base it holds. */
export class CrowdDecoder {
  readonly #chains = Array.from({ length: SLICES }, (): Chain => ({ isBroken: false, partials: [] }));
  #newest = 0;

  get holdings(): Holdings {
    const held = this.#chains.flatMap((it) => (it.held && !it.isBroken ? [it.held.slice.tick] : []));
    const [newest, ages] = [Math.max(this.#newest, ...held), new Array<number>(HELD_PERIODS).fill(0)];
    for (const age of held.map((tick) => newest - tick).filter((age) => age < HELD_PERIODS * SLICES))
      ages[Math.floor(age / SLICES)]! |= 1 << (age % SLICES);
    return { newest, ages };
  }

  /**
   * Returns the showings that are new, or have become finer. Packets may be lost, doubled, overtaken or damaged: nothing
   * that is held changes unless its checksum is right.
   */
  receive({ newest, fragments }: CrowdPacket): Showing[] {
    const news = new Set<Showing>();
    this.#newest = newest;
    for (const fragment of fragments) {
      const { tick, piece } = fragment;
      const chain = this.#chains[tick % SLICES]!;
      const partials = chain.partials.filter((it) => Math.abs(it.tick - newest) <= KEPT_TICKS);
      const partial =
        partials.find((it) => it.tick === tick && it.piece === piece) ?? new Partial(tick, piece);
      partial.add(fragment);
      chain.partials = [...new Set([...partials, partial])]
        .sort((one, other) => one.tick - other.tick || ORDER.indexOf(one.piece) - ORDER.indexOf(other.piece))
        .filter((it) => !use(chain, it, news));
      if (chain.partials.reduce((sum, it) => sum + it.size, 0) > MOST_FRAGMENTS) chain.partials = [];
    }
    return [...news];
  }
}

/** Returns whether the piece is done with. */
function use(chain: Chain, partial: Partial, news: Set<Showing>): boolean {
  const [{ held }, { tick }] = [chain, partial];
  const [isPast, bytes] = [held !== undefined && tick <= held.slice.tick, partial.whole()];
  if (bytes && partial.piece === "Fine" && held?.slice.tick === tick) {
    const fine = decodeFine(held.slice, bytes);
    if (fine) (refine(held.showing, held.slice, fine.indices, fine.bytes), news.add(held.showing));
  }
  if (isPast || !bytes || partial.piece === "Fine") return isPast;
  const slice = decodeSlice(tick, bytes, held?.slice);
  if (slice === "LacksBase") return false;
  chain.isBroken = slice === "Damaged";
  if (slice !== "Damaged")
    news.add((chain.held = { slice, showing: showingOf(slice, held?.showing) }).showing);
  return true;
}
