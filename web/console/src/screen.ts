import { call } from "./api";
import { type Board, FINAL_WITHIN_MS, type Live, type Part, TICKS_PER_SECOND } from "./board";
import { showCharts, worstLag } from "./charts";
import { byId, clock, count, make, OLD_AFTER_MS, onceAtATime, write } from "./dom";
import { VenueMap } from "./map";
import { NOBODY, type Overview } from "./overview";
import { Parts } from "./parts";

type Verdict = [tone: "good" | "warn" | "bad" | "plain", words: string];

/** As far back as the parts' own `worst_lag_ms` goes. */
const LATELY_TICKS = 5 * TICKS_PER_SECOND;
const MOST_NAMED = 6;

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
    const isLive = board.source.kind === "live";
    if (board.source.kind === "live") offerDoors(board.source);
    const isMapOld = isLive && (isBlind(board) || performance.now() - this.crowdMoved > OLD_AFTER_MS);
    document.body.toggleAttribute("data-map-old", isMapOld);
    document.body.toggleAttribute("data-charts-old", isLive && board.parts.every(isLost));
    const verdict = judge(board, this.overview, isMapOld);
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
    // An empty venue sends no picture either.
    const figure = (value: number) => (tick === 0 && isBlind(this.board) ? "–" : count(value));
    write("bodies", figure(ids.length));
    write("islands", figure(islands.length));
    write("largest", figure(islands.reduce((a, b) => Math.max(a, b), 0)));
    write("cuts", figure(cuts.length / 2));
    write("tick", tick ? count(tick) : "–");
  }
}

export function pronounce([tone, words]: Verdict) {
  byId("verdict").dataset.tone = tone;
  byId("verdict").title = words;
  write("verdict", words);
}

function offerDoors({ closed }: Live) {
  write("doors", closed === null ? "Doors: not known now" : closed ? "Open the doors" : "Close the doors");
  byId<HTMLButtonElement>("doors").disabled = closed === null;
  onceAtATime("doors", () => call({ closed: !closed }, (words: string) => words));
}

function judge(board: Board, overview: Overview, isMapOld: boolean): Verdict {
  if (board.source.kind === "live") return judgeLive(board, board.source, isMapOld);
  return overview.differs ? ["bad", "This replay differs from the log's digest"] : ["plain", "Recording"];
}

const isLost = ({ health }: Part): boolean => health === "down" || health === "hung";

/** Only the directors say where the crowd is, and which ticks are final. */
function isBlind({ parts }: Board): boolean {
  const directors = parts.filter(({ name }) => name.startsWith("director-"));
  return directors.length > 0 && directors.every(isLost);
}

function judgeLive(board: Board, live: Live, isMapOld: boolean): Verdict {
  const { parts } = board;
  if (parts.every((part) => part.health === "down"))
    return ["bad", "No part answers. Is the cluster running?"];
  const [tone, finality] = judgeFinality(board, live);
  const alarmed = parts.find((part) => part.alarm);
  const alarms = alarmed ? [`Alarm from ${alarmed.name}: ${alarmed.alarm}`] : [];
  const [lost, resting] = [troubles(parts, ["down", "hung"]), troubles(parts, ["starting", "draining"])];
  const notes = [
    live.rulesHalted && "the show's rules are halted, so its games have stopped",
    live.rulesTrap && !live.rulesHalted && "the show's rules trap, so some of their calls do nothing",
    live.overloaded && "overloaded",
    live.closed && "doors closed",
    isMapOld && "the map is old",
  ].filter(Boolean);
  const isBad = tone === "bad" || alarms.length + lost.length > 0;
  return [
    isBad ? "bad" : resting.length + notes.length > 0 ? "warn" : tone,
    [...alarms, ...lost, ...resting, finality, ...notes].join(" · "),
  ];
}

function judgeFinality(board: Board, { worstLagMs }: Live): Verdict {
  if (isBlind(board)) return ["bad", "No director says that ticks are final"];
  if (worstLagMs === null) return ["warn", "No tick is final yet"];
  // The directors count a tick that is still awaited. The stages count the gates too.
  const lag = Math.ceil(Math.max(worstLagMs, worstLag(board.past.stages.slice(-LATELY_TICKS)) ?? 0));
  const worst = `worst of the last 5 s: ${count(lag)} ms`;
  return lag > FINAL_WITHIN_MS ? ["bad", `Late · ${worst}`] : ["good", `On time · ${worst}`];
}

/** Such as "gate-1 is down". The show may be on time without a part, but has less to spare. */
function troubles(parts: Part[], healths: Part["health"][]): string[] {
  return healths.flatMap((health) => {
    const names = parts.filter((part) => part.health === health).map((part) => part.name);
    const more = names.length > MOST_NAMED ? ` and ${names.length - MOST_NAMED} more` : "";
    const who = names.slice(0, MOST_NAMED).join(", ") + more;
    return who ? [`${who} ${names.length === 1 ? "is" : "are"} ${health}`] : [];
  });
}
