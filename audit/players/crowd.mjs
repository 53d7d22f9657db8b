// Honest players: the project's own client, on lines of our making. It judges nothing.
// Every packet goes on a tape in the audit's format, stamped at the gate's end of the line.
// Orders come on standard input, one JSON object a line, and each gets one line back.
import fs from "node:fs";
import { createRequire } from "node:module";
import readline from "node:readline";
import { fileURLToPath } from "node:url";

const [tapePath, seedText, bridge, ...gates] = process.argv.slice(2);
const home = fileURLToPath(new URL("../../web/client", import.meta.url));
const { Client } = await import(`${home}/dist/index.js`);
const WebSocket = createRequire(`${home}/`)("ws");
const ONE_ADDRESS = "venue.invalid:1", LOST = 0x8000, INPUTS = 3;

let state = Number(seedText) >>> 0;
const random = (Math.random = () => {
  let t = (state = (state + 0x6d2b79f5) >>> 0);
  t = Math.imul(t ^ (t >>> 15), t | 1);
  t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
  return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32;
});

// Each reading is too early, by the part of a millisecond that the date lacks and by any stall between the two clocks. So take the latest.
let origin = -Infinity;
for (let edges = 0, last = 0; edges < 50; ) {
  const date = Date.now();
  origin = Math.max(origin, date - performance.now());
  if (date !== last) [edges, last] = [edges + 1, date];
}
const now = () => Math.round((origin + performance.now()) * 1000);

const tape = fs.createWriteStream(tapePath);
let chunks = [];
function write(player, gate, sent, packet) {
  const header = Buffer.allocUnsafe(23);
  header.writeBigInt64LE(BigInt(now()), 0);
  header.writeBigUInt64LE(player.id, 8);
  header.writeUInt16LE(gate, 16);
  header[18] = sent;
  header.writeUInt32LE(packet.length, 19);
  chunks.push(header, packet);
}
const flush = () => (tape.write(Buffer.concat(chunks)), (chunks = []));
const flushing = setInterval(flush, 100);

const notes = { stalls: [], showings: [], ended: [], outages: [] };
let turned = now();
setInterval(() => {
  if (now() - turned > 30_000) notes.stalls.push([turned, now()]);
  turned = now();
}, 5);

// A client makes its last input again for as long as that is refused. So at a story's end the line lets no new one through,
// as its answer could come after the tape has ended.
let ending = false;
function withoutNewInputs(player, packet) {
  const kept = [];
  for (let at = 0; at < packet.length; ) {
    const message = packet.subarray(at, (at += 5 + packet.readUInt16LE(at + 3)));
    if (message[0] !== INPUTS) {
      kept.push(message);
      continue;
    }
    const parts = [Buffer.from(message.subarray(0, 9))];
    for (let from = 9; from < message.length; from += 16) {
      const key = `${message.readUInt32LE(5)} ${message.readUInt32LE(from)}`;
      if (!ending) player.taped.add(key);
      if (player.taped.has(key)) parts.push(message.subarray(from, from + 16));
    }
    parts[0].writeUInt16LE(4 + 16 * (parts.length - 1), 3);
    if (parts.length > 1) kept.push(...parts);
  }
  return ending ? Buffer.concat(kept) : packet;
}

// A datagram line loses and reorders, shakes hands in one round trip, and is not told when a gate dies.
// A stream line does none of that, and shakes hands in three. Both run over a real WebSocket,
// unless there is a bridge to WebTransport. While a line is down a stream holds its packets, and tries ever more seldom, as TCP does.
const dialFor = (player) => (route, listener) => {
  let socket, gate, hungUp = false, tries = 0;
  const queues = [[], []];
  const lost = () => !player.stream && (player.isDown || random() < player.loss);
  const held = [[], []];
  function retransmit(way, afterMs) {
    if (player.isDown) setTimeout(retransmit, 2 * afterMs, way, 2 * afterMs);
    else held[way].splice(0).forEach((arrive) => travel(way, arrive));
  }
  function travel(way, arrive) {
    if (player.stream && (player.isDown || held[way].length)) {
      const timeoutMs = 200 + 2 * player.delay;
      if (held[way].push(arrive) === 1) setTimeout(retransmit, timeoutMs, way, timeoutMs);
      return;
    }
    const ms = player.delay + random() * player.jitter;
    if (!player.stream) return setTimeout(arrive, ms);
    queues[way].push(arrive);
    setTimeout(() => queues[way].shift()(), ms);
  }
  const tell = (news) => travel(1, () => hungUp || news());
  function connect() {
    if (hungUp) return;
    if (player.isDown) return setTimeout(connect, (player.stream ? 1000 : 300) * 2 ** tries++);
    const balanced = route.gate === ONE_ADDRESS;
    gate = balanced ? Math.floor(random() * gates.length) : gates.indexOf(route.gate);
    const url = bridge && !player.stream ? `ws://${bridge}/${gates[gate]}` : `ws://${gates[gate]}/play`;
    const mine = (socket = new WebSocket(url, { perMessageDeflate: false }));
    let opened = false, refused = false;
    mine.on("error", (error) => (refused = error.code === "ECONNREFUSED"));
    mine.on("open", () => {
      opened = true;
      const more = player.stream ? 4 * player.delay : lost() || lost() ? 300 : 0;
      setTimeout(() => tell(() => listener.opened(player.stream ? "WebSocket" : "WebTransport")), more);
    });
    mine.on("message", (packet) => {
      if (hungUp) return;
      const isLost = lost();
      write(player, gate | (isLost ? LOST : 0), 0, packet);
      if (!isLost) tell(() => listener.received(packet));
    });
    mine.on("close", (code) => {
      // A balancer passes over a gate that has ended. QUIC repeats its first packet after 300, 600, 1,200 ms.
      if (refused && balanced) setTimeout(connect, 2);
      else if (refused && !player.stream) setTimeout(connect, 300 * 2 ** tries++);
      else if (player.stream || code !== 1006 || !opened) setTimeout(() => tell(() => listener.closed()), player.jitter);
    });
  }
  setTimeout(connect, player.delay);
  return {
    send(bytes) {
      if (hungUp || lost()) return;
      const whole = Buffer.from(bytes);
      travel(0, () => {
        const packet = withoutNewInputs(player, whole);
        if (!packet.length) return;
        write(player, gate, 1, packet);
        if (socket?.readyState === WebSocket.OPEN) socket.send(packet);
      });
    },
    close() {
      hungUp = true;
      const tellTheGate = () => (player.isDown ? setTimeout(tellTheGate, 200) : socket?.terminate());
      setTimeout(tellTheGate, player.delay + player.jitter + 2);
    },
  };
};

const players = [];
let acting = true;
function arrive(player) {
  Object.assign(player, { id: BigInt(player.number), taped: new Set() });
  const admission = { ticket: player.ticket, gates: player.one_address ? [ONE_ADDRESS] : gates, certificates: ["00"] };
  const client = new Client(admission, { dial: dialFor(player), wholeCrowd: player.whole_crowd, budgetKbit: player.budget });
  Object.assign(player, { client, waiting: 0, place: [0, 0], made: 0 });
  client.subscribe((update) => {
    if (update.kind === "frame")
      for (const scene of update.sections) {
        if (scene.section === "Final" && scene.views.length) player.place = [scene.views[0].x / 128, scene.views[0].y / 128];
        if (player.outage?.up) watchReturn(player, scene);
      }
    if (update.kind === "crowd") notes.showings.push([player.number, update.showing.tick, [...update.showing.body], [...update.showing.at]]);
    if (update.kind === "ended") notes.ended.push([player.number, JSON.stringify(update, (_, v) => (typeof v === "bigint" ? `${v}` : v))]);
  });
  const [x0, y0, x1, y1] = player.area;
  function act() {
    setTimeout(act, (1000 / player.rate) * (0.5 + random()));
    if (!acting || player.outage?.stopped || !player.place[0] || player.waiting > 200) return;
    if (player.made++ % (4 * player.rate) === 0) player.goal = [x0 + random() * (x1 - x0), y0 + random() * (y1 - y0)];
    const heading = Math.atan2(player.goal[1] - player.place[1], player.goal[0] - player.place[0]);
    // Each input has a facing of its own, so every final view says which input holds.
    const facing = (((player.made * 37) % 256) / 256) * 2 * Math.PI;
    player.waiting++;
    client.act({ heading, facing, pace: 1 + random(), jump: random() < 0.03, shove: random() < 0.03 }).catch(() => {}).finally(() => player.waiting--);
  }
  act();
}

function takeDown(player, ms) {
  const outage = (player.outage = { player: player.number, down: now(), up: null, stopped: null, back: null, obeyed: null });
  notes.outages.push(outage);
  player.isDown = true;
  setTimeout(() => {
    [outage.stopped, outage.facing] = [now(), (player.made++ * 37) % 256];
    player.waiting++;
    player.client.act({ facing: (outage.facing / 256) * 2 * Math.PI }).catch(() => {}).finally(() => player.waiting--);
  }, ms / 2);
  setTimeout(() => ([player.isDown, outage.up] = [false, now()]), ms);
}

// A player is back with a scene of a tick that began after the line came up. They make no input until a final one shows their stop.
function watchReturn(player, scene) {
  const { outage, client } = player;
  if (!scene.views?.length || (origin + client.timeOf(scene.tick)) * 1000 < outage.up) return;
  outage.back ??= now();
  if (scene.section === "Final" && scene.views[0].facing === outage.facing) [outage.obeyed, player.outage] = [now(), null];
}

for await (const line of readline.createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  for (const player of order.add ?? []) players.push(player), setTimeout(() => arrive(player), player.after_ms);
  for (const player of players) if (order.down?.includes(player.number)) takeDown(player, order.for_ms);
  if (order.settle) acting = false;
  if (order.end) ending = true;
  if (order.stop) break;
  const sum = (of) => players.reduce((total, player) => total + of(player), 0);
  console.log(JSON.stringify({ outside: sum((p) => !p.place?.[0]), away: sum((p) => !!p.outage), waiting: sum((p) => p.waiting ?? 0) }));
}
flush();
fs.writeFileSync(`${tapePath}.json`, JSON.stringify(notes));
clearInterval(flushing);
for (const player of players) player.client?.close();
tape.end(() => process.exit(0));
