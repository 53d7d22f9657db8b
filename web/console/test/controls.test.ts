import { beforeEach, expect, test, vi } from "vitest";
import type { Board, Live, Part, Rect } from "../src/board";
import { pronounce, Screen } from "../src/screen";
import { readOverview } from "../src/overview";
import { effectOf, SetList } from "../src/set-list";
import { element, openPage, press } from "./page";

const api = vi.hoisted(() => ({
  act: vi.fn(),
  ask: vi.fn(),
  call: vi.fn(),
  fetchBoard: vi.fn(),
  fetchElevations: vi.fn(),
  naming: vi.fn(),
}));
vi.mock("../src/api", () => api);
vi.mock("../src/charts", () => ({ showCharts() {}, worstLag() {} }));
vi.mock("../src/parts", () => ({
  Parts: class {
    show(): void {}
  },
}));

beforeEach(() => {
  openPage();
  vi.resetAllMocks();
  [api.act, api.call].forEach((it) => it.mockResolvedValue(true));
});

const DECK: Rect = [0, 20, 40, 30];
const STAGE: Rect = [0, 0, 10, 10];

/** Body 1 is on the stage, and body 2 is on or under the deck. */
function openConsole(): { screen: Screen; board: Board } {
  const part = { machine: 0, leads: false, cores: null, alarm: null };
  const board: Board = {
    source: {
      kind: "live",
      closed: false,
      overloaded: false,
      mayKill: false,
      worstLagMs: 320,
      rulesHalted: false,
      rulesTrap: false,
    },
    venue: { size: [40, 30], zones: {}, blocks: [DECK, STAGE], heights: [3.6, 2], undersides: [3.3, 0] },
    cast: [],
    parts: [
      { ...part, name: "gate-0", health: "ready" },
      { ...part, name: "archive-2", health: "down" },
    ],
    past: { first: 0, stages: [], rollback: [], handoffs: [], verdicts: [], news: [] },
  };
  api.fetchBoard.mockResolvedValue(board);
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [[1, 2]], fallen: [1, 2] });
  api.ask.mockImplementation(async (path: string) => [{ player: path, body: 1, name: "", since: 0 }]);
  const [screen, crowd] = [
    new Screen(board),
    readOverview(Uint32Array.of(0, 0, 2, ...Array(11).fill(0)).buffer),
  ];
  crowd.ids.set([1, 2]);
  crowd.places.set([5, 5, 5, 25]);
  screen.showCrowd(crowd);
  return { screen, board };
}

/** A press at a place in the venue, which is let go so many metres further east. A metre is ten pixels. */
async function point(x: number, y: number, east = 0): Promise<void> {
  const [down, up] = [x, x + east].map((x) => {
    const [offsetX, offsetY] = [60 + 10 * x, 360 - 10 * y];
    return { offsetX, offsetY, clientX: offsetX, clientY: offsetY };
  });
  const marks = element("marks");
  marks.onpointerdown!(down);
  marks.onpointermove!(up);
  marks.onpointerup!(up);
  await vi.advanceTimersByTimeAsync(1);
}

test("Undo gives a deck its underside and its number back, and moves nobody who may have been under it", async () => {
  openConsole();
  api.fetchElevations.mockRejectedValue(new Error("no archive answers"));
  await point(30, 25);
  await press("draft-remove");
  await vi.advanceTimersByTimeAsync(3000);
  await press("undo");
  expect(api.call.mock.lastCall![0].rebuild).toEqual({
    restore: { block: 0, rect: DECK, height: 3.6, underside: 3.3 },
  });
  expect(element("question-words").textContent).toContain("At most 1 person");
  expect(api.act).not.toHaveBeenCalled();
  expect(element("toast").textContent).toContain("still below");
});

test.each([
  ["on a deck", 25, [2, 3.6], [[5, 25, 3.6]]],
  ["on a floor under a deck", 25, [2, 1.4], []],
  ["on the stage", 8, [1, 2], [[5, 5, 2]]],
  ["on a step just below the stage", 8, [1, 1.8], []],
  ["on a floor just over the stage", 8, [1, 2.4], []],
  ["on a balcony over the stage", 8, [1, 4.5], []],
])("Undo puts back only those who were on the block: one who is %s", async (_, y, body, moves) => {
  openConsole();
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [body], fallen: [1, 2] });
  await point(8, y);
  await press("draft-remove");
  await press("undo");
  expect([api.call.mock.calls.length, api.act.mock.calls.map((it) => it[2].to)]).toEqual([2, moves]);
});

test("one who is on a riser does not stand on the stage", async () => {
  const { venue } = openConsole().board;
  Object.assign(venue, { blocks: [STAGE, [4, 4, 6, 6]], heights: [2, 2.4], undersides: [0, 0] });
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [[1, 2.4]], fallen: [1] });
  await point(9, 9);
  await press("draft-remove");
  await press("undo");
  expect([api.call.mock.calls.length, api.act.mock.calls.length]).toEqual([2, 0]);
});

test.each([
  ["is where they fell", [1], [[5, 5, 2]]],
  ["has stayed on the block, or gone to another floor", [], []],
])("Undo of a move puts back only a rider who is below it: one who %s", async (_, fallen, moves) => {
  openConsole();
  await point(8, 8);
  await point(8, 8, 10);
  await press("draft-apply");
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [], fallen });
  await press("undo");
  expect(api.fetchElevations).toHaveBeenLastCalledWith(2);
  expect([api.call.mock.calls.length, api.act.mock.calls.map((it) => it[2].to)]).toEqual([2, moves]);
});

test("Undo moves nobody, and says so, if no archive tells who is still below", async () => {
  openConsole();
  await point(8, 8);
  await press("draft-remove");
  api.fetchElevations.mockRejectedValue(new Error("no archive answers"));
  await press("undo");
  await vi.advanceTimersByTimeAsync(3000);
  expect([api.call.mock.calls.length, api.act.mock.calls.length]).toEqual([2, 0]);
  expect(element("toast").textContent).toContain("still below");
});

test("a slow double click on Undo takes back one change", async () => {
  openConsole();
  for (const y of [8, 25]) {
    await point(8, y);
    await press("draft-remove");
  }
  await press("undo");
  await vi.advanceTimersByTimeAsync(600);
  await press("undo");
  expect(api.call).toHaveBeenCalledTimes(3);
});

test.each([
  ["covers nobody", 20, ""],
  ["covers somebody", 4, "Build this barrier?"],
])("a new barrier is asked about only if it is drastic: one that %s", async (_, x, question) => {
  openConsole();
  await press("draw");
  await point(x, 4.9, 2);
  await press("draft-apply");
  expect([element("question-title").textContent, api.call.mock.calls.length]).toEqual([question, 1]);
});

test.each([
  ["nobody", 10, ""],
  ["somebody", -16, "1 person stands where it goes"],
])("a barrier that is dragged onto %s is asked about as a new one is", async (_, east, words) => {
  Object.assign(openConsole().board.venue, { blocks: [[20, 4, 22, 6]], heights: [1], undersides: [0] });
  await point(21, 5);
  await point(21, 5, east);
  await press("draft-apply");
  expect([element("question-words").textContent.split(".")[0], api.call.mock.calls.length]).toEqual([
    words,
    1,
  ]);
});

test("Undo asks before it puts a block back on somebody who did not stand on it", async () => {
  openConsole();
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [], fallen: [] });
  await point(8, 8);
  await press("draft-remove");
  await press("undo");
  expect(element("question-words").textContent).toContain("1 person stands where it goes");
});

test("a chosen player who leaves is said to have, and is shown with their new body once they are back", async () => {
  const { screen } = openConsole();
  const show = async (...bodies: number[]) => {
    const crowd = readOverview(Uint32Array.of(900, 0, 2, ...Array(11).fill(0)).buffer);
    crowd.ids.set(bodies);
    screen.showCrowd(crowd);
    await vi.advanceTimersByTimeAsync(5000);
    return element("player-facts").textContent;
  };
  api.ask.mockResolvedValue([{ player: "ada", body: 1, name: "", since: 0 }]);
  await point(5, 5);
  api.ask.mockClear().mockResolvedValue([]);
  expect([await show(2, 3), await show(2, 3)]).toEqual(Array(2).fill("#ada · body 1 has left"));
  expect(api.ask).toHaveBeenCalledTimes(1);
  api.ask.mockResolvedValue([{ player: "ada", body: 4, name: "", since: 600 }]);
  expect(await show(2, 4)).toBe("#ada · body 4 · in since 00:20");
});

test("a move that is refused does not keep Undo from putting the others back", async () => {
  openConsole().board.venue.blocks[1] = [0, 0, 10, 30];
  api.fetchElevations.mockResolvedValue({ tick: 0, bodies: [1, 2].map((body) => [body, 2]), fallen: [1, 2] });
  api.act.mockResolvedValueOnce(false);
  await point(8, 8);
  await press("draft-remove");
  await press("undo");
  expect(api.act).toHaveBeenCalledTimes(2);
  expect(element("toast").textContent).toContain("not all");
});

test("Remove says what it waits for, and waits only three seconds for archives that are silent", async () => {
  openConsole();
  api.fetchElevations.mockReturnValue(new Promise(() => {}));
  await point(8, 8);
  void press("draft-remove");
  await vi.advanceTimersByTimeAsync(1000);
  expect(element("toast").textContent).toContain("who stands on");
  await vi.advanceTimersByTimeAsync(2010);
  expect(element("question-words").textContent).toContain("At most 1 person");
});

test.each([true, false])(
  "Undo finds a moved block under a new number, and gives up one that is gone (%s)",
  async (isGone) => {
    const { board } = openConsole();
    await point(8, 8);
    await point(8, 8, 10);
    await press("draft-apply");
    Object.assign(board.venue, { blocks: [[isGone ? 15 : 10, 0, 20, 10]], heights: [2], undersides: [0] });
    api.call.mockResolvedValue(false);
    await press("undo");
    expect([api.call.mock.lastCall![0].rebuild.move.block, element("undo").hidden]).toEqual([
      isGone ? 1 : 0,
      isGone,
    ]);
  },
);

test("a click on a picked block chooses the body there, though the pointer trembles", async () => {
  const { screen } = openConsole();
  await point(8, 8);
  await point(5, 5, 0.2);
  expect([screen.map.players.chosen?.player, element("draft").hidden]).toEqual(["players?body=1", true]);
});

test("a barrier that has not been applied outlasts a second one, and a click on a block", async () => {
  openConsole();
  for (const y of [15, 12]) {
    await press("draw");
    await point(20, y, 1);
  }
  await point(30, 25);
  expect(element("draft-words").textContent).toBe("new barrier: 1 × 0.3 m at 20, 15");
  expect(element("toast").textContent).toContain("Apply or Cancel");
});

test("a headline that names a lost part grows old too, and one that says why a request failed stays", () => {
  const { screen } = openConsole();
  expect(element("verdict").textContent).toContain("down · On time");
  vi.advanceTimersByTime(6000);
  screen.checkAge();
  expect(element("verdict").textContent).toContain("what is shown is old");
  pronounce(["bad", "Start it again."]);
  screen.checkAge();
  expect(element("verdict").textContent).toBe("Start it again.");
});

test("halted rules turn a green headline into a warning", () => {
  const { screen, board } = openConsole();
  const headline = (rulesHalted: boolean) => {
    screen.showBoard({
      ...board,
      parts: board.parts.slice(0, 1),
      source: { ...(board.source as Live), rulesHalted },
    });
    return [element("verdict").dataset.tone, element("verdict").textContent?.includes("rules are halted")];
  };
  expect([headline(false), headline(true)]).toEqual([
    ["good", false],
    ["warn", true],
  ]);
});

test.each<[Partial<Live>, Partial<Part>, string, string]>([
  [{ rulesTrap: true }, {}, "warn", "the show's rules trap"],
  [{ worstLagMs: null }, {}, "warn", "No tick is final yet"],
  [
    { worstLagMs: null, closed: true },
    { health: "down" },
    "bad",
    "director-0, director-1, director-2 are down · No director says that ticks are final · doors closed",
  ],
  [{ closed: true }, { alarm: "results differ", health: "draining" }, "bad", "are draining · On time"],
])("the headline leaves nothing out: %j, with directors %j", (live, directors, tone, words) => {
  const { screen, board } = openConsole();
  const gate = board.parts[0]!;
  screen.showBoard({
    ...board,
    parts: [gate, ...[0, 1, 2].map((nth) => ({ ...gate, name: `director-${nth}`, ...directors }))],
    source: { ...(board.source as Live), ...live },
  });
  expect(element("verdict").dataset.tone).toBe(tone);
  expect(element("verdict").textContent).toContain(words);
});

test("a cue for the show's rules is not said to show nothing", () => {
  expect(effectOf("rules.match", "1")).toContain("rules take it");
  expect(effectOf("ruler", "1")).toContain("see nothing");
});

test("a name that begins with # is found", async () => {
  const { screen } = openConsole();
  const fan = { player: "7", body: 1, name: "#1 fan", since: 0 };
  api.ask.mockImplementation(async (path: string) => (path === "players?name=%231%20fan" ? [fan] : []));
  element("search").value = fan.name;
  await element("search").onkeydown!({ key: "Enter" });
  expect(screen.map.players.chosen).toBe(fan);
});

test.each([
  [100, 1],
  [101, 0],
])("a reason of %i letters of two bytes is sent %i times", async (letters, calls) => {
  openConsole();
  await point(5, 5);
  Object.assign(element("reason"), { value: "ж".repeat(letters), dataset: { bytes: "200" } });
  element("reason").oninput?.();
  await press("player-ban");
  expect(api.act).toHaveBeenCalledTimes(calls);
});

function answerWith(set_list: object | null): void {
  api.ask.mockImplementation(async () => ({ tick: 0, cues: [], set_list }));
}

async function openSetList(position_s: number): Promise<void> {
  const items = ["One", "Two", "Three"].map((title) => ({ title, length_s: 60 }));
  answerWith({ items, item: 1, position_s, paused: false });
  await new SetList().refresh();
}

test.each(["set-skip", "set-pause", "set-stop", "doors"])(
  "%s acts once for two quick presses, and again later",
  async (id) => {
    openConsole();
    await openSetList(10);
    const calls = [];
    for (const pauseMs of [600, 1500, 0]) {
      await press(id);
      await vi.advanceTimersByTimeAsync(pauseMs);
      calls.push(api.act.mock.calls.length + api.call.mock.calls.length);
    }
    expect(calls).toEqual([1, 1, 2]);
  },
);

test.each(["set-skip", "set-pause", "set-stop", "set-run"])(
  "%s names the list on the screen to the log, though another that looks alike has replaced it",
  async (id) => {
    const list = { items: [{ title: "One", length_s: 60 }], item: 0, position_s: 1, paused: false };
    answerWith({ ...list, version: "7" });
    await new SetList().refresh();
    answerWith({ ...list, version: "8" });
    const file = Object.assign(element("set-file"), { files: ["a list"], click() {} });
    await press(id);
    if (id === "set-run") await file.onchange!();
    expect(api.act).toHaveBeenCalledTimes(1);
    expect(api.act.mock.lastCall).toContainEqual(expect.stringMatching(/^set-list[^?]*\?version=7(&|$)/));
  },
);

test("Stop asks first", async () => {
  await openSetList(10);
  await press("set-stop");
  expect(element("question-title").textContent).toBe("Stop the set list?");
});

test("Skip does not drop an item that fans have yet to hear", async () => {
  await openSetList(-1.4);
  await press("set-skip");
  expect(api.act).not.toHaveBeenCalled();
  expect(element("toast").textContent).toBe("Not done: “Two” is only about to start.");
});

test("the console replaces a set list only by a button that says so", async () => {
  const screen = new SetList();
  const running = { items: [{ title: "One", length_s: 60 }], item: 0, position_s: 1, paused: false };
  for (const [set_list, words, method, path] of [
    [null, "Run a set list…", "POST", "set-list"],
    [{ ...running, version: "7" }, "Replace the set list…", "PUT", "set-list?version=7"],
  ] as const) {
    answerWith(set_list);
    await screen.refresh();
    expect(element("set-run").textContent).toBe(words);
    const file = Object.assign(element("set-file"), { files: ["a list"], click() {} });
    await press("set-run");
    await file.onchange!();
    expect(api.act).toHaveBeenLastCalledWith(method, path, "a list", expect.any(String));
  }
});
