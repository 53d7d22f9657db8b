import { type Friend, MAX_FRIENDS, MAX_LOOKUPS, type Person, type WhoDown } from "../wire/show.js";
import type { Up } from "../wire/up.js";
import { MS, NEVER } from "./units.js";

/** A gate takes six of these messages a second. */
const ASK_EVERY = 200 * MS;
/** Saying again whom one follows is also how a friend who has come since is found. */
const FOLLOW_EVERY = 3000 * MS;
const MOST_OPEN = 256;
/** A body that has never joined gets no reply. */
const MOST_TRIES = 8;

export type WhoEvent =
  | { kind: "person"; body: number; person?: Person }
  /** No gate has said whose this body is. It has never joined, or the questions were lost. */
  | { kind: "whoUnanswered"; body: number }
  /** The number by which players know the holder of this id. */
  | { kind: "number"; id: string; player: bigint }
  /** It comes again when a friend comes or goes. */
  | { kind: "following"; friends: Friend[] };

/** Asks whose bodies are, and follows friends. */
export class Who {
  /** By body. */
  readonly #open = new Map<number, { due: number; tries: number }>();
  /** Ids whose numbers are wanted, each with when to ask. Every gate can tell, so none is given up. */
  readonly #ids = new Map<string, number>();
  #nextAsk = 0;
  #friends: bigint[] = [];
  /** As the player was last told. */
  #following = "";
  #followDue = NEVER;

  get due(): number {
    const dues = [...this.#open.values()].filter((it) => it.tries < MOST_TRIES).map((it) => it.due);
    return Math.min(Math.max(Math.min(...dues, ...this.#ids.values()), this.#nextAsk), this.#followDue);
  }

  ask(body: number): boolean {
    if (!this.#open.has(body) && this.#open.size < MOST_OPEN) this.#open.set(body, { due: 0, tries: 0 });
    return this.#open.has(body);
  }

  askNumber(id: string): boolean {
    if (!this.#ids.has(id) && this.#ids.size < MOST_OPEN) this.#ids.set(id, 0);
    return this.#ids.has(id);
  }

  follow(friends: bigint[]): boolean {
    if (friends.length <= MAX_FRIENDS) [this.#friends, this.#followDue] = [friends, 0];
    return friends.length <= MAX_FRIENDS;
  }

  onNewGate(): void {
    if (this.#friends.length > 0 || this.#followDue < NEVER) this.#followDue = 0;
  }

  hear(now: number, message: WhoDown): WhoEvent[] {
    if (message.kind === "Number")
      return this.#ids.delete(message.id) ? [{ ...message, kind: "number" }] : [];
    if (message.kind === "People")
      return message.people
        .filter((it) => this.#open.delete(it.body))
        .map((it) => ({ kind: "person", ...it }));
    const { friends } = message;
    if (`${friends.map((it) => it.player)}` !== `${this.#friends}`) {
      // The gate has acted on an older list, which may have overtaken the latest.
      if (this.#followDue === NEVER) this.#followDue = now;
      return [];
    }
    this.#followDue = friends.length > 0 ? now + FOLLOW_EVERY : NEVER;
    const before = this.#following;
    this.#following = `${friends.map((it) => [it.player, it.body])}`;
    return before === this.#following ? [] : [{ kind: "following", friends }];
  }

  /** Gives up on bodies that no gate tells of. Silence cannot be told from loss, so it is no answer. */
  expire(now: number): WhoEvent[] {
    const hopeless = [...this.#open].filter(([, it]) => it.tries === MOST_TRIES && it.due <= now);
    return hopeless.map(([body]) => (this.#open.delete(body), { kind: "whoUnanswered", body }));
  }

  takeDue(now: number, againAt: number): Up[] {
    const messages: Up[] = this.#followDue <= now ? [{ kind: "Follow", players: this.#friends }] : [];
    if (messages.length > 0) this.#followDue = againAt;
    const [id] = [...this.#ids].find(([, due]) => Math.max(due, this.#nextAsk) <= now) ?? [];
    if (id !== undefined) {
      this.#ids.set(id, againAt);
      this.#nextAsk = now + ASK_EVERY;
      messages.push({ kind: "AskNumber", id });
    }
    const isDue = (it: { due: number; tries: number }) =>
      Math.max(it.due, this.#nextAsk) <= now && it.tries < MOST_TRIES;
    const asked = [...this.#open].filter(([, it]) => isDue(it)).slice(0, MAX_LOOKUPS);
    if (asked.length === 0) return messages;
    asked.forEach(([, it]) => ([it.due, it.tries] = [againAt, it.tries + 1]));
    this.#nextAsk = now + ASK_EVERY;
    return [...messages, { kind: "AskWho", bodies: asked.map(([body]) => body) }];
  }
}
