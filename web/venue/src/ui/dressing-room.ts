import { changeInto } from "../net/change.js";
import type { Link } from "../net/link.js";
import { keep, recall } from "../net/memory.js";
import { askForAdmission, type Visit, visitIn } from "../net/visit.js";
import type { World } from "../play/world.js";
import { element } from "./status.js";

/** The two forms in which a visitor says who they are: the question on a first visit, and the menu's. */
export class DressingRoom {
  constructor(
    private readonly link: Link,
    private readonly world: World,
    private readonly visit: Visit,
  ) {
    for (const form of document.forms) {
      for (const field of ["name", "look", "role"] as const) {
        const input = form.elements.namedItem(field) as HTMLInputElement | null;
        if (input) input.value = visit[field];
      }
      form.onsubmit = (event) => {
        event.preventDefault();
        void this.#submit(form);
      };
    }
    element("welcome").hidden = Boolean(visit.name || recall("profile")) || visit.role === "spectator";
    element("welcome-later").onclick = () => {
      keep("profile", { name: visit.name, look: visit.look });
      element("welcome").hidden = true;
    };
  }

  async #submit(form: HTMLFormElement): Promise<void> {
    if (form.ariaBusy) return;
    const [query, outcome] = [new URLSearchParams(location.search), form.querySelector("output")!];
    new FormData(form).forEach((value, field) => query.set(field, String(value).trim()));
    for (const place of ["area", "beside"]) query.delete(place);
    const wanted = visitIn(query);
    [form.ariaBusy, outcome.value] = ["true", "Asking the venue…"];
    try {
      await this.#prepare(wanted);
      keep("profile", { name: wanted.name, look: wanted.look });
      location.assign(`?${query}`);
    } catch (error) {
      [form.ariaBusy, outcome.value] = [null, `You stay as you were. ${(error as Error).message}`];
    }
  }

  /** Fails if the next page would not get in. A fan keeps their spot. */
  async #prepare(wanted: Visit): Promise<unknown> {
    const isInside = ["playing", "reconnecting"].includes(document.body.dataset.state!);
    if (!isInside) return askForAdmission(wanted);
    const staysFan = wanted.role === "fan" && this.visit.role === "fan";
    return changeInto(
      { ...wanted, beside: staysFan ? this.world.player : undefined },
      this.link,
      !this.world.isSpectator,
    );
  }
}
