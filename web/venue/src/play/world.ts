import { figureOf, Ground, type Section, type Venue, type Wish } from "quayside-client";
import { closing, mix } from "../maths.js";
import type { News } from "../net/link.js";
import { Census } from "./census.js";
import { Neighbours } from "./neighbours.js";
import { Gesture, Person } from "./person.js";
import { Prediction } from "./prediction.js";

const SHOVE_TICKS = 9;
const EMOTE_TICKS = 45;

/** All that the page believes about the venue. */
export class World {
  venue: Venue | undefined;
  ground: Ground | undefined;
  census: Census | undefined;
  me: Person | undefined;
  readonly neighbours = new Neighbours();
  #body = 0;
  #prediction = new Prediction();
  #pose = { facing: -Math.PI / 2, shovedAt: -Infinity, emote: 0, emotedAt: -Infinity };

  /** `now` is the present tick. */
  hear(news: News, now: number): void {
    if (news.kind === "venue") {
      [this.venue, this.ground, this.census] = [news.venue, new Ground(news.venue), new Census(news.venue)];
    }
    if (news.kind === "acted") this.#prediction.onInput(news.input, now);
    if (news.kind === "answer" && news.answer !== "Accepted") this.#prediction.onRefusal(news.number);
    if (news.kind === "frame") news.sections.forEach((section) => this.#see(section, now));
    if (news.kind === "connected" && !news.resumed) {
      [this.#body, this.#prediction, this.me] = [news.body, new Prediction(), undefined];
    }
  }

  /** Turning, shoving and emotes show before they are even sent. */
  intend({ facing = 0, shove, emote }: Wish, now: number): void {
    this.#pose.facing = facing;
    if (shove) this.#pose.shovedAt = now;
    if (emote) Object.assign(this.#pose, { emote, emotedAt: now });
  }

  advance(now: number, beat: number, seconds: number): void {
    const [place, figure] = [this.#prediction.place(now), this.#prediction.figure];
    if (!place || !figure) return;
    const me = (this.me ??= Object.assign(new Person(this.#body, figure), { presence: 1, floor: figure.z }));
    // The prediction knows nothing of walls or stairs.
    const role = figure.performer ? "performer" : "fan";
    const { x, y, floor } = this.ground?.walk(figure, [place.x, place.y], me.build.radius, role) ?? {
      ...place,
      floor: 0,
    };
    const rise = floor - (this.ground?.floorAt(figure.x, figure.y) ?? floor);
    me.floor = mix(me.floor, floor, closing(seconds, 0.06));
    me.moveTo(x, y, Math.abs(rise) > 1 ? place.z : place.z + rise + me.floor - floor, seconds);
    const { facing, shovedAt, emote, emotedAt } = this.#pose;
    const deeds = { shoving: now < shovedAt + SHOVE_TICKS, emote: now < emotedAt + EMOTE_TICKS ? emote : 0 };
    me.strike({ facing, surfing: figure.surfing, ...deeds }, Gesture.none, seconds);
    this.neighbours.advance(now, beat, seconds, me, this.ground);
  }

  #see(section: Section, now: number): void {
    if (section.section === "Grid") return this.census?.learn(section);
    if (section.section === "Final") return;
    const { tick, views } = section;
    const others = views.filter((view) => view.body !== this.#body);
    this.neighbours.see(tick, others, now);
    const own = views.find((view) => view.body === this.#body);
    if (section.section === "Own" && own) {
      const [figure, neighbours] = [figureOf(own), others.map(figureOf)];
      this.#prediction.onProvisional({ tick, lastInput: section.lastInput, figure, neighbours });
    }
  }
}
