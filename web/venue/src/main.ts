// docs/page.md lists what the address may end in, such as ?role=spectator or ?delay=300.
import { Link } from "./net/link.js";
import { keep, recall } from "./net/memory.js";
import { askForAdmission, visitIn } from "./net/visit.js";
import { Directory } from "./play/directory.js";
import { Invitation } from "./play/invitation.js";
import { LET_DOWN, TOO_FEW_TO_SURF } from "./play/surf.js";
import { World } from "./play/world.js";
import { Picture } from "./scene/picture.js";
import { Music } from "./sound/music.js";
import { Controls } from "./ui/controls.js";
import { DressingRoom } from "./ui/dressing-room.js";
import { Meanwhile } from "./ui/meanwhile.js";
import { Menu } from "./ui/menu.js";
import { Scoreboard } from "./ui/scoreboard.js";
import { show, Status } from "./ui/status.js";
import { Tags } from "./ui/tags.js";

const CHORES_EVERY_MS = 100;

const query = new URLSearchParams(location.search);
const [visit, canvas] = [visitIn(query), document.querySelector("canvas")!];

const meanwhile = new Meanwhile();
const admit = () =>
  askForAdmission(visit).then((admission) => (meanwhile.offer(admission.broadcast), admission));
const link = new Link(admit, Number(query.get("delay")));
const world = new World(new Directory(link, recall("friends"), (friends) => keep("friends", friends)));
const music = new Music(world.show, (tick) => link.timeOf(tick));
const controls = new Controls(canvas, world.surf, (wish) => (world.intend(wish), link.act(wish)));
const [status, menu, tags] = [new Status(), new Menu(link, world, music, visit), new Tags(world)];
const scoreboard = new Scoreboard(link, world);
let picture: Picture | undefined;

new DressingRoom(link, world, visit);
world.surf.onHopeless = () => status.remark(TOO_FEW_TO_SURF, performance.now());
world.surf.onLetDown = () => status.remark(LET_DOWN, performance.now());
if (visit.beside !== undefined) {
  const invitation = new Invitation(String(visit.beside), world.directory, (sentence) => {
    if (sentence) status.remark(sentence, performance.now());
    // It is used up, or a reload would follow the friend again.
    query.delete("beside");
    history.replaceState(null, "", `?${query}`);
  });
  link.subscribe((news) => invitation.hear(news));
}
// Back may bring this page out of the browser's cache, with a session that another page has replaced.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

link.subscribe((news) => {
  const hadStage = world.stage !== undefined;
  world.hear(news, link.tick);
  scoreboard.hear(news);
  meanwhile.hear(news);
  status.hear(news, performance.now());
  if (news.kind === "connected" && !news.resumed) controls.sendAgain();
  if (!hadStage && world.stage)
    controls.turnTo(world.stage.facing - (visit.role === "performer" ? 0 : Math.PI));
});
setInterval(() => {
  if (link.timing) music.keepUp(link.tick);
  show(status.words(performance.now(), link.timing?.roundTripMs), world.farCrowd.total);
  menu.refresh();
  scoreboard.refresh(link.tick);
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
