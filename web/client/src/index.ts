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
export { crowdDelayMs, type Showing, WholeCrowd } from "./whole-crowd.js";
export { ADVICE, CueRefused, StreamRefused, Malformed, QuaysideError, type Setback } from "./errors.js";
export { Ground, HEADROOM, STEP } from "./ground.js";
export { dial } from "./line/dial.js";
export type { Dial, Line, Listener, Route, Transport } from "./line/line.js";
export { type Build, buildOf, type State, viewOf } from "./body.js";
export { passedTick, Programme, UNTIL_REPLACED } from "./programme.js";
export { type Answer, decode, type Down, type Finding, type Reason, type Turnaway } from "./down.js";
export { type Intent, intentOf, type Stance, type Wish, wishOf } from "./intent.js";
export { badgeIn, type Board, type Memo, memoOf } from "./rules.js";
export type { Cue, CueDraft, CueRefusal, Friend, Person, Sample } from "./show.js";
export { INPUT_WINDOW_MS, TICKS_PER_SECOND, UNITS_PER_METRE } from "./units.js";
export { encode, type Input, type Up } from "./up.js";
export { readVenue, type Point, type Rect, type Slab, type Terrain, type Venue, type Zone } from "./venue.js";
export {
  type Cell,
  type Figure,
  figureOf,
  type Grid,
  GROWN,
  type Scene,
  type Section,
  type View,
} from "./frame.js";
export type { QueuePlace } from "./session.js";
export { Layer, LiveView } from "./view.js";
