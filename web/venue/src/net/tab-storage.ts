/** Stands in for storage that the browser refuses. */
const forThisPage = new Map<string, string>();

/** What outlasts a reload of this tab, if the browser lets it. Otherwise it lasts as long as the page. */
export const tabStorage = {
  get(key: string): string | undefined {
    try {
      return forThisPage.get(key) ?? sessionStorage.getItem(key) ?? undefined;
    } catch {
      return undefined;
    }
  },
  set(key: string, value: string): void {
    try {
      sessionStorage.setItem(key, value);
      forThisPage.delete(key);
    } catch {
      forThisPage.set(key, value);
    }
  },
  remove(key: string): void {
    forThisPage.delete(key);
    try {
      sessionStorage.removeItem(key);
    } catch {
      // Then it has nothing.
    }
  },
};
