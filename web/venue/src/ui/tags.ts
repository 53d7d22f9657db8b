import type { Person } from "quayside-client";
import { clamp } from "../maths.js";
import { Column } from "../play/people.js";
import type { Place } from "../play/people.js";
import type { World } from "../play/world.js";

const MOST_STRANGERS = 4;
/** Metres from the player, and from the camera. */
const STRANGERS_WITHIN = 4;
const PERFORMERS_WITHIN = 26;
const CHOSEN_EVERY_MS = 700;
const EDGE_PIXELS = 60;

/** Where a place is on the screen, in pixels. One that is behind the camera is far off the side that it is nearer to. */
export type Projection = (place: Place) => { x: number; y: number };

/** Names over heads: the band's, a few neighbours', and friends' wherever they are. Pressing one follows that player. */
export class Tags {
  readonly #world: World;
  readonly #layer = document.getElementById("tags")!;
  readonly #tags = new Map<number, HTMLElement>();
  #strangers: number[] = [];
  #chosenAt = -Infinity;

  constructor(world: World) {
    this.#world = world;
  }

  place(eye: Place, project: Projection): void {
    const { directory, neighbours, me } = this.#world;
    if (performance.now() > this.#chosenAt + CHOSEN_EVERY_MS) this.#choose(me ?? eye, project);
    const friends = directory.friends.map((it) => it.body);
    const band = neighbours.performers.filter((body) => this.#metresTo(body, eye) < PERFORMERS_WITHIN);
    const unused = new Set(this.#tags.keys());
    // None may hide the arrow over the player.
    const taken = me
      ? [project({ x: me.x, y: me.y, z: me.floor + 2.15 }), project({ x: me.x, y: me.y, z: me.floor + 1.9 })]
      : [];
    for (const body of new Set([...friends, ...band, ...this.#strangers])) {
      const [head, isFriend] = [this.#headOf(body), friends.includes(body)];
      const person = head && body !== me?.body ? directory.who(body) : undefined;
      if (!head || !person) continue;
      const at = project(head);
      const isInTheWay = taken.some((it) => Math.abs(it.x - at.x) < 76 && Math.abs(it.y - at.y) < 22);
      if (!isFriend && (isInTheWay || !isOnScreen(at))) continue;
      const tag = this.#tags.get(body) ?? this.#make(body, person);
      const metres = Math.round(this.#metresTo(body, me ?? eye));
      label(tag, [person.name || "Somebody", person.look, isFriend ? `${metres} m` : ""].filter(Boolean));
      tag.className = isFriend ? "friend" : person.role;
      const [x, y] = [
        clamp(at.x, EDGE_PIXELS, innerWidth - EDGE_PIXELS),
        clamp(at.y, EDGE_PIXELS, innerHeight - 2 * EDGE_PIXELS),
      ];
      tag.style.translate = isFriend ? `${x}px ${y}px` : `${at.x}px ${at.y}px`;
      (unused.delete(body), taken.push(at));
    }
    for (const body of unused) (this.#tags.get(body)!.remove(), this.#tags.delete(body));
  }

  /** Those who have a tag are favoured, so that tags do not flit about. */
  #choose(from: Place, project: Projection): void {
    const near = this.#world.neighbours.bodies
      .map((body) => ({ body, metres: this.#metresTo(body, from) - Number(this.#tags.has(body)) }))
      .filter((it) => it.metres < STRANGERS_WITHIN && isOnScreen(project(this.#headOf(it.body)!)))
      .sort((one, other) => one.metres - other.metres);
    [this.#strangers, this.#chosenAt] = [
      near.slice(0, MOST_STRANGERS).map((it) => it.body),
      performance.now(),
    ];
  }

  #make(body: number, { player }: Person): HTMLElement {
    const tag = Object.assign(document.createElement("button"), { title: "Follow, or stop following" });
    tag.onclick = () => (this.#world.directory.toggle(player), tag.blur());
    this.#tags.set(body, this.#layer.appendChild(tag));
    return tag;
  }

  /** It does not jump with them, so that it can be read. */
  #headOf(body: number): Place | undefined {
    const row = this.#world.people.rowOf(body);
    return (
      row && {
        x: row[Column.x]!,
        y: row[Column.y]!,
        z: row[Column.floor]! + row[Column.height]! + 0.2 + 0.5 * row[Column.recline]!,
      }
    );
  }

  #metresTo(body: number, from: Place): number {
    const head = this.#headOf(body);
    return head ? Math.hypot(head.x - from.x, head.y - from.y) : Infinity;
  }
}

const isOnScreen = ({ x, y }: { x: number; y: number }) =>
  x > 0 && x < innerWidth && y > 0 && y < innerHeight;

/** Players chose these words, so they are only ever text. Each is set apart, or a name in Arabic would reorder the rest. */
function label(tag: HTMLElement, words: string[]): void {
  if (tag.textContent === words.join(" · ")) return;
  const parts = words.map((textContent) => Object.assign(document.createElement("bdi"), { textContent }));
  tag.replaceChildren(...parts.flatMap((it) => [" · ", it]).slice(1));
}
