// Times a build of the TypeScript client on packets that a real gate has sent. CLIENT is its dist/index.js.
//
//   node tools/time-client.mjs record CLIENT RECORDING "$(quayside ticket --config show/cluster.toml --admission)"
//   node tools/time-client.mjs play CLIENT RECORDING [FULL_HOUSE]
//
// FULL_HOUSE takes the place of the recording's whole crowd. `QUAYSIDE_FULL_HOUSE=FILE cargo bench --bench whole_crowd`
// makes one of 40,000. It prints milliseconds of CPU time, on all threads.
import { readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";

const [verb, path = "", recording = "", more] = process.argv.slice(2);
const CROWD = 141;
const cpuMs = () =>
  (process.cpuUsage().user + process.cpuUsage().system) / 1000;
const began = cpuMs();
const { Client, dial, LiveView } = await import(resolve(path));
const importMs = cpuMs() - began;

/** @typedef {[ms: number, packet: Uint8Array]} Arrival */

/** @param {string} admission */
async function record(admission) {
  /** @type {[number, string][]} */
  const packets = [];
  let dials = 0;
  /** @type {(route: object, listener: any) => object} */
  const tapped = (route, listener) => {
    const note = (/** @type {Uint8Array} */ packet) => {
      packets.push([performance.now(), Buffer.from(packet).toString("base64")]);
      listener.received(packet);
    };
    return dial(
      route,
      dials++ === 0 ? { ...listener, received: note } : listener,
    );
  };
  const client = await Client.join(JSON.parse(admission), {
    dial: tapped,
    wholeCrowd: true,
  });
  await new Promise((done) => setTimeout(done, 28_000));
  writeFileSync(recording, JSON.stringify(packets));
  await client.leave();
}

/** @type {(arrivals: Arrival[], house: Buffer) => Arrival[]} */
function withFullHouse(arrivals, house) {
  /** @type {Arrival[]} */
  const all = [];
  for (const [ms, packet] of arrivals) {
    const kept = [];
    for (let at = 0, end; at < packet.length; at = end) {
      end = at + 5 + Buffer.from(packet).readUInt16LE(at + 3);
      if (packet[at] !== CROWD) kept.push(...packet.subarray(at, end));
    }
    if (kept.length > 0) all.push([ms, Uint8Array.from(kept)]);
  }
  const [first = 0] = arrivals[0] ?? [];
  const short = (/** @type {number} */ it) => [it & 255, it >> 8];
  for (let at = 0; at < house.length; at += 8 + house.readUInt32LE(at + 4)) {
    const [tick, piece] = [
      house.readUInt32LE(at),
      house.subarray(at + 8, at + 8 + house.readUInt32LE(at + 4)),
    ];
    for (let offset = 0; offset < piece.length; offset += 1_000) {
      const part = piece.subarray(offset, offset + 1_000);
      const head =
        (piece[0] ? 1 : 0) + (offset + 1_000 >= piece.length ? 0 : 4) + 8;
      const newest = [((2 * tick) & 127) | 128, (2 * tick) >> 7];
      const contents = [0, 0, 0, 0, ...newest, head, ...short(offset), ...part];
      all.push([
        first + (tick - 60) / 0.03,
        Uint8Array.of(CROWD, 0, 0, ...short(contents.length), ...contents),
      ]);
    }
  }
  const [last = 0] = arrivals.at(-1) ?? [];
  return all
    .filter(([ms]) => ms <= last)
    .toSorted(([one], [other]) => one - other);
}

/** A view hears the same updates, and draws twice a tick. @param {any[]} updates */
function timeView(updates) {
  const view = new LiveView();
  let [tick, ticks, heard, drawn] = [0, 0, 0, 0];
  for (const [nth, update] of updates.entries()) {
    const began = cpuMs();
    view.hear(update, tick + 15);
    // The first half warms it up.
    const counts = Number(2 * nth > updates.length);
    heard += counts * (cpuMs() - began);
    if (update.kind !== "crowd" || update.showing.tick <= tick) continue;
    const draws = cpuMs();
    tick = update.showing.tick;
    for (const now of [tick + 15, tick + 15.5]) view.draw(now, 2_000);
    [ticks, drawn] = [ticks + counts, drawn + counts * (cpuMs() - draws)];
  }
  return { viewTickMs: heard / ticks, viewDrawMs: drawn / ticks / 2 };
}

/** @param {Arrival[]} arrivals */
function play(arrivals) {
  const [[first = 0] = [], [last = 0] = []] = [arrivals[0], arrivals.at(-1)];
  let [now, views, tick] = [first - 20, 0, 0];
  performance.now = () => now;
  /** @type {any} */
  let gate;
  const toOneGate = (
    /** @type {object} */ _,
    /** @type {object} */ listener,
  ) => {
    gate ??= listener;
    return { send() {}, close() {} };
  };
  /** @type {() => void} */
  let turn = () => {};
  Object.assign(globalThis, {
    setInterval: (/** @type {() => void} */ it) => void (turn = it),
  });
  const made = cpuMs();
  const client = new Client(
    { ticket: "t", gates: ["a:1"] },
    { dial: toOneGate, wholeCrowd: true },
  );
  const newMs = cpuMs() - made;
  /** @type {any[]} */
  const updates = [];
  client.subscribe((/** @type {any} */ it) => {
    updates.push(it);
    if (it.kind === "frame")
      for (const section of it.sections) views += section.views?.length ?? 0;
    if (it.kind === "crowd") tick = it.showing.tick;
  });
  turn();
  gate.opened("WebSocket");
  const ticks = (last - first) * 0.03;
  const heard = cpuMs();
  for (const [ms, packet] of arrivals) {
    now = Math.max(now, ms);
    gate.received(packet);
  }
  const tickMs = (cpuMs() - heard) / ticks;
  const drawn = cpuMs();
  for (let nth = 0; nth < 1_000; nth++)
    client.crowd.draw(tick - 60 + (nth % 60) / 2);
  const drawMs = (cpuMs() - drawn) / 1_000;
  const figures = {
    importMs,
    newMs,
    tickMs,
    drawMs,
    ...(LiveView && timeView(updates)),
    viewsInATick: views / ticks,
    bodies: client.crowd.count,
  };
  console.log(
    JSON.stringify(figures, (_, it) =>
      typeof it === "number" ? Number(it.toFixed(3)) : it,
    ),
  );
}

if (verb === "record") await record(more ?? "");
else {
  /** @type {Arrival[]} */
  const arrivals = JSON.parse(readFileSync(recording, "utf8")).map(
    (/** @type {[number, string]} */ it) => [
      it[0],
      Uint8Array.from(Buffer.from(it[1], "base64")),
    ],
  );
  play(more ? withFullHouse(arrivals, readFileSync(more)) : arrivals);
}
