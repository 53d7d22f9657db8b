import type { News } from "../net/link.js";
import { element } from "./status.js";

/** Shows the broadcast behind the page's words, for as long as the visitor is kept waiting at the doors. */
export class Meanwhile {
  #page: URL | undefined;
  #frame: HTMLIFrameElement | undefined;

  /** `address` is that of the broadcast's page, if the login service has named one. */
  offer(address: string | undefined): void {
    if (!address) return;
    Object.assign(element("watch"), { href: address, hidden: false });
    this.#page = new URL(address, location.href);
    this.#page.searchParams.set("meanwhile", "");
    const quality = new URLSearchParams(location.search).get("quality");
    if (quality) this.#page.searchParams.set("quality", quality);
  }

  hear({ kind }: News): void {
    if ((kind === "queued" || kind === "turnedAway") && this.#page && !this.#frame) {
      const made = { src: this.#page.href, title: "The broadcast", allow: "autoplay" };
      document
        .querySelector("canvas")!
        .after((this.#frame = Object.assign(document.createElement("iframe"), made)));
    }
    if (kind === "connected" || kind === "gaveUp") {
      this.#frame?.remove();
      this.#frame = undefined;
    }
  }
}
