// docs/page.md lists what the address may end in, such as ?role=spectator or ?delay=300.
import { Link } from "./net/link.js";
import { askForAdmission, visitIn } from "./net/visit.js";
import { Directory } from "./play/directory.js";
import { World } from "./play/world.js";
import { Picture } from "./scene/picture.js";
import { Music } from "./sound/music.js";
import { Controls } from "./ui/controls.js";
import { Menu } from "./ui/menu.js";
import { show, Status } from "./ui/status.js";
import { Tags } from "./ui/tags.js";

const CHORES_EVERY_MS = 100;

const query = new URLSearchParams(location.search);
const [visit, canvas] = [visitIn(query), document.querySelector("canvas")!];

const link = new Link(() => askForAdmission(visit), Number(query.get("delay")));
const world = new World(new Directory(link, visit.beside === undefined ? [] : [String(visit.beside)]));
const music = new Music(world.show, (tick) => link.timeOf(tick));
const controls = new Controls(canvas, (wish) => (world.intend(wish, link.tick), link.act(wish)));
const [status, menu, tags] = [new Status(), new Menu(link, world, music, visit), new Tags(world)];
let picture: Picture | undefined;

link.subscribe((news) => {
  const hadStage = world.stage !== undefined;
  world.hear(news, link.tick);
  status.hear(news, performance.now());
  if (news.kind === "connected" && !news.resumed) controls.sendAgain();
  if (!hadStage && world.stage)
    controls.turnTo(world.stage.facing - (visit.role === "performer" ? 0 : Math.PI));
});
setInterval(() => {
  if (link.timing) music.keepUp(link.tick);
  show(status.words(performance.now(), link.timing?.roundTripMs), world.farCrowd.total);
  menu.refresh();
  if (picture?.isShowing) link.watchFrom(picture.eye);
}, CHORES_EVERY_MS);

function draw(picture: Picture, before: number): void {
  requestAnimationFrame((now) => {
    const seconds = Math.max(1, now - before) / 1000;
    const moment = world.advance(link.tick, link.timing?.roundTripMs ?? 0, seconds, picture.focus);
    picture.draw(world, moment, controls, seconds);
    if (picture.isShowing) tags.place(picture.eye, (place) => picture.project(place));
    draw(picture, now);
  });
}

try {
  picture = new Picture(canvas, query.has("quality") ? Number(query.get("quality")) : undefined);
  draw(picture, performance.now());
} catch (error) {
  document.getElementById("no-picture")!.hidden = false;
  console.error(error);
}

/** For the browser's console, and for tests. */
const quayside = { link, world, controls, music, picture };
export type Quayside = typeof quayside;
Object.assign(window, { quayside });
