// Who stands on a block, and who has fallen from one. The map adds the floors together, so that takes a checkpoint.
import { UNITS_PER_METRE } from "quayside-client";
import { fetchElevations } from "./api";

/** There is a checkpoint every second. */
const [ASK_EVERY_MS, PATIENCE_MS] = [250, 3000];

type Elevations = Awaited<ReturnType<typeof fetchElevations>>;

/**
 * Whether a body is on a block of this height, in `tick` or just after, and not on one of the `otherTops` at its place.
 * None if no archive can tell.
 */
export async function onFloor(
  height: number,
  tick: number,
): Promise<((body: number, otherTops: number[]) => boolean) | undefined> {
  const known = await elevationsFrom(tick);
  if (!known) return;
  const floors = new Map(known.bodies);
  return (body, otherTops) => {
    const isItsFloor = (top: number): boolean =>
      Math.abs(top - (floors.get(body) ?? NaN)) <= 1 / UNITS_PER_METRE;
    return isItsFloor(height) && !otherTops.some(isItsFloor);
  };
}

/**
 * The bodies that are, in `tick` or just after, on the floor to which one falls from this height.
 * None if no archive can tell.
 */
export async function fallenFrom(height: number, tick: number): Promise<Set<number> | undefined> {
  const known = await elevationsFrom(tick, height);
  return known && new Set(known.fallen);
}

async function elevationsFrom(tick: number, fellFrom?: number): Promise<Elevations | undefined> {
  const late = pause(PATIENCE_MS).then(() => "late" as const);
  for (;;) {
    const known = await Promise.race([late, fetchElevations(fellFrom).catch(() => undefined)]);
    if (known === "late") return;
    if (known && known.tick >= tick) return known;
    await pause(ASK_EVERY_MS);
  }
}

const pause = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));
