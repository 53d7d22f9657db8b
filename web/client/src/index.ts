export type { Admission } from "./admission.js";
export {
  type BroadcastIndex,
  type Clip,
  CLIP_TICKS,
  ClipDecoder,
  clipName,
  REEL_TICKS,
} from "./broadcast.js";
export { Client, type Options, type Update, type UpdateOf } from "./client.js";
export type { Showing } from "./crowd/showing.js";
export { crowdDelayMs, WholeCrowd } from "./crowd/whole-crowd.js";
export { ADVICE, CueRefused, QuaysideError, type Setback } from "./errors.js";
export { Ground, HEADROOM, STEP } from "./ground.js";
export { dial } from "./line/dial.js";
export type { Dial, Line, Listener, Route, Transport } from "./line/line.js";
export { type Build, buildOf } from "./wire/build.js";
export { passedTick, Programme, UNTIL_REPLACED } from "./programme.js";
export { Malformed } from "./wire/bytes.js";
export { type Answer, decode, type Down, type Finding, type Reason, type Turnaway } from "./wire/down.js";
export type { Cell, Grid, Scene, Section } from "./wire/frame.js";
export { type Intent, intentOf, type Stance, type Wish, wishOf } from "./wire/intent.js";
export { badgeIn, type Board, type Memo, memoOf } from "./wire/rules.js";
export type { Cue, CueDraft, CueRefusal, Friend, Person } from "./wire/show.js";
export { INPUT_WINDOW_MS, TICKS_PER_SECOND } from "./wire/time.js";
export { encode, type Input, type Up } from "./wire/up.js";
export type { Point, Slab, Terrain } from "./wire/terrain.js";
export { readVenue, type Rect, type Venue, type Zone } from "./wire/venue.js";
export { type Figure, figureOf, GROWN, type State, UNITS_PER_METRE, type View, viewOf } from "./wire/view.js";
export type { QueuePlace } from "./session/queueing.js";
