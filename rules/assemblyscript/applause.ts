// A meter of applause. Each word is a clap, and a fan's tenth earns a badge, a pass and a line in the feed.

import { BOARD, me, turn } from "./quayside";

const CLAPS = 0;
const ENOUGH: u32 = 10;

export function body(): void {
  const fan = me();
  if (fan.word != 0) {
    fan.add(CLAPS, 1);
    fan.memo += 1;
  }
  if (fan.reward == 1 || (fan.memo >= ENOUGH && fan.badge == 0 && fan.emit(1))) {
    fan.badge = 3;
    fan.passes = 1;
  }
}

export function show(): void {
  const now = turn();
  const before = now.isFirst || now.isCued("rules.hush") ? 0 : load<u32>(BOARD);
  store<u32>(BOARD, before + <u32>now.sum(CLAPS));
}
