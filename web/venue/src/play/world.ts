import {
  crowdDelayMs,
  figureOf,
  Ground,
  Layer,
  LiveView,
  passedTick,
  type Section,
  TICKS_PER_SECOND,
  type Update,
  type Venue,
  type Wish,
} from "quayside-client";
import { closing, mix } from "../maths.js";
import type { News } from "../net/link.js";
import { Dancers } from "./dancers.js";
import type { Directory } from "./directory.js";
import { FarCrowd, type Focus } from "./far-crowd.js";
import { Games, type GamesState } from "./games.js";
import { Neighbours } from "./neighbours.js";
import { Gesture, People, type Place, Pose, Sighting } from "./people.js";
import { type Moment, Show } from "./show.js";
import { type StagePlan, stageOf } from "./stage-plan.js";
import { Surf } from "./surf.js";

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
  readonly dancers = new Dancers();
  readonly people = new People();
  readonly view = new LiveView();
  neighbours = new Neighbours();
  farCrowd = new FarCrowd(this.view);
  #body = 0;
  #facing = -Math.PI / 2;
  #wayDownTicks = 0;

  /** `crowdDelayFor` says by how many milliseconds the whole crowd is drawn in the past, given the round trip. */
  constructor(
    readonly directory: Directory,
    private readonly crowdDelayFor: (roundTripMs: number) => number = crowdDelayMs,
  ) {}

  /** Keeps only the venue, for a viewer who jumps to another time. */
  forget(): void {
    [this.neighbours, this.farCrowd] = [new Neighbours(), new FarCrowd(this.view)];
    this.view.forget();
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
    if (news.kind === "frame") news.sections.forEach((section) => this.#see(section));
    if (news.kind === "crowd") this.farCrowd.add(news.showing);
    else this.view.hear(news as Update, now);
    if (news.kind === "sample") this.dancers.hear(news, now);
    if (news.kind === "board") this.games.hear(news.board);
    if (news.kind === "frame") this.#passed = passedTick(news.sections) || this.#passed;
    if (news.kind === "cue") this.show.add(news.cue, now, this.#passed);
    if (news.kind === "cueMoved") this.show.move(news.cue, now, this.#passed);
    if (news.kind === "connected") [this.#body, this.isSpectator] = [news.body, news.body === 0];
    // No more news will come, so nothing that is known stays true.
    if (news.kind === "left" || news.kind === "ended" || news.kind === "gaveUp") {
      this.forget();
      [this.#body, this.me, this.games] = [0, undefined, new Games()];
    }
  }

  /** Turning shows before it is even sent. */
  intend({ facing = 0 }: Wish): void {
    this.#facing = facing;
  }

  /** Puts everybody where they are to be drawn. */
  advance(now: number, roundTripMs: number, seconds: number, focus: Focus): Moment {
    const [moment, { people, neighbours, farCrowd, view }] = [this.show.at(now), this];
    const { song, beat } = moment;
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
    this.dancers.advance(seconds);
    people.begin(seconds, beat, this.liveliness);
    const sinceBeat = song && ((beat % 1) * 60 * TICKS_PER_SECOND) / song.bpm;
    view.draw(now, this.crowdDelayFor(roundTripMs), sinceBeat);
    const me = this.#placeMe(seconds);
    if (me) people.place(me);
    neighbours.show(view, people, seconds, {
      surfers: me && me.pose & Pose.surfing ? [me] : [],
      habitOfPerformer: (body) =>
        this.dancers.gestureOf(body, now) ??
        (song ? (PLAYING.get(this.directory.who(body)?.look ?? "") ?? Gesture.fist) : Gesture.none),
    });
    if (this.stage) farCrowd.show(people, focus, this.stage);
    return moment;
  }

  #placeMe(seconds: number): Sighting | undefined {
    const { view } = this;
    if (view.count === 0 || view.layer[0] !== Layer.own) return (this.me = undefined);
    const me = (this.me ?? new Sighting()).read(view, 0);
    const floor = view.floorUnder(me.x, me.y, me.z) ?? me.z;
    me.floor = this.me ? mix(me.floor, floor, closing(seconds, 0.06)) : floor;
    return (this.me = Object.assign(me, { facing: this.#facing, habit: Gesture.none }));
  }

  #see(section: Section): void {
    if (section.section !== "Own" || section.views[0]?.body !== this.#body) return;
    const [me, ...others] = section.views.map(figureOf);
    this.surf.see(section.tick, me!, others);
  }
}
