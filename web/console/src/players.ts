import { act, ask, type CallRecord, type Player } from "./api";
import type { Point } from "./camera";
import { byId, clock, make, toast, write } from "./dom";

const SEARCH_AFTER_MS = 200;
/** The API answers a search with no more than this. */
const MOST_FOUND = 50;

const nameOf = ({ name, player }: Player) => name || `Player ${player}`;

function button(words: string, onclick: () => unknown) {
  return Object.assign(make("button", words), { onclick });
}

/** A steward's panel. Strangers choose the names in it, so they are only ever put in as text. */
export class Players {
  chosen: Player | undefined;
  /** The next click on the map says where the chosen player is to go. */
  isMoving = false;
  private searchTimer = 0;
  /** Counts searches, so that a slow answer cannot replace a later one. */
  private searches = 0;

  constructor(private readonly changed: (shouldFollow: boolean) => void) {
    const search = byId<HTMLInputElement>("search");
    search.oninput = () => {
      clearTimeout(this.searchTimer);
      this.searchTimer = window.setTimeout(() => this.search(search.value.trim()), SEARCH_AFTER_MS);
    };
    byId("player-move").onclick = () => this.armMove(!this.isMoving);
    byId("player-remove").onclick = () =>
      this.expel("POST", `players/${this.chosen!.player}/remove`, "removed");
    byId("player-ban").onclick = () => this.expel("PUT", `bans/${this.chosen!.player}`, "banned");
    for (const list of ["bans", "calls"]) byId(list).ontoggle = () => this.showLists();
  }

  /** `body` is the one under the pointer, if any is. */
  async click(place: Point, body: number | undefined) {
    if (this.isMoving) {
      const player = this.chosen!;
      this.armMove(false);
      await act("POST", `players/${player.player}/move`, { to: place }, `${nameOf(player)} has been moved.`);
    } else {
      const found = body === undefined ? [] : await this.find(`body=${body}`);
      if (found) this.choose(found[0], false);
    }
  }

  /** Only those that are unfolded. */
  async showLists() {
    const fill = async (id: string, row: (call: CallRecord) => (Node | string)[]) => {
      if (!byId<HTMLDetailsElement>(id).open) return;
      const [calls, list] = [await ask<CallRecord[]>(id), byId(`${id}-list`)];
      // Left alone unless it has changed, or a click could land on a button that is being replaced.
      if (list.dataset.shows === (list.dataset.shows = JSON.stringify(calls))) return;
      list.replaceChildren(...calls.map((call) => make("li", make("time", clock(call.tick)), ...row(call))));
    };
    const words = ({ by, action, refused }: CallRecord) =>
      make("span", `${by}: ${action}${refused ? " [refused]" : ""}`);
    const unban = async ({ player }: CallRecord) => {
      await act("DELETE", `bans/${player}`, {}, `Player ${player} may come in again.`);
      await this.showLists();
    };
    await Promise.all([
      fill("bans", (call) => [words(call), button("Unban", () => unban(call))]),
      fill("calls", (call) => [words(call)]),
    ]).catch(() => {});
  }

  private async search(text: string) {
    const query = /^#\d+$/.test(text) ? `player=${text.slice(1)}` : `name=${encodeURIComponent(text)}`;
    const found = text ? await this.find(query) : [];
    if (!found) return;
    const rows = found.map((player) => button(nameOf(player), () => this.choose(player, true)));
    byId("found").replaceChildren(...(text && !rows.length ? ["Nobody inside has such a name."] : rows));
    // It comes first, as the list scrolls.
    if (rows.length >= MOST_FOUND) byId("found").prepend("There may be more. Give more of the name.");
  }

  private async find(query: string): Promise<Player[] | undefined> {
    const search = ++this.searches;
    const found = await ask<Player[]>(`players?${query}`).catch((error) => void toast(error.message));
    return search === this.searches ? found : undefined;
  }

  private choose(player: Player | undefined, shouldFollow: boolean) {
    this.chosen = player;
    this.armMove(false);
    byId("player").hidden = !player;
    byId<HTMLInputElement>("reason").value = "";
    if (player) {
      write("player-name", nameOf(player));
      write("player-facts", `#${player.player} · body ${player.body} · in since ${clock(player.since)}`);
    }
    this.changed(shouldFollow);
  }

  private armMove(isMoving: boolean) {
    this.isMoving = isMoving;
    byId("player-move").ariaPressed = `${isMoving}`;
    if (isMoving) toast("Click on the map where they are to go.");
  }

  private async expel(method: string, path: string, deed: string) {
    const [player, reason] = [this.chosen!, byId<HTMLInputElement>("reason").value];
    if (!(await act(method, path, { reason }, `${nameOf(player)} has been ${deed}.`))) return;
    if (this.chosen === player) this.choose(undefined, false);
    await Promise.all([this.search(byId<HTMLInputElement>("search").value.trim()), this.showLists()]);
  }
}
