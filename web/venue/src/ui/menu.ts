import type { Link } from "../net/link.js";
import type { Visit } from "../net/visit.js";
import type { World } from "../play/world.js";
import type { Music } from "../sound/music.js";
import { isTyping } from "./controls.js";
import { element, write } from "./status.js";

export const SOUND_WORDS = { blocked: "Turn sound on", muted: "Unmute", on: "Mute" };
/** A singer's calls are on a beat, and at least this many ticks ahead. */
const NOTICE_TICKS = 60;

/** The buttons that are not moves: sound, an invitation, and a singer's calls. */
export class Menu {
  constructor(
    private readonly link: Link,
    private readonly world: World,
    private readonly music: Music,
    visit: Visit,
  ) {
    const dialog = document.querySelector("dialog")!;
    document.body.dataset.role = visit.role;
    element("menu").onclick = () => dialog.showModal();
    element("close").onclick = () => dialog.close();
    element("leave").onclick = () => link.leave();
    element("again").onclick = () => location.reload();
    element("invitation").onfocus = ({ target }) => (target as HTMLInputElement).select();

    const toggleSound = () => (music.mute(music.state === "on"), music.wake());
    element("sound").onclick = toggleSound;
    element("call-jump").onclick = () => this.#callJump();
    element("call-lights").onclick = () => this.#callLights();
    const keys: Record<string, string> = {
      KeyM: "sound",
      ...(visit.role === "performer" && { KeyJ: "call-jump", KeyL: "call-lights" }),
    };
    addEventListener("keydown", ({ code, repeat, ctrlKey, metaKey }) => {
      if (!isTyping() && !repeat && !ctrlKey && !metaKey && keys[code]) element(keys[code]).click();
      else music.wake();
    });
    addEventListener("pointerup", ({ target }) => element("sound").contains(target as Node) || music.wake());
  }

  refresh(): void {
    const { link, world } = this;
    const title = world.show.song(link.tick)?.title;
    write({
      sound: SOUND_WORDS[this.music.state],
      banner: world.show.banner(link.tick),
      "staff-notice": world.show.notice(link.tick),
      song: title ? `♪ ${title}` : "",
    });
    element("sound").dataset.sound = this.music.state;
    const { player } = world;
    const [field, invitation] = [
      element("invitation") as HTMLInputElement,
      `${location.origin}${location.pathname}?beside=${player}`,
    ];
    if (player && field.value !== invitation) field.value = invitation;
  }

  #callJump(): void {
    const earliest = this.link.tick + NOTICE_TICKS;
    const song = this.world.show.song(earliest);
    const beat = song ? 1800 / song.bpm : 1;
    const tick = (song?.first ?? 0) + Math.ceil((earliest - (song?.first ?? 0)) / beat) * beat;
    this.link.cue({ topic: "jump", lasts: 0, tick });
  }

  #callLights(): void {
    const colours = ["#ff3d8b", "#ff8a2a", "#19e87a", "#2f9dff", "#b04dff"].sort(() => Math.random() - 0.5);
    this.link.cue({
      topic: "lights",
      data: JSON.stringify({ colour: colours[0], second: colours[1], drive: 1 }),
    });
  }
}
