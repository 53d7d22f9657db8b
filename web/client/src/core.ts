// The client's core is Rust, compiled to WebAssembly: crates/wasm. This starts it on first use, and lends it the means to
// make and read JavaScript's values, as its js.rs explains.
import type { State } from "./body.js";
import type { Down } from "./down.js";
import { Malformed } from "./errors.js";
import { GROWN, type View } from "./frame.js";
import { MODULE } from "./module.js";
import type { SessionOptions } from "./session.js";
import type { Up } from "./up.js";
import type { Venue } from "./venue.js";

/** The core's functions. Those that end in `new` give the handle of a {@link CoreObject}. */
interface Calls {
  session_new(ticket: string, id: bigint, options: SessionOptions): number;
  crowd_new(): number;
  clips_new(): number;
  view_new(): number;
  forget(handle: number): void;
  decode(packet: Uint8Array): (Down & { seat: number })[];
  encode(messages: Up[]): Uint8Array<ArrayBuffer>;
  venue_of(description: Uint8Array): Venue;
  view_of(state: State): View;
  build_of(body: number): [radius: number, height: number];
  /** In microseconds. */
  crowd_delay(roundTrip: number): number;
}

type Exports = Record<string, () => number> & {
  memory: WebAssembly.Memory;
  __stack_pointer: WebAssembly.Global;
};

type Arguments<Call> = Call extends (...all: infer All) => unknown ? All : never;
type Result<Call> = Call extends (...all: never) => infer Value ? Value : never;

const ARRAYS = [Uint8Array, Uint32Array, Float32Array] as const;
const CONSTANTS = 4;

let core: Exports | undefined;
let stackTop = 0;
/** What the core has made or been given in the present call. It knows each by its place. */
const values: any[] = [undefined, null, false, true];
let used = CONSTANTS;
let given: unknown[] = [];
/** What the present call is to throw. An error that passed through the core would leave its work half done. */
let failure: unknown;
const words = new Map<number, string>();
let decoder: TextDecoder;
let encoder: TextEncoder;

const keep = (value: unknown): number => ((values[used] = value), used++);
const keepUnlessNothing = (value: unknown): number =>
  value === undefined || value === null ? 0 : keep(value);
const arrayAt = (kind: number, start: number, count: number) =>
  new ARRAYS[kind]!(core!.memory.buffer, start >>> 0, count);
const textAt = (start: number, bytes: number) => decoder.decode(arrayAt(0, start, bytes));

function wordAt(start: number, bytes: number): string {
  // The linker may lay one constant over the start of another.
  const key = start * 256 + bytes;
  return words.get(key) ?? words.set(key, textAt(start, bytes)).get(key)!;
}

function viewsAt(start: number, count: number): View[] {
  const [all, views] = [arrayAt(1, start, 7 * count), [] as View[]];
  for (let at = 0; at < all.length; at += 7) {
    const view: View = {
      body: all[at]!,
      x: all[at + 1]!,
      y: all[at + 2]!,
      z: all[at + 3]!,
      facing: all[at + 4]!,
      pose: all[at + 5]!,
    };
    if (all[at + 6]! < GROWN) view.size = all[at + 6]!;
    views.push(view);
  }
  return views;
}

/** For a function that reads the caller's values, which may be anything. */
function guarded<Value>(otherwise: Value, read: (a: number, b: number, c: number, d: number) => Value) {
  return (a: number, b: number, c: number, d: number): Value => {
    try {
      return read(a, b, c, d);
    } catch (error) {
      failure ??= error;
      return otherwise;
    }
  };
}

function imports(): WebAssembly.ModuleImports {
  return {
    js_number: keep,
    js_bigint: (value: bigint) => keep(BigInt.asUintN(64, value)),
    js_text: (start: number, bytes: number) => keep(textAt(start, bytes)),
    js_word: (start: number, bytes: number) => keep(wordAt(start, bytes)),
    js_array: (kind: number, start: number, count: number, isLent: number) => {
      const array = arrayAt(kind, start, count);
      return keep(isLent ? array : array.slice());
    },
    js_views: (start: number, count: number) => keep(viewsAt(start, count)),
    js_list: () => keep([]),
    js_push: (list: number, item: number) => void values[list].push(values[item]),
    js_object: () => keep({}),
    js_set: (object: number, key: number, bytes: number, value: number) => {
      values[object][wordAt(key, bytes)] = values[value];
    },
    js_fail: (isMalformed: number, why: number) => {
      failure ??= new (isMalformed ? Malformed : TypeError)(values[why]);
    },
    js_has_failed: () => failure !== undefined,
    js_argument: (nth: number) => keepUnlessNothing(given[nth]),
    js_get: guarded(0, (object, key) => keepUnlessNothing(values[object][values[key]])),
    js_to_number: guarded(0, (value) => {
      if (value === 0) throw new TypeError("A number is missing.");
      return Number(values[value]);
    }),
    js_to_bigint: guarded(0n, (value, nth) => BigInt(values[value]) >> BigInt(64 * nth)),
    js_to_utf8: guarded(0, (value) => keep(encoder.encode(values[value].toString()))),
    js_copy: guarded<void>(undefined, (array, kind, start, count) =>
      arrayAt(kind, start, count).set(values[array] ?? []),
    ),
  };
}

/** Undoes what embed.js has done. */
function moduleBytes(): Uint8Array<ArrayBuffer> {
  const bytes = encoder.encode(MODULE);
  let length = 0;
  for (let at = 0; at < bytes.length; at++)
    bytes[length++] = (bytes[at]! > 122 ? 86 * (bytes[at++]! - 122) : 0) + bytes[at]! - 36;
  return bytes.subarray(0, length);
}

function start(): Exports {
  [decoder, encoder] = [new TextDecoder("utf-8", { ignoreBOM: true }), new TextEncoder()];
  try {
    const { exports } = new WebAssembly.Instance(new WebAssembly.Module(moduleBytes()), { js: imports() });
    stackTop = (exports as Exports).__stack_pointer.value;
    return exports as Exports;
  } catch (cause) {
    const advice = "If the page has a Content-Security-Policy, add 'wasm-unsafe-eval' to its script-src.";
    throw new Error(`The Quayside client needs WebAssembly, and could not start it. ${advice}`, { cause });
  }
}

function run(name: string, all: unknown[]): any {
  core ??= start();
  given = all;
  try {
    const result = values[core[name]!()];
    if (failure !== undefined) throw failure;
    return result;
  } catch (error) {
    // A panic stops the core where it is. Every object but the one that was in use can go on.
    core.__stack_pointer.value = stackTop;
    throw error;
  } finally {
    while (used > CONSTANTS) values[--used] = undefined;
    failure = undefined;
  }
}

export function call<Name extends keyof Calls>(
  name: Name,
  ...all: Arguments<Calls[Name]>
): Result<Calls[Name]> {
  return run(name, all);
}

let collector: FinalizationRegistry<number> | undefined;

/** Something in the core's memory, which is freed when this is collected. `Its` lists its calls, less their handle. */
export class CoreObject<Its> {
  readonly #handle: number;

  constructor(handle: number) {
    this.#handle = handle;
    (collector ??= new FinalizationRegistry((it) => call("forget", it))).register(this, handle);
  }

  call<Name extends keyof Its & string>(name: Name, ...all: Arguments<Its[Name]>): Result<Its[Name]> {
    return run(name, [this.#handle, ...all]);
  }
}
