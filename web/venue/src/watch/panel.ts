import { TICKS_PER_SECOND } from "quayside-client";
import type { World } from "../play/world.js";
import type { Music } from "../sound/music.js";
import { SOUND_WORDS } from "../ui/menu.js";
import { element, write } from "../ui/status.js";
import type { Playhead } from "./playhead.js";

/** A viewer's buttons and words. */
export class Panel {
  readonly #seek = element("seek") as HTMLInputElement;
  readonly #shows = element("shows") as HTMLSelectElement;
  #isDragging = false;
  #listed = "";

  constructor(
    private readonly playhead: Playhead,
    private readonly world: World,
    private readonly music: Music,
  ) {
    element("pause").onclick = () => playhead.togglePause();
    element("live").onclick = () => playhead.goLive();
    element("sound").onclick = () => (music.mute(music.state === "on"), music.wake());
    this.#seek.oninput = () => (this.#isDragging = true);
    this.#seek.onchange = () => {
      this.#isDragging = false;
      playhead.seek(playhead.range[0] + this.#seek.valueAsNumber * TICKS_PER_SECOND);
    };
    // The arrows would otherwise fly the camera.
    this.#seek.onkeydown = (event) => void (event.code.startsWith("Arrow") && event.stopPropagation());
    this.#shows.onchange = () => playhead.seek(Number(this.#shows.value));
    const keys: Record<string, string> = { KeyM: "sound", KeyP: "pause" };
    addEventListener("keydown", ({ code, repeat, ctrlKey, metaKey }) => {
      if (!repeat && !ctrlKey && !metaKey && keys[code]) element(keys[code]).click();
      else music.wake();
    });
    addEventListener("pointerup", ({ target }) => {
      setTimeout(() => (this.#isDragging = false));
      if (target !== element("sound")) music.wake();
    });
  }

  refresh(trouble: string | undefined): void {
    const { playhead, world, music } = this;
    const [{ tick }, title, { total }] = [playhead, world.show.song(playhead.tick)?.title, world.farCrowd];
    const [first, last] = playhead.range;
    this.#seek.max = String((last - first) / TICKS_PER_SECOND);
    if (!this.#isDragging) this.#seek.valueAsNumber = Math.floor((tick - first) / TICKS_PER_SECOND);
    write({
      line: this.#state(),
      notice: trouble
        ? `The broadcast cannot be loaded, and is being tried again (${trouble}).`
        : this.#notice(),
      crowd: total ? `${total.toLocaleString("en")} in the venue` : "",
      song: title ? `♪ ${title}` : "",
      banner: world.show.banner(tick),
      "staff-notice": world.show.notice(tick),
      sound: SOUND_WORDS[music.state],
      pause: playhead.isPaused ? "Play" : "Pause",
      time: `${clockOf(this.#seek.valueAsNumber)} / ${clockOf(Number(this.#seek.max))}`,
    });
    element("sound").dataset.sound = music.state;
    element("live").classList.toggle("on", playhead.isLive);
    document.body.dataset.state = playhead.isRunning ? "playing" : "waiting";
    this.#listShows();
  }

  #state(): string {
    const { isPaused, isRunning, isLive, isAtEnd, show } = this.playhead;
    if (isPaused) return "Paused";
    if (isRunning) return isLive ? "Live" : "Recorded";
    return isLive || !show ? "Waiting for the show" : isAtEnd ? "The end" : "Loading";
  }

  #notice(): string {
    return this.playhead.show ? "" : "The show has not begun. It will start here by itself.";
  }

  #listShows(): void {
    const { shows, show } = this.playhead;
    const listed = `${this.playhead.index.world} ${shows.map((it) => it.after).join()}`;
    if (listed !== this.#listed) {
      this.#listed = listed;
      const options = shows.map(({ after, through, time_ms }) => {
        const began = new Date(time_ms - ((through - after) * 1000) / TICKS_PER_SECOND);
        return new Option(
          began.toLocaleString([], { dateStyle: "medium", timeStyle: "short" }),
          String(after),
        );
      });
      this.#shows.replaceChildren(...options);
    }
    this.#shows.hidden = shows.length < 2;
    if (show && this.#shows.value !== String(show.after)) this.#shows.value = String(show.after);
  }
}

/** As 4:05, or 1:04:05. */
function clockOf(seconds: number): string {
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  const padded = (count: number) => String(count).padStart(2, "0");
  return `${hours ? `${hours}:${padded(minutes)}` : minutes}:${padded(seconds % 60)}`;
}
