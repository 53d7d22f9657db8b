import {
  badgeIn,
  buildOf,
  crowdDelayMs,
  figureOf,
  Ground,
  HEADROOM,
  passedTick,
  type Section,
  TICKS_PER_SECOND,
  type Venue,
  type Wish,
} from "quayside-client";
import { clamp, closing, mix } from "../maths.js";
import type { News } from "../net/link.js";
import type { Directory } from "./directory.js";
import { FarCrowd, type Focus } from "./far-crowd.js";
import { Games, type GamesState } from "./games.js";
import { Neighbours } from "./neighbours.js";
import { Gesture, People, Pose, Sighting } from "./people.js";
import { type Place, Prediction } from "./prediction.js";
import { type Moment, Show } from "./show.js";
import { type StagePlan, stageOf } from "./stage-plan.js";
import { Surf } from "./surf.js";

const SHOVE_TICKS = 9;
const EMOTE_TICKS = 45;
/** The far crowd is played this much faster or slower while its delay changes. */
const SLEW = 0.1;
/** By a performer's look. */
const PLAYING = new Map([
  ["guitar", Gesture.guitar],
  ["bass", Gesture.guitar],
  ["drums", Gesture.drums],
  ["keys", Gesture.drums],
]);

/** All that the page believes about the venue. */
export class World {
  venue: Venue | undefined;
  ground: Ground | undefined;
  stage: StagePlan | undefined;
  /** The player's own body. A spectator has none. */
  me: Sighting | undefined;
  isSpectator = false;
  /** The share of people who dance with their arms. */
  liveliness = 0;
  /** The demo's games, as they are to be drawn. */
  gamesState: GamesState | undefined;
  balls: Place[] = [];
  #passed = 0;
  games = new Games();
  readonly surf = new Surf();
  readonly show = new Show();
  readonly people = new People();
  neighbours = new Neighbours();
  farCrowd = new FarCrowd();
  #body = 0;
  /** The bits of the player's own pose that are a badge. */
  #badge = 0;
  #prediction = new Prediction();
  #pose = { facing: -Math.PI / 2, shovedAt: -Infinity, emote: 0, emotedAt: -Infinity };
  #wayDownTicks = 0;
  #crowdDelayTicks: number | undefined;

  /** `crowdDelayFor` says by how many milliseconds the whole crowd is drawn in the past, given the round trip. */
  constructor(
    readonly directory: Directory,
    private readonly crowdDelayFor: (roundTripMs: number) => number = crowdDelayMs,
  ) {}

  /** Keeps only the venue, for a viewer who jumps to another time. */
  forget(): void {
    [this.neighbours, this.farCrowd] = [new Neighbours(), new FarCrowd()];
    this.show.forget();
  }

  /** The number of the player whose body this is, once the venue has said. */
  get player(): string | undefined {
    return this.#body ? this.directory.who(this.#body)?.player.toString() : undefined;
  }

  /** How many are in the picture, in full or as specks. */
  get drawn(): number {
    return this.people.count + this.farCrowd.speckCount;
  }

  /** `now` is the present tick. */
  hear(news: News, now: number): void {
    this.directory.hear(news);
    if (news.kind === "venue") {
      this.ground = new Ground((this.venue = news.venue));
      this.stage = stageOf(this.venue, this.ground);
    }
    if (news.kind === "acted") this.#prediction.onInput(news.input, now);
    if (news.kind === "answer" && news.answer !== "Accepted") this.#prediction.onRefusal(news.number);
    if (news.kind === "frame") news.sections.forEach((section) => this.#see(section, now));
    if (news.kind === "crowd") this.farCrowd.add(news.showing);
    if (news.kind === "board") this.games.hear(news.board);
    if (news.kind === "frame") this.#passed = passedTick(news.sections) || this.#passed;
    if (news.kind === "cue") this.show.add(news.cue, now, this.#passed);
    if (news.kind === "cueMoved") this.show.move(news.cue, now, this.#passed);
    if (news.kind === "connected" && (!news.resumed || news.body !== this.#body)) {
      [this.#body, this.#prediction, this.me] = [news.body, new Prediction(), undefined];
    }
    if (news.kind === "connected") this.isSpectator = news.body === 0;
    // No more news will come, so nothing that is known stays true.
    if (news.kind === "left" || news.kind === "ended" || news.kind === "gaveUp") {
      this.forget();
      [this.#body, this.#prediction, this.me, this.games] = [0, new Prediction(), undefined, new Games()];
    }
  }

  /** Turning, shoving and emotes show before they are even sent. */
  intend({ facing = 0, shove, emote }: Wish, now: number): void {
    this.#pose.facing = facing;
    if (shove) this.#pose.shovedAt = now;
    if (emote) Object.assign(this.#pose, { emote, emotedAt: now });
  }

  /** Puts everybody where they are to be drawn, each from the freshest tier that has them. */
  advance(now: number, roundTripMs: number, seconds: number, focus: Focus): Moment {
    const [moment, { people, neighbours, farCrowd }] = [this.show.at(now), this];
    const { song, beat } = moment;
    const crowdTick = now - this.#crowdDelay(roundTripMs, seconds);
    // Raised wristbands are brighter, so a crowd that followed every cue at once would flicker.
    this.liveliness = mix(
      this.liveliness,
      song ? 0.15 + 0.45 * neighbours.energy : 0.04,
      closing(seconds, 2),
    );
    this.gamesState = this.games.latest(now);
    this.#wayDownTicks = mix(
      this.#wayDownTicks,
      (roundTripMs * TICKS_PER_SECOND) / 2000,
      closing(seconds, 2),
    );
    this.balls = this.games.balls(now - this.#wayDownTicks);
    people.begin(seconds, beat, this.liveliness);
    const me = this.#placeMe(now, seconds);
    if (me) people.place(me);
    neighbours.release(crowdTick);
    if (this.stage)
      farCrowd.begin(crowdTick, song && ((beat % 1) * 60 * TICKS_PER_SECOND) / song.bpm, this.stage);
    farCrowd.handOver(people, [...neighbours.bodies, this.#body]);
    neighbours.show(people, now, seconds, {
      surfers: me && me.pose & Pose.surfing ? [me] : [],
      habitOfPerformer: (body) =>
        song ? (PLAYING.get(this.directory.who(body)?.look ?? "") ?? Gesture.fist) : Gesture.none,
    });
    farCrowd.showTheRest(people, focus, seconds);
    return moment;
  }

  #crowdDelay(roundTripMs: number, seconds: number): number {
    const [wanted, most] = [this.crowdDelayFor(roundTripMs) / 1000, seconds * SLEW].map(
      (it) => it * TICKS_PER_SECOND,
    );
    const delay = this.#crowdDelayTicks ?? wanted!;
    return (this.#crowdDelayTicks = delay + clamp(wanted! - delay, -most!, most!));
  }

  #placeMe(now: number, seconds: number): Sighting | undefined {
    const [place, figure] = [this.#prediction.place(now), this.#prediction.figure];
    if (!place || !figure) return;
    const me = (this.me ??= Object.assign(new Sighting(), { body: this.#body, floor: figure.z, pull: 1 }));
    // The prediction knows nothing of walls, stairs or ceilings.
    const [role, { radius }] = [figure.performer ? "performer" : "fan", buildOf(me.body)] as const;
    const { x, y, floor } = this.ground?.walk(figure, [place.x, place.y], radius, role) ?? {
      ...place,
      floor: 0,
    };
    const rise = floor - (this.ground?.floorUnder(figure.x, figure.y, figure.z) ?? floor);
    me.floor = mix(me.floor, floor, closing(seconds, 0.06));
    const ceiling = this.ground?.ceilingOver(x, y, floor) ?? Infinity;
    const z = Math.min(ceiling - HEADROOM, Math.abs(rise) > 1 ? place.z : place.z + rise + me.floor - floor);
    const { facing, shovedAt, emote, emotedAt } = this.#pose;
    const pose =
      (figure.surfing ? Pose.surfing : 0) |
      (figure.airborne ? Pose.airborne : 0) |
      (now < shovedAt + SHOVE_TICKS ? Pose.shoving : 0) |
      (now < emotedAt + EMOTE_TICKS ? emote << 4 : this.#badge);
    return Object.assign(me, { x, y, z, facing, pose, size: figure.size, habit: Gesture.none });
  }

  #see(section: Section, now: number): void {
    if (section.section === "Grid" || section.section === "Final") return;
    const { tick, views } = section;
    const others = views.filter((view) => view.body !== this.#body);
    this.neighbours.see(tick, others, now, this.ground);
    const own = views.find((view) => view.body === this.#body);
    if (section.section === "Own" && own) {
      const [figure, neighbours] = [figureOf(own), others.map(figureOf)];
      this.#prediction.onProvisional({ tick, lastInput: section.lastInput, figure, neighbours });
      this.#badge = badgeIn(own.pose) > 0 ? own.pose & 0xf0 : 0;
      this.surf.see(tick, figure, neighbours);
    }
  }
}
