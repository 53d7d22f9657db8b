import type { Friend, Person } from "quayside-client";
import type { News } from "../net/link.js";

const MOST_FRIENDS = 8;
const MOST_KNOWN = 2_000;
/** A look-up that has had no answer for this long is made again. */
const ASK_AGAIN_MS = 5_000;

export interface Enquiries {
  who(body: number): void;
  follow(players: string[]): void;
}

/** Who is who, and whom the player follows. */
export class Directory {
  friends: Friend[] = [];
  readonly #enquiries: Enquiries;
  /** A person, or when it was asked who that is. */
  readonly #known = new Map<number, Person | number>();
  /** Whose bodies those are. */
  #cluster: string | undefined;
  #followed: string[];

  constructor(
    enquiries: Enquiries,
    followed: string[] = [],
    private readonly onChange: (followed: string[]) => void = () => {},
  ) {
    [this.#enquiries, this.#followed] = [enquiries, followed];
  }

  hear(news: News): void {
    if (news.kind === "connected" && news.cluster !== this.#cluster) {
      this.#cluster = news.cluster;
      this.#known.clear();
    }
    if (news.kind === "person" && news.person) this.#known.set(news.body, news.person);
    if (news.kind === "following") this.friends = news.friends;
    if (news.kind === "connected" && this.#followed.length > 0) this.#enquiries.follow(this.#followed);
  }

  /** Asks, if it does not know yet. */
  who(body: number): Person | undefined {
    const known = this.#known.get(body) ?? -Infinity;
    if (typeof known !== "number") return known;
    if (performance.now() < known + ASK_AGAIN_MS) return;
    this.#known.set(body, performance.now());
    if (this.#known.size > MOST_KNOWN) this.#known.delete(this.#known.keys().next().value!);
    this.#enquiries.who(body);
  }

  follows(player: bigint | string): boolean {
    return this.#followed.includes(String(player));
  }

  /** A ninth friend takes the place of the first. */
  toggle(player: bigint | string): void {
    const others = this.#followed.filter((it) => it !== String(player));
    this.#followed = this.follows(player) ? others : [...others, String(player)].slice(-MOST_FRIENDS);
    this.friends = this.friends.filter((it) => this.follows(it.player));
    this.#enquiries.follow(this.#followed);
    this.onChange(this.#followed);
  }
}
