import { TOPICS, WORDED_TOPICS, wordsOf } from "../../venue/src/play/topics";
import { act, ask } from "./api";
import { TICKS_PER_SECOND } from "./board";
import { byId, checkLength, clock, isConfirmed, make, onceAtATime, toast, vouch, write } from "./dom";

// The shapes of crates/server/src/api/openapi.yaml.
interface Programme {
  tick: number;
  cues: { tick: number; topic: string; data: string; performer: number | null }[];
  set_list: {
    items: { title: string; length_s: number }[];
    item: number;
    position_s: number;
    paused: boolean;
    version: string;
  } | null;
}

const typed = (id: string) => byId<HTMLInputElement>(id).value;
const itemOf = (set: Programme["set_list"]) => set && `${set.item} ${set.items[set.item]?.title}`;
const minutes = (seconds: number) => clock(Math.max(seconds, 0) * TICKS_PER_SECOND);

/** Other clients may know other topics, so any cue is sent. This says what the venue's own page makes of it. */
export function effectOf(topic: string, data: string): string {
  // The cluster refuses such a cue unless the rules run.
  if (topic.startsWith("rules.")) return "The cue is sent, and the show's rules take it in two seconds.";
  if (!TOPICS.includes(topic))
    return `The cue is sent, but fans will see nothing: the venue's page knows only the topics ${TOPICS.join(", ")}.`;
  if (!WORDED_TOPICS.includes(topic)) return "The cue is sent, for two seconds from now.";
  if (!wordsOf(data))
    return `The cue is sent, but fans will see nothing: it has no text, so it only ends the last ${topic}.`;
  const until =
    topic === "operator.notice" ? "it is taken down" : "a set list or a performer announces something";
  return `In two seconds fans see “${wordsOf(data)}”, until ${until}.`;
}

/** The log refuses a call to this path if another list runs by the time that it gets there. */
const meaning = (set: Programme["set_list"], path: string) => (set ? `${path}?version=${set.version}` : path);

/** The set list and the cues. The log runs the list, so closing the page changes nothing. */
export class SetList {
  /** As the screen has it. */
  private shown: Programme["set_list"] = null;

  constructor() {
    const file = byId<HTMLInputElement>("set-file");
    let replaced: Programme["set_list"] = null;
    byId("set-run").onclick = () => {
      // Only a button that said so replaces a list. One may have been started since the screen was drawn.
      replaced = this.shown;
      file.click();
    };
    file.onchange = async () => {
      // It goes as it was saved. The cluster says if that is not text.
      const list = file.files?.[0];
      file.value = "";
      if (list === undefined) return;
      const [method, path] = [replaced ? "PUT" : "POST", meaning(replaced, "set-list")];
      await this.tell(method, path, list, "The set list starts in two seconds.");
    };
    onceAtATime("set-pause", async () => {
      const [path, does] = this.shown?.paused ? ["resume", "goes on"] : ["pause", "pauses"];
      await this.tell(
        "POST",
        meaning(this.shown, `set-list/${path}`),
        {},
        `The set list ${does} in two seconds.`,
      );
    });
    onceAtATime("set-skip", () => this.skip());
    onceAtATime("set-stop", async () => {
      const consequence = "It cannot be resumed, only run again from its first item.";
      const path = meaning(this.shown, "set-list");
      if (await isConfirmed("Stop the set list?", consequence, "Stop it"))
        await this.tell("DELETE", path, {}, "The set list stops in two seconds.");
    });
    for (const id of ["cue-topic", "cue-data"]) byId(id).oninput = () => checkLength(byId(id));
    // It is sent inside JSON, which leaves it 389 of a cue's 400 bytes, and takes two for a quotation mark.
    byId("announce-words").oninput = () =>
      checkLength(byId("announce-words"), JSON.stringify(typed("announce-words")).slice(1, -1));
    byId("cue").onsubmit = (event) => {
      event.preventDefault();
      const [topic, data] = [typed("cue-topic").trim(), typed("cue-data")];
      return this.tell("POST", "cues", { topic, data }, effectOf(topic, data));
    };
    byId("announce").onsubmit = (event) => {
      event.preventDefault();
      const cue = {
        topic: "operator.notice",
        data: { text: typed("announce-words") },
        for_s: Number(typed("announce-for")),
      };
      return this.tell("POST", "cues", cue, "The announcement goes up in two seconds.");
    };
    byId("announced-end").onclick = () =>
      this.tell(
        "POST",
        "cues",
        { topic: "operator.notice", for_s: 0 },
        "The announcement comes down in two seconds.",
      );
  }

  async refresh() {
    const { tick, cues, set_list: set } = await vouch("show", ask<Programme>("cues"));
    const isNewItem = itemOf(set) !== itemOf(this.shown);
    this.shown = set;
    const notice = cues.find((it) => it.topic === "operator.notice" && it.tick <= tick);
    byId("announced").hidden = !wordsOf(notice?.data);
    write("announced-words", `Fans see: ${wordsOf(notice?.data)}`);
    write("set-run", set ? "Replace the set list…" : "Run a set list…");
    write("set-pause", set?.paused ? "Resume" : "Pause");
    for (const id of ["set-pause", "set-skip", "set-stop"]) byId(id).hidden = !set;
    write(
      "set-words",
      !set
        ? "no set list is running"
        : `${set.item + 1} of ${set.items.length}${set.paused ? ", paused" : ""}`,
    );
    const items = (set?.items ?? []).map(({ title, length_s }, nth) => {
      const position = nth === set!.item ? `${minutes(set!.position_s)} / ` : "";
      const row = make("li", make("span", title), make("time", position + minutes(length_s)));
      return Object.assign(row, { ariaCurrent: position ? "step" : null });
    });
    byId("set-items").replaceChildren(...items);
    // Only then, so that the list can be read meanwhile. The item before it stays in sight.
    if (set && isNewItem) byId("set-items").scrollTop = items[set.item - 1]?.offsetTop ?? 0;
    // Performers write cues too, so they are only ever put in as text.
    const rows = cues.map((cue) => {
      const when =
        cue.tick > tick ? `in ${Math.ceil((cue.tick - tick) / TICKS_PER_SECOND)} s` : clock(cue.tick);
      return make("li", make("b", cue.topic), make("span", cue.data), make("time", when));
    });
    byId("cues").replaceChildren(...rows);
  }

  /** The screen is up to a second old. The log refuses if the item ends, or the list is replaced, after this look. */
  private async skip() {
    const meant = this.shown;
    try {
      await this.refresh();
    } catch (error) {
      return toast(`Not done: ${(error as Error).message}`);
    }
    if (!meant || itemOf(meant) !== itemOf(this.shown)) return toast("Not done: that item has just ended.");
    // The list runs two seconds ahead of what fans hear, so whoever presses now means the item before.
    if (meant.item > 0 && this.shown!.position_s < 0)
      return toast(`Not done: “${meant.items[meant.item]?.title}” is only about to start.`);
    await this.tell(
      "POST",
      `${meaning(meant, "set-list/skip")}&item=${meant.item}`,
      {},
      `“${meant.items[meant.item]?.title}” ends in two seconds.`,
    );
  }

  private async tell(...call: Parameters<typeof act>) {
    if (await act(...call)) await this.refresh();
  }
}
