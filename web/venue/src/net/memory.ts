/** What the page keeps in the browser. All its tabs share it, so a browser is one player. */
interface Kept {
  /** For the login service. Bans and invitations go by it, so it never changes. */
  number: number;
  profile: { name: string; look: string };
  /** The players who are followed. */
  friends: string[];
  /** When a page last had a body, as `Date.now()`, or 0 if that has left. */
  embodied: number;
  /** When Leave was pressed on a page that was about to be reloaded, or 0. */
  leaving: number;
}

/** Stands in for storage that the browser refuses. */
const forThisPage: Partial<Kept> = {};

export function recall<Key extends keyof Kept>(key: Key): Kept[Key] | undefined {
  try {
    return JSON.parse(localStorage.getItem(`quayside-${key}`) ?? "null") ?? forThisPage[key];
  } catch {
    return forThisPage[key];
  }
}

/** Whether the next page will recall it too. */
export const outlastsThePage = (key: keyof Kept): boolean => !(key in forThisPage);

export function keep<Key extends keyof Kept>(key: Key, value: Kept[Key]): Kept[Key] {
  try {
    localStorage.setItem(`quayside-${key}`, JSON.stringify(value));
  } catch {
    forThisPage[key] = value;
  }
  return value;
}
