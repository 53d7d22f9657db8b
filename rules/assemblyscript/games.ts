// The demo's games: beach balls, low gravity, a launch pad, a match of two teams, a vote, and glow sticks.
// docs/rules.md lists the cues that start each, and web/venue/src/play/games.ts reads the board.

import { BOARD, FALL, METRE, Me, PRIVATE_BOARD, Turn, me, turn } from "./quayside";

const SIGNATURE: u8 = 0x51;
const MOST_BALLS = 8;
const BALL_RADIUS = METRE;
const BALL_FALL = FALL / 5;
const BOUNCE = (4 * METRE) / 30;
/** How far hands reach above a head, and to its sides. */
const HANDS = METRE / 3;
/** Bodies see the board of so many ticks ago. */
const LAG = 3;
const RING_RADIUS = 4 * METRE;
/** The pad is a square, this far east of the middle. */
const PAD_EAST = 7 * METRE;
const PAD_REACH = (3 * METRE) / 4;

// The first of each kind of sum. A ball has three: the hands on it, and where they are.
const SCORES = 0;
const VOTES = 2;
const TOUCHES = 5;

// In a memo: the last ballot that the player voted in, the last match that they played in, two flags, and their team.
const VOTED_IN: u32 = 0xff;
const PLAYED_IN: u32 = 0xff00;
const IS_CHAMPION: u32 = 1 << 16;
const IS_OWED_A_PRIZE: u32 = 1 << 17;
const TEAM_SHIFT: u32 = 18;
const WON = 1;
const GOLD = 3;

@unmanaged
class Board {
  balls: u8;
  isDrop: bool;
  isPadOn: bool;
  isGlowing: bool;
  /** Each counts from 1, and is odd while one is open. */
  match: u8;
  ballot: u8;
  /** Of the last match: 1 or 2, or 0 for a draw. */
  winner: u8;
  /** By it the page knows these games, and they know a board of their own. */
  signature: u8;
  x: i32;
  y: i32;
  floor: i32;
}
/** Two scores and three counts of votes follow, in the order of their sums, and then 12 bytes for each ball. */
const COUNTS: usize = BOARD + 20;
const SHOWN_BALLS: usize = COUNTS + 4 * TOUCHES;

/** Its place is measured from the middle. */
@unmanaged
class Ball {
  x: i32;
  y: i32;
  z: i32;
  vx: i32;
  vy: i32;
  vz: i32;
}

function board(): Board {
  return changetype<Board>(BOARD);
}

function ballAt(nth: i32): Ball {
  return changetype<Ball>(PRIVATE_BOARD + nth * offsetof<Ball>());
}

function isOpen(round: u8): bool {
  return (round & 1) != 0;
}

function square(length: i32): i64 {
  return <i64>length * length;
}

export function body(): void {
  const fan = me();
  const games = board();
  const x = fan.x - games.x;
  const y = fan.y - games.y;
  if (games.isDrop && fan.isAirborne && !fan.isSurfing) fan.kickZ = (FALL * 5) / 6;
  if (games.isPadOn && !fan.isAirborne && max(abs(x - PAD_EAST), abs(y)) < PAD_REACH) fan.kickZ = METRE / 5;
  if (isOpen(games.ballot) && fan.word - 1 < 3 && (fan.memo & VOTED_IN) != games.ballot) {
    fan.memo = (fan.memo & ~VOTED_IN) | games.ballot;
    fan.add(VOTES + fan.word - 1, 1);
  }
  playMatch(fan, square(x) + square(y) < square(RING_RADIUS));
  for (let nth = 0; nth < <i32>games.balls; nth++) {
    const ball = ballAt(nth);
    const dx = ball.x + LAG * ball.vx - x;
    if (abs(dx) < BALL_RADIUS + HANDS) reachFor(fan, nth, dx, ball.y + LAG * ball.vy - y);
  }
}

/** A team scores for each tick that one of its own is in the air over the ring. */
function playMatch(fan: Me, isInRing: bool): void {
  const games = board();
  // A player who comes back has a new id, so the first is kept: as 1 or 2.
  if (!(fan.memo >> TEAM_SHIFT)) fan.memo |= (1 + (fan.id & 1)) << TEAM_SHIFT;
  const team = (fan.memo >> TEAM_SHIFT) - 1;
  if (isOpen(games.match) && isInRing && fan.isAirborne) {
    fan.add(SCORES + team, 1);
    fan.memo = (fan.memo & ~PLAYED_IN) | ((<u32>games.match) << 8);
  } else if (!isOpen(games.match) && fan.memo & PLAYED_IN) {
    // A player who has been away may have played in an earlier one.
    const hasWon = games.winner == team + 1 && <u8>((fan.memo >> 8) + 1) == games.match;
    fan.memo = (fan.memo & ~PLAYED_IN) | (hasWon ? IS_CHAMPION | IS_OWED_A_PRIZE : 0);
  }
  if (fan.memo & IS_OWED_A_PRIZE && fan.emit(WON)) fan.memo &= ~IS_OWED_A_PRIZE;
  if (fan.reward == WON) fan.memo |= IS_CHAMPION;
  fan.passes = fan.memo & IS_CHAMPION ? 1 : 0;
  fan.badge = !games.isGlowing ? 0 : fan.passes && !isOpen(games.match) ? GOLD : team + 1;
}

function reachFor(fan: Me, nth: i32, dx: i32, dy: i32): void {
  const ball = ballAt(nth);
  const dz = max(0, board().floor + ball.z + LAG * ball.vz - fan.z - fan.height);
  if (square(dx) + square(dy) + square(dz) >= square(BALL_RADIUS + HANDS)) return;
  fan.add(TOUCHES + 3 * nth, 1);
  fan.add(TOUCHES + 3 * nth + 1, dx);
  fan.add(TOUCHES + 3 * nth + 2, dy);
}

export function show(): void {
  const now = turn();
  const games = board();
  if (games.signature != SIGNATURE) {
    memory.fill(BOARD, 0, 1024);
    games.signature = SIGNATURE;
    // The Plaza's pit.
    games.x = 100 * METRE;
    games.y = 18 * METRE;
  }
  // Bodies hear late that a match is over, and what they score meanwhile must not change who has won.
  for (let nth = isOpen(games.match) ? SCORES : VOTES; nth < TOUCHES; nth++) {
    store<u32>(COUNTS + 4 * nth, count(nth) + <u32>now.sum(nth));
  }
  obey(now);
  for (let nth = 0; nth < <i32>games.balls; nth++) fly(now, nth);
}

function count(nth: i32): u32 {
  return load<u32>(COUNTS + 4 * nth);
}

function obey(now: Turn): void {
  const games = board();
  const isOn = now.cueNumber() != 0;
  if (now.isCued("rules.drop")) games.isDrop = isOn;
  if (now.isCued("rules.pad")) games.isPadOn = isOn;
  if (now.isCued("rules.glow")) games.isGlowing = isOn;
  if (now.isCued("rules.balls")) throwIn(min<u32>(now.cueNumber(), MOST_BALLS));
  if (now.isCued("rules.middle")) {
    games.x = now.cueNumber(0) * METRE;
    games.y = now.cueNumber(1) * METRE;
    games.floor = (now.cueNumber(2) * METRE) / 100;
  }
  if (now.isCued("rules.match") && isOn != isOpen(games.match)) {
    games.match++;
    if (isOn) memory.fill(COUNTS + 4 * SCORES, 0, 8);
    games.winner = count(SCORES) == count(SCORES + 1) ? 0 : count(SCORES) > count(SCORES + 1) ? 1 : 2;
  }
  if (now.isCued("rules.vote") && isOn != isOpen(games.ballot)) {
    games.ballot++;
    if (isOn) memory.fill(COUNTS + 4 * VOTES, 0, 12);
  }
}

function throwIn(balls: i32): void {
  board().balls = <u8>balls;
  memory.fill(SHOWN_BALLS, 0, 12 * MOST_BALLS);
  memory.fill(PRIVATE_BOARD, 0, offsetof<Ball>() * MOST_BALLS);
  for (let nth = 0; nth < balls; nth++) {
    const ball = ballAt(nth);
    ball.x = homeX(nth);
    ball.y = homeY(nth);
    ball.z = 7 * METRE + (nth * METRE) / 2;
  }
}

/** Each ball is batted toward a place of its own, so that they stay over the pit and apart. */
function homeX(nth: i32): i32 {
  return (nth & 1 ? -METRE : METRE) * (nth & 4 ? 6 : 2);
}

function homeY(nth: i32): i32 {
  return nth & 2 ? METRE : -3 * METRE;
}

function fly(now: Turn, nth: i32): void {
  const ball = ballAt(nth);
  ball.vz -= BALL_FALL;
  ball.x += ball.vx;
  ball.y += ball.vy;
  ball.z += ball.vz;
  const hands = now.sum(TOUCHES + 3 * nth);
  // A touch counts only while the ball falls, so those that were made by an old board do nothing.
  if (ball.vz < 0 && (hands > 0 || ball.z < BALL_RADIUS)) {
    const each = max<i64>(hands, 1) * 24;
    ball.vx = <i32>(now.sum(TOUCHES + 3 * nth + 1) / each) + (homeX(nth) - ball.x) / 120;
    ball.vy = <i32>(now.sum(TOUCHES + 3 * nth + 2) / each) + (homeY(nth) - ball.y) / 120;
    ball.vz = BOUNCE;
  }
  // For players: its place in 256ths of a metre, and its velocity.
  for (let part = 0; part < 6; part++) {
    const value = load<i32>(changetype<usize>(ball) + 4 * part);
    store<i16>(SHOWN_BALLS + 12 * nth + 2 * part, part < 3 ? value >> 8 : value);
  }
}
