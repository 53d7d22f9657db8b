// The address may end in ?delay=300 (more milliseconds each way), ?quality=0 to 3, or ?area=x0,y0,x1,y1.
import { askForAdmission, Link } from "./net/link.js";
import { World } from "./play/world.js";
import { Picture } from "./scene/picture.js";
import { Controls } from "./ui/controls.js";
import { show, Status } from "./ui/status.js";

const WORDS_EVERY_MS = 200;
const MS_PER_BEAT = 500;
/** The lights repeat after this many beats, which keeps the number small enough for a shader. */
const BEATS_IN_A_SHOW = 1024;

const query = new URLSearchParams(location.search);
const area = query.get("area")?.split(",").map(Number);
const canvas = document.querySelector("canvas")!;

const link = new Link(() => askForAdmission(area), Number(query.get("delay")));
const [world, status] = [new World(), new Status()];
const controls = new Controls(canvas, (wish) => (world.intend(wish, link.tick), link.act(wish)));

link.subscribe((news) => {
  world.hear(news, link.tick);
  status.hear(news, performance.now());
  if (news.kind === "connected" && !news.resumed) controls.sendAgain();
});
setInterval(() => {
  show(status.words(performance.now(), link.timing?.roundTripMs), world.census?.total ?? 0);
}, WORDS_EVERY_MS);
document.getElementById("leave")!.onclick = () => link.leave();
document.getElementById("again")!.onclick = () => location.reload();

/** For the browser's console, and for tests. */
const quayside = { link, world, controls };
export type Quayside = typeof quayside;
Object.assign(window, { quayside });

function draw(picture: Picture, before: number): void {
  requestAnimationFrame((now) => {
    const [seconds, beat] = [
      Math.max(1, now - before) / 1000,
      (link.venueMs / MS_PER_BEAT) % BEATS_IN_A_SHOW,
    ];
    world.advance(link.tick, beat, seconds);
    picture.draw(world, controls.look, beat, seconds);
    draw(picture, now);
  });
}

try {
  draw(
    new Picture(canvas, query.has("quality") ? Number(query.get("quality")) : undefined),
    performance.now(),
  );
} catch (error) {
  document.getElementById("no-picture")!.hidden = false;
  throw error;
}
