import { TICKS_PER_SECOND, type Wish } from "quayside-client";

// As in the world's own rules (crates/world/src/legs.rs), for a body that touches nobody.
const TICK = 1 / TICKS_PER_SECOND;
const RESPONSE_SECONDS = 0.5;
const GRIP = 2.7;
const PRESS_SPEED = 1.34;
const JUMP_SPEED = 2.12;
const JUMP_WAIT_TICKS = 4;
const GRAVITY = 9.81;
export const HOP_SECONDS = (2 * JUMP_SPEED) / GRAVITY;

export const hopHeight = (seconds: number) => Math.max(0, seconds * (JUMP_SPEED - (GRAVITY * seconds) / 2));

export interface Step {
  number: number;
  tick: number;
  wish: Required<Wish>;
}

/** Where a body's own legs would have taken it by the end of a tick, on empty ground. */
export interface Legs {
  tick: number;
  x: number;
  y: number;
  vx: number;
  vy: number;
  wanted: [number, number];
  jumpedAt: number;
  jumpWaitsUntil: number;
}

export function standing(tick: number): Legs {
  return { tick, x: 0, y: 0, vx: 0, vy: 0, wanted: [0, 0], jumpedAt: -Infinity, jumpWaitsUntil: -Infinity };
}

/** Runs every tick up to `until`. In each the body moves, and then takes its inputs. */
export function walk(from: Legs, steps: Step[], until: number): Legs {
  const legs = { ...from };
  while (legs.tick + 1 <= until) {
    legs.tick += 1;
    legs.x += legs.vx * TICK;
    legs.y += legs.vy * TICK;
    for (const step of steps) if (step.tick === legs.tick) take(legs, step.wish);
    stride(legs);
  }
  return legs;
}

/** As {@link walk}, but also for a moment between two ticks. */
export function placeAt(from: Legs, steps: Step[], tick: number) {
  const legs = walk(from, steps, tick);
  const [since, aloft] = [(tick - legs.tick) * TICK, (tick - legs.jumpedAt) * TICK];
  const z = aloft < HOP_SECONDS ? hopHeight(aloft) : 0;
  return { x: legs.x + legs.vx * since, y: legs.y + legs.vy * since, z, jumpedAt: legs.jumpedAt };
}

function take(legs: Legs, { stance, heading, pace, jump }: Required<Wish>): void {
  const speed = stance === "press" ? pace * PRESS_SPEED : pace;
  legs.wanted = [speed * Math.cos(heading), speed * Math.sin(heading)];
  if (jump) legs.jumpWaitsUntil = legs.tick + JUMP_WAIT_TICKS;
}

function stride(legs: Legs): void {
  if (legs.tick < legs.jumpWaitsUntil && (legs.tick - legs.jumpedAt) * TICK >= HOP_SECONDS) {
    [legs.jumpedAt, legs.jumpWaitsUntil] = [legs.tick, -Infinity];
  }
  const [ax, ay] = [
    (legs.wanted[0] - legs.vx) / RESPONSE_SECONDS,
    (legs.wanted[1] - legs.vy) / RESPONSE_SECONDS,
  ];
  const seconds = TICK * Math.min(1, GRIP / Math.hypot(ax, ay));
  legs.vx += ax * seconds;
  legs.vy += ay * seconds;
}
