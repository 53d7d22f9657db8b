import { call } from "./api";
import { type Board, FINAL_WITHIN_MS, type Live, type Part, TICKS_PER_SECOND } from "./board";
import { showCharts, worstLag } from "./charts";
import { byId, clock, count, make, onceAtATime, write } from "./dom";
import { VenueMap } from "./map";
import { NOBODY, type Overview } from "./overview";
import { Parts } from "./parts";

type Verdict = [tone: "good" | "warn" | "bad" | "plain", words: string];

/** As far back as the parts' own `worst_lag_ms` goes. */
const LATELY_TICKS = 5 * TICKS_PER_SECOND;
const MOST_NAMED = 3;
/** Boards come every second, and pictures more often. */
const OLD_AFTER_MS = 5000;

/** The whole page. It does not know where its boards and overviews come from. */
export class Screen {
  readonly map: VenueMap;
  private readonly parts = new Parts((node) => this.map.light(node));
  private overview = NOBODY;
  private boardCame = performance.now();
  private crowdMoved = performance.now();
  /** What the last board made the headline say. */
  private judged = "";

  constructor(private board: Board) {
    document.body.dataset.source = board.source.kind;
    this.map = new VenueMap(board);
    this.showBoard(board);
  }

  showBoard(board: Board) {
    [this.board, this.boardCame] = [board, performance.now()];
    document.body.toggleAttribute("data-old", false);
    this.map.showBoard(board);
    this.parts.show(board, this.map.lots);
    showCharts(board.past);
    const news = board.past.news.map(([tick, words]) => make("li", make("time", clock(tick)), words));
    byId("news").replaceChildren(...news);
    if (board.source.kind === "live") offerDoors(board.source);
    const verdict = judge(board, this.overview, performance.now() - this.crowdMoved > OLD_AFTER_MS);
    this.judged = verdict[1];
    pronounce(verdict);
  }

  /** A request that hangs says nothing, so a live page calls this by the clock. */
  checkAge() {
    if (performance.now() - this.boardCame < OLD_AFTER_MS) return;
    document.body.toggleAttribute("data-old", true);
    write("parts-words", "not known now");
    // Any other words say why a request has failed since.
    if (byId("verdict").textContent === this.judged)
      pronounce(["bad", "The console's program does not answer, so what is shown is old."]);
  }

  showCrowd(overview: Overview) {
    const [wasEmpty, { ids, sizes, cuts, tick }] = [this.map.lots.size === 0, overview];
    if (tick !== this.overview.tick || ids.length === 0) this.crowdMoved = performance.now();
    this.overview = overview;
    this.map.showCrowd(overview);
    if (wasEmpty) this.parts.show(this.board, this.map.lots);
    const islands = sizes.filter((size) => size > 1);
    write("bodies", count(ids.length));
    write("islands", count(islands.length));
    write("largest", count(islands.reduce((a, b) => Math.max(a, b), 0)));
    write("cuts", count(cuts.length / 2));
    write("tick", tick ? count(tick) : "–");
  }
}

export function pronounce([tone, words]: Verdict) {
  byId("verdict").dataset.tone = tone;
  byId("verdict").title = words;
  write("verdict", words);
}

function offerDoors({ closed }: Live) {
  write("doors", closed ? "Open the doors" : "Close the doors");
  onceAtATime("doors", () => call({ closed: !closed }, (words: string) => words));
}

function judge(board: Board, overview: Overview, isMapOld: boolean): Verdict {
  if (board.source.kind === "live") return judgeLive(board, board.source, isMapOld);
  return overview.differs ? ["bad", "This replay differs from the log's digest"] : ["plain", "Recording"];
}

function judgeLive(
  { parts, past }: Board,
  { worstLagMs, overloaded, closed, rulesHalted }: Live,
  isMapOld: boolean,
): Verdict {
  const alarmed = parts.find((part) => part.alarm);
  if (alarmed) return ["bad", `Alarm from ${alarmed.name}: ${alarmed.alarm}`];
  if (parts.every((part) => part.health === "down"))
    return ["bad", "No part answers. Is the cluster running?"];
  if (worstLagMs === null) return ["warn", "No tick is final yet"];
  // The directors count a tick that is still awaited. The stages count the gates too.
  const lag = Math.ceil(Math.max(worstLagMs, worstLag(past.stages.slice(-LATELY_TICKS)) ?? 0));
  const [lost, resting] = [troubles(parts, ["down", "hung"]), troubles(parts, ["starting", "draining"])];
  const halted = rulesHalted ? " · the show's rules are halted, so its games have stopped" : "";
  const notes = `${halted}${overloaded ? " · overloaded" : ""}${closed ? " · doors closed" : ""}${isMapOld ? " · the map is old" : ""}`;
  if (lag > FINAL_WITHIN_MS)
    return ["bad", `${lost}${resting}Late · worst of the last 5 s: ${count(lag)} ms${notes}`];
  const tone = lost ? "bad" : resting || notes ? "warn" : "good";
  return [tone, `${lost}${resting}On time · worst of the last 5 s: ${lag} ms${notes}`];
}

/** Such as "gate-1 is down · ". The show may be on time without a part, but has less to spare. */
function troubles(parts: Part[], healths: Part["health"][]): string {
  const phrases = healths.map((health) => {
    const names = parts.filter((part) => part.health === health).map((part) => part.name);
    const who = names.length > MOST_NAMED ? `${names.length} parts` : names.join(", ");
    return who && `${who} ${names.length === 1 ? "is" : "are"} ${health} · `;
  });
  return phrases.join("");
}
