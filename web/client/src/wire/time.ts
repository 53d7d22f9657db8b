export const TICKS_PER_SECOND = 30;
/** An input must reach a gate within this long of its tick's start. */
export const INPUT_WINDOW_MS = 300;
export const MAX_LEAD_TICKS = 30;

/** When ticks start: `tick` does at `starts`, in microseconds since 1970 on the venue's clock. */
export interface Terms {
  version: number;
  tick: number;
  starts: number;
  /** The tag of the venue's description. */
  venue: number;
}

/** The tick at a time in microseconds on the venue's clock, with the fraction of it that has passed. */
export function tickAt(terms: Terms, micros: number): number {
  return terms.tick + ((micros - terms.starts) * TICKS_PER_SECOND) / 1_000_000;
}

/** When a tick starts, in microseconds on the venue's clock. */
export function startOf(terms: Terms, tick: number): number {
  return terms.starts + Math.ceil(((tick - terms.tick) * 1_000_000) / TICKS_PER_SECOND);
}
