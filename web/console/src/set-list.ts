import { act, ask } from "./api";
import { TICKS_PER_SECOND } from "./board";
import { byId, clock, make, write } from "./dom";

// The shapes of crates/server/src/api/openapi.yaml.
interface Programme {
  tick: number;
  cues: { tick: number; topic: string; data: string }[];
  set_list: {
    items: { title: string; length_s: number }[];
    item: number;
    position_s: number;
    paused: boolean;
  } | null;
}

const minutes = (seconds: number) => clock(Math.max(seconds, 0) * TICKS_PER_SECOND);

/** The set list and the cues. The log runs the list, so closing the page changes nothing. */
export class SetList {
  private paused = false;

  constructor() {
    const file = byId<HTMLInputElement>("set-file");
    byId("set-run").onclick = () => file.click();
    file.onchange = async () => {
      const list = await file.files?.[0]?.text();
      file.value = "";
      if (list !== undefined) await this.tell("PUT", "set-list", list, "The set list starts in two seconds.");
    };
    byId("set-pause").onclick = () => {
      const [path, does] = this.paused ? ["resume", "goes on"] : ["pause", "pauses"];
      return this.tell("POST", `set-list/${path}`, {}, `The set list ${does} in two seconds.`);
    };
    byId("set-skip").onclick = () => this.tell("POST", "set-list/skip", {}, "This item ends in two seconds.");
    byId("set-stop").onclick = () =>
      this.tell("DELETE", "set-list", {}, "The set list stops in two seconds.");
    byId("cue").onsubmit = (event) => {
      event.preventDefault();
      const [topic, data] = ["cue-topic", "cue-data"].map((id) => byId<HTMLInputElement>(id).value);
      return this.tell("POST", "cues", { topic, data }, "The cue takes effect in two seconds.");
    };
  }

  async refresh() {
    const { tick, cues, set_list: set } = await ask<Programme>("cues");
    this.paused = set?.paused ?? false;
    write("set-pause", this.paused ? "Resume" : "Pause");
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
    // Performers write cues too, so they are only ever put in as text.
    const rows = cues.map((cue) => {
      const when =
        cue.tick > tick ? `in ${Math.ceil((cue.tick - tick) / TICKS_PER_SECOND)} s` : clock(cue.tick);
      return make("li", make("b", cue.topic), make("span", cue.data), make("time", when));
    });
    byId("cues").replaceChildren(...rows);
  }

  private async tell(...call: Parameters<typeof act>) {
    if (await act(...call)) await this.refresh();
  }
}
