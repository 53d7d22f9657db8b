import type { Admission } from "quayside-client";
import { changeInto } from "../net/change.js";
import type { Link } from "../net/link.js";
import { keep, outlastsThePage, recall } from "../net/memory.js";
import { leaveOnNextPage } from "../net/trace.js";
import { askForAdmission, type Visit, visitIn } from "../net/visit.js";
import type { World } from "../play/world.js";
import { element } from "./status.js";

/** The two forms in which a visitor says who they are: the question on a first visit, and the menu's. */
export class DressingRoom {
  /** Leave has been pressed since a form was sent. */
  #isCalledOff = false;
  /** The next page will take over whatever body the venue gives, so only that page can take it out. */
  #isHandingOver = false;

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
    element("leave").addEventListener("click", () => {
      this.#isCalledOff = true;
      if (this.#isHandingOver) leaveOnNextPage(true);
    });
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
    const isInside = ["playing", "reconnecting"].includes(document.body.dataset.state!);
    // One who has yet to come in still lands where their link says.
    if (isInside || visitIn(query).role !== this.visit.role)
      for (const place of ["area", "beside"]) query.delete(place);
    const wanted = visitIn(query);
    [form.ariaBusy, outcome.value] = ["true", "Asking the venue…"];
    this.#isCalledOff = false;
    try {
      const admission = await this.#admit(wanted, isInside);
      if (this.#isCalledOff) return void ([form.ariaBusy, outcome.value] = [null, ""]);
      this.#isHandingOver = true;
      if (isInside) await this.#change(admission, wanted);
      keep("profile", { name: wanted.name, look: wanted.look });
      // Back, and a friend who is sent the address, must not bring a name with them.
      if (outlastsThePage("profile")) for (const field of ["name", "look"]) query.delete(field);
      if (wanted.role === "fan") query.delete("role");
      history.replaceState(null, "", `?${query}`);
      location.reload();
    } catch (error) {
      delete document.body.dataset.changing;
      this.#isHandingOver = false;
      leaveOnNextPage(false);
      const why = `You stay as you were. ${(error as Error).message}`;
      [form.ariaBusy, outcome.value] = [null, this.#isCalledOff ? "" : why];
    }
  }

  /** Fails if the next page would not get in. A fan keeps their spot. */
  #admit(wanted: Visit, isInside: boolean): Promise<Admission> {
    const keepsSpot = isInside && wanted.role === "fan" && this.visit.role === "fan";
    return askForAdmission(keepsSpot ? { ...wanted, beside: this.world.player } : wanted);
  }

  async #change(admission: Admission, wanted: Visit): Promise<void> {
    // This page's session is about to be replaced, which is no news to the visitor.
    document.body.dataset.changing = "";
    await changeInto(admission, wanted.role, this.link, !this.world.isSpectator);
  }
}
