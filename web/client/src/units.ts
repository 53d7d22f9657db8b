export const TICKS_PER_SECOND = 30;
/** An input must reach a gate within this long of its tick's start. */
export const INPUT_WINDOW_MS = 300;
/** The core counts time in microseconds. */
export const MS = 1000;
/** Of a body's exact state. */
export const UNITS_PER_METRE = 65_536;
