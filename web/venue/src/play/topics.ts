// How the page reads cues. The console goes by this too, so that it can say truly what fans will see.

/** The topics whose data is words to show. A notice is the operator's, and has a place of its own on the screen. */
export const WORDED_TOPICS: readonly string[] = ["announcement", "operator.notice"];
export const TOPICS: readonly string[] = ["song", "lights", "jump", ...WORDED_TOPICS];

/** The plain fields of a JSON object. Any other data is the field `text`. */
export function fieldsOf(data = ""): Record<string, unknown> {
  let parsed: unknown;
  try {
    parsed = JSON.parse(data);
  } catch {
    return { text: data };
  }
  if (typeof parsed === "string") return { text: parsed };
  if (typeof parsed !== "object" || parsed === null || Array.isArray(parsed)) return { text: data };
  return Object.fromEntries(Object.entries(parsed).filter(([, value]) => typeof value !== "object"));
}

/** What is shown for a cue on one of the {@link WORDED_TOPICS}. */
export function wordsOf(data?: string): string {
  return String(fieldsOf(data).text ?? "").trim();
}
