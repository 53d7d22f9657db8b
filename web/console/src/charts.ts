import { FINAL_WITHIN_MS, type Past, TICKS_PER_SECOND, WINDOW_MS } from "./board";
import { blank, byId, count, make, swatch, write } from "./dom";

const STAGES = [
  { name: "Sealed by the log", colour: "#3d5fc4" },
  { name: "Stepped by every lot", colour: "#38a6e8" },
  { name: "Announced by a director", colour: "#43d69b" },
  { name: "Heard by every gate", colour: "#e9e58a" },
];
const [DIM, LINE, BAD, WARN] = ["#8c98ad", "#252e3e", "#ff6470", "#f5bd4f"];
const AXIS_PX = 32;
const TICKS_SHOWN = 30 * TICKS_PER_SECOND;
/** Each column shows the worst of its ticks, so that no spike falls between pixels. */
const TICKS_A_COLUMN = 6;

const sum = (values: number[]) => values.reduce((a, b) => a + b, 0);
const most = (values: number[]) => Math.max(0, ...values);

export function showCharts(past: Past) {
  drawFinality(past);
  listStages(past);
  const last = past.first + past.stages.length - 1;
  const ticks = (values: number[]) => values.map((value, at): [number, number] => [past.first + at, value]);
  const isTimed = worstLag(past.stages) !== undefined;

  drawStrip("rollback", buckets(ticks(past.rollback), last, TICKS_A_COLUMN).map(most), "#a58bff", 12);
  write("rollback-words", isTimed ? `up to ${most(past.rollback)} ticks stepped again in a pass` : "");

  drawStrip("handoffs", buckets(ticks(past.handoffs), last, TICKS_PER_SECOND).map(sum), "#38a6e8", 10);
  const second = past.handoffs.slice(-2 * TICKS_PER_SECOND, -TICKS_PER_SECOND);
  write("handoffs-words", `${count(sum(second))} bodies changed lots in a second`);

  const refused = past.verdicts.map(([tick, it]): [number, number] => [
    tick,
    it.late + it.unfit + it.turned_away,
  ]);
  drawStrip("refusals", buckets(refused, last, TICKS_PER_SECOND).map(sum), WARN, 10);
  write("refusals-words", past.verdicts.length ? describeRefusals(past) : "");
}

function describeRefusals({ verdicts }: Past) {
  const [accepted, late, unfit, joins] = (["accepted", "late", "unfit", "turned_away"] as const).map((kind) =>
    sum(verdicts.map(([, it]) => it[kind])),
  ) as [number, number, number, number];
  const share = ((100 * late) / (accepted + late + unfit || 1)).toFixed(2);
  return `${count(late)} late inputs (${share}%), ${count(unfit)} others, ${count(joins)} joins`;
}

/** Whole multiples of `width`, so that a bucket keeps its ticks as time goes by. */
function buckets<T>(values: [number, T][], last: number, width: number): T[][] {
  const all = Array.from({ length: TICKS_SHOWN / width }, (): T[] => []);
  const first = Math.floor(last / width) + 1 - all.length;
  values.forEach(([tick, value]) => all[Math.floor(tick / width) - first]?.push(value));
  return all;
}

const lag = (stages: (number | null)[]) => most(stages.map((ms) => ms ?? 0));

export function worstLag(ticks: Past["stages"]) {
  return most(ticks.filter((stages) => (stages[3] ?? stages[2]) !== null).map(lag)) || undefined;
}

function drawFinality({ stages, first }: Past) {
  const canvas = byId<HTMLCanvasElement>("finality");
  const [pen, width, height] = [blank(canvas), canvas.clientWidth, canvas.clientHeight];
  // Nothing can be final before the window closes, so the axis starts there.
  const top = Math.max(FINAL_WITHIN_MS + 15, 1.03 * most(stages.map(lag)));
  const y = (ms: number) => (height - 6) * (1 - (Math.max(ms, WINDOW_MS) - WINDOW_MS) / (top - WINDOW_MS));
  const rule = (ms: number, line: string, text: string) => {
    pen.fillStyle = line;
    pen.fillRect(AXIS_PX, Math.round(y(ms)), width, 1);
    Object.assign(pen, { fillStyle: text, textBaseline: "middle" });
    pen.fillText(`${Math.round(ms)}`, 0, Math.max(y(ms), 6));
  };
  pen.fillStyle = `${BAD}18`;
  pen.fillRect(AXIS_PX, 0, width, y(FINAL_WITHIN_MS));
  rule(WINDOW_MS, LINE, DIM);
  rule(top > 460 ? top / 1.03 : (WINDOW_MS + FINAL_WITHIN_MS) / 2, LINE, DIM);

  const ticks = stages.map((it, at): [number, typeof it] => [first + at, it]);
  const columns = buckets(ticks, first + stages.length - 1, TICKS_A_COLUMN);
  const step = (width - AXIS_PX) / columns.length;
  columns.forEach((column, at) => {
    const worst = column.reduce((a, b) => (lag(b) > lag(a) ? b : a), []);
    const [left, right] = [at, at + 1].map((edge) => Math.round(AXIS_PX + edge * step));
    for (const [stage, ms] of [...worst.entries()].reverse()) {
      pen.fillStyle = STAGES[stage]!.colour;
      pen.fillRect(left!, y(ms ?? 0), right! - left!, y(0) - y(ms ?? 0));
    }
  });
  rule(FINAL_WITHIN_MS, BAD, BAD);
  if (worstLag(stages) === undefined) {
    Object.assign(pen, { fillStyle: DIM, textAlign: "center" });
    pen.fillText("No timings were recorded for these ticks.", width / 2, height * 0.75);
  }
}

function listStages({ stages }: Past) {
  const row = (...cells: (Node | string)[][]) => make("tr", ...cells.map((cell) => make("td", ...cell)));
  const rows = STAGES.map(({ name, colour }, stage) => {
    const times = stages.flatMap((it) => it[stage] ?? []).sort((a, b) => a - b);
    const at = (share: number) => [times[Math.ceil(share * times.length) - 1]?.toFixed(1) ?? "–"];
    return row([swatch(colour), name], at(0.5), at(0.99), at(1));
  });
  byId("stages").replaceChildren(row([], ["median"], ["99%"], ["worst"]), ...rows);
}

function drawStrip(id: string, values: number[], colour: string, leastTop: number) {
  const canvas = byId<HTMLCanvasElement>(id);
  const [pen, width, height] = [blank(canvas), canvas.clientWidth, canvas.clientHeight];
  const [top, step] = [Math.max(leastTop, ...values), (width - AXIS_PX) / values.length];
  Object.assign(pen, { fillStyle: DIM, textBaseline: "top" });
  pen.fillText(top.toLocaleString("en", { notation: "compact" }), 0, 1);
  pen.fillStyle = LINE;
  pen.fillRect(AXIS_PX, height - 1, width, 1);
  pen.fillStyle = `${colour}c0`;
  values.forEach((value, at) => {
    const [left, right] = [at, at + 1].map((edge) => Math.round(AXIS_PX + edge * step));
    pen.fillRect(left!, height, right! - left! - (step > 6 ? 2 : 0), -Math.ceil((height * value) / top));
  });
}
