import { finite } from "./arguments.js";
import type { Update } from "./client.js";
import { call, CoreObject } from "./core.js";
import { GROWN, type Section } from "./frame.js";
import { MS } from "./units.js";
import type { Input } from "./up.js";
import type { Venue, Zone } from "./venue.js";
import type { Showing } from "./whole-crowd.js";

/** Where a body is known from. */
export const Layer = {
  /** The player's own, predicted up to the present. */
  own: 0,
  /** One of the nearest, a performer or a friend, as of the way from the gate ago. */
  near: 1,
  /** One of the whole crowd, as of about two seconds ago. */
  far: 2,
} as const;

const COLUMNS = ["body", "position", "facing", "pose", "size", "layer"] as const;

/** Each `now` is a tick with its fraction. `LiveView` in crates/client explains each call. */
interface ViewCalls {
  view_set_venue(venue: Venue): void;
  /** It keeps the terrain that it has. */
  view_change_venue(venue: Venue): void;
  view_set_body(body: number): void;
  view_forget(): void;
  view_act(now: number, input: Input): void;
  view_take_back(number: number): void;
  view_see(now: number, scene: Section, numbers: number[]): void;
  view_add(showing: Showing): void;
  /** The arrays lie over the core's memory, and hold until its next call. */
  view_draw(tick: number, crowdDelay: number, sinceBeat?: number): Pick<LiveView, (typeof COLUMNS)[number]>;
  view_index_of(body: number): number | undefined;
  view_floor_under(x: number, y: number, z: number): number | undefined;
  view_zones_at(x: number, y: number, z: number): string[];
}

/**
 * All that there is to draw: the player's own body, predicted by the world's rules, and everyone else, none of whom jumps.
 * {@link Client.view} keeps one. If the client is in a worker, post its updates to the page, and have one there `hear` them.
 *
 * {@link LiveView.draw} fills the arrays, whose first `count` entries then hold, with the player's own body first. It
 * replaces them only when the crowd has outgrown them.
 */
export class LiveView {
  count = 0;
  body = new Uint32Array(0);
  /** East, north and up, in metres. */
  position = new Float32Array(0);
  /** In radians. NaN for a far body that has not been seen to walk. */
  facing = new Float32Array(0);
  /** 1 is surfing, 2 airborne, 4 shoving and 8 a performer. The emote is in the four bits above those. */
  pose = new Uint8Array(0);
  /** How much of its full radius each has, in eighths. */
  size = new Uint8Array(0);
  /** Each is a {@link Layer}. */
  layer = new Uint8Array(0);
  /** Once it has come. */
  venue: Venue | undefined;
  #own: number | undefined;
  readonly #core = new CoreObject<ViewCalls>(call("view_new"));

  /** Takes any update of a client's. `now` is the present tick, with its fraction. */
  hear(update: Update, now: number): void {
    const core = this.#core;
    finite("The present tick", now);
    switch (update.kind) {
      case "frame":
        return update.sections.forEach((section) => this.#see(section, now));
      case "crowd":
        return core.call("view_add", update.showing);
      case "acted":
        return core.call("view_act", now, update.input);
      case "answer":
        if (update.answer === "Accepted" || update.answer === "TooOldToTell") return;
        return core.call("view_take_back", update.number);
      case "venue":
        return this.#setVenue(update.venue);
      case "connected":
        if (update.resumed && update.body === this.#own) return;
        return core.call("view_set_body", (this.#own = update.body));
      case "left":
      case "ended":
        return this.forget();
    }
  }

  /** Keeps only the venue. */
  forget(): void {
    this.#core.call("view_forget");
    [this.count, this.#own] = [0, undefined];
  }

  /**
   * Call it once for each frame, with the tick and its fraction. The whole crowd is drawn `crowdDelayMs` in the past, which
   * the function of that name gives. If there is music, give the ticks since its beat, and far bodies jump on that.
   */
  draw(tick: number, crowdDelayMs: number, sinceBeat?: number): this {
    const delay = finite("The crowd's delay", crowdDelayMs) * MS;
    const drawn = this.#core.call("view_draw", finite("A tick", tick), delay, sinceBeat);
    this.count = drawn.body.length;
    if (this.count > this.body.length) this.#grow(Math.ceil(this.count * 1.25));
    // Copies, since an array that lies over the core's memory is emptied whenever that grows.
    for (const column of COLUMNS) this[column].set(drawn[column]);
    return this;
  }

  /** Where a body is in the arrays, or -1 if it was not drawn. */
  indexOf(body: number): number {
    return this.#core.call("view_index_of", body) ?? -1;
  }

  /** The height of the floor of someone whose feet are at about `z`, or without that the highest. A wall has none. */
  floorUnder(x: number, y: number, z = Infinity): number | undefined {
    return this.#core.call("view_floor_under", finite("A place", x), finite("A place", y), z);
  }

  /** The zones that hold someone whose feet are at this place. */
  zonesAt(x: number, y: number, z: number): Zone[] {
    const [east, north, up] = [x, y, z].map((it) => finite("A place", it));
    const names = this.#core.call("view_zones_at", east!, north!, up!);
    return this.venue?.zones.filter((zone) => names.includes(zone.name)) ?? [];
  }

  /** A terrain may take seconds to pack and index, and does not change during a show. */
  #setVenue(venue: Venue): void {
    const { terrain } = venue;
    if (terrain.tag !== 0 && terrain.tag === this.venue?.terrain.tag)
      this.#core.call("view_change_venue", { ...venue, terrain: { ...terrain, slabs: [] } });
    else this.#core.call("view_set_venue", venue);
    this.venue = venue;
  }

  #see(scene: Section, now: number): void {
    if (scene.section === "Grid") return;
    const numbers: number[] = [];
    for (const { body, x, y, z, facing, pose, size = GROWN } of scene.views)
      numbers.push(body, x, y, z, facing, pose, size);
    this.#core.call("view_see", now, scene, numbers);
  }

  #grow(room: number): void {
    [this.pose, this.size, this.layer] = [new Uint8Array(room), new Uint8Array(room), new Uint8Array(room)];
    [this.body, this.facing] = [new Uint32Array(room), new Float32Array(room)];
    this.position = new Float32Array(3 * room);
  }
}
