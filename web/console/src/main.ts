import { ask, fetchBoard, fetchOverview } from "./api";
import { type Board, TICKS_PER_SECOND } from "./board";
import { write } from "./dom";
import { Playhead } from "./playhead";
import { Queue } from "./queue";
import { pronounce, Screen } from "./screen";
import { SetList } from "./set-list";

const BOARD_EVERY_MS = 1000;
/** As often as lots are surveyed. */
const CROWD_EVERY_MS = 200;
const STAFF_EVERY_MS = 5000;
const REPLAY_EVERY_MS = 66;

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
const complain = (error: Error) => pronounce(["bad", error.message]);

/** One request at a time, and none from a page that nobody can see. */
async function repeat(everyMs: number, work: () => Promise<void>): Promise<never> {
  for (;;) await Promise.all([sleep(everyMs), document.hidden || work().catch(complain)]);
}

/** The log says who we are. While it cannot, all is shown, as an operator needs the page most just then. */
async function introduce() {
  const { name, operator } = await ask<{ name: string; operator: boolean }>("me");
  write("me", `you are ${operator ? "the operator" : name}`);
  document.body.toggleAttribute("data-steward", !operator);
}

function followLive(screen: Screen) {
  void repeat(STAFF_EVERY_MS, async () => {
    await Promise.allSettled([introduce(), screen.map.players.showLists()]);
  });
  const panels = [new SetList(), new Queue()];
  void repeat(BOARD_EVERY_MS, async () => {
    // While the log is away, the board says so.
    if (!document.body.hasAttribute("data-steward"))
      await Promise.allSettled(panels.map((it) => it.refresh()));
  });
  void repeat(BOARD_EVERY_MS, async () => screen.showBoard(await fetchBoard()));
  void repeat(BOARD_EVERY_MS, async () => screen.checkAge());
  void repeat(CROWD_EVERY_MS, async () => {
    screen.showCrowd(await fetchOverview(screen.map.colouring === "pressure" ? "pressure" : ""));
  });
}

function playRecording(screen: Screen, playhead: Playhead) {
  let [crowdTick, boardTick] = [0, 0];
  void repeat(REPLAY_EVERY_MS, async () => {
    const tick = playhead.advance();
    const isStill = tick === crowdTick;
    if (!isStill) screen.showCrowd(await fetchOverview(`tick=${tick}`));
    crowdTick = tick;
    if (Math.abs(tick - boardTick) >= (isStill ? 1 : TICKS_PER_SECOND / 5)) {
      screen.showBoard(await fetchBoard(`tick=${tick}`));
      boardTick = tick;
    }
  });
}

async function firstBoard(): Promise<Board> {
  for (;;) {
    const board = await fetchBoard().catch(complain);
    if (board) return board;
    await sleep(BOARD_EVERY_MS);
  }
}

void firstBoard().then((board) => {
  const screen = new Screen(board);
  if (board.source.kind === "live") followLive(screen);
  else playRecording(screen, new Playhead(board.source.first, board.source.last));
});
