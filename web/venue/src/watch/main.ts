// The page that plays a broadcast. docs/broadcast.md lists what its address may end in.
import { Directory } from "../play/directory.js";
import { World } from "../play/world.js";
import { Picture } from "../scene/picture.js";
import { Music } from "../sound/music.js";
import { Controls } from "../ui/controls.js";
import { element } from "../ui/status.js";
import { Tags } from "../ui/tags.js";
import { IndexReader } from "./files.js";
import { Panel } from "./panel.js";
import { Playhead } from "./playhead.js";
import { Projector } from "./projector.js";

const CHORES_EVERY_MS = 100;
/** Between two fetches of the index: while it is growing and is played live, and otherwise. */
const POLL_MS = { live: 300, idle: 2_000 };

const query = new URLSearchParams(location.search);
// No address can name another folder, or a stranger's link could show anything under the operator's name.
const [folder, canvas] = [new URL("../", location.href).href, document.querySelector("canvas")!];

const world = new World(new Directory({ who() {}, follow() {} }), () => 0);
const [reader, playhead] = [new IndexReader(folder), new Playhead()];
const projector = new Projector(folder, playhead, world);
const music = new Music(world.show, (tick) => playhead.timeOf(tick));
const controls = new Controls(canvas, world.surf, () => {});
const [panel, tags] = [new Panel(playhead, world, music), new Tags(world)];
let picture: Picture | undefined;
let indexTrouble: string | undefined;

world.isSpectator = true;
if (query.has("meanwhile")) {
  playhead.goLive();
  document.body.dataset.meanwhile = "";
}

async function poll(grewAt: number): Promise<void> {
  try {
    const known = playhead.shows;
    playhead.hear(...(await reader.read()));
    if (playhead.shows !== known) grewAt = performance.now();
    if (playhead.show && query.has("tick")) {
      playhead.seek(Number(query.get("tick")) || 0);
      query.delete("tick");
    }
    indexTrouble = undefined;
  } catch (why) {
    indexTrouble = `index.json: ${(why as Error).message}`;
  }
  const isEager = playhead.isLive && performance.now() < grewAt + 5 * POLL_MS.idle;
  setTimeout(poll, isEager ? POLL_MS.live : POLL_MS.idle, grewAt);
}
void poll(-Infinity);

setInterval(() => {
  projector.keepUp(performance.now());
  if (playhead.isRunning) music.keepUp(playhead.tick);
  else music.hush();
  panel.refresh(indexTrouble ?? projector.failure);
}, CHORES_EVERY_MS);

function draw(picture: Picture, before: number): void {
  requestAnimationFrame((now) => {
    const seconds = Math.max(1, now - before) / 1000;
    projector.keepUp(now);
    if (world.stage && !picture.isShowing) controls.turnTo(world.stage.facing - Math.PI);
    picture.draw(world, world.advance(playhead.tick, 0, seconds, picture.focus), controls, seconds);
    if (picture.isShowing) tags.place(picture.eye, (place) => picture.project(place));
    draw(picture, now);
  });
}

try {
  picture = new Picture(canvas, query.has("quality") ? Number(query.get("quality")) : undefined);
  draw(picture, performance.now());
} catch (error) {
  element("no-picture").hidden = false;
  console.error(error);
}

/** For the browser's console, and for tests. */
const viewer = { playhead, projector, world, controls, music, picture };
export type Viewer = typeof viewer;
Object.assign(window, { viewer });
