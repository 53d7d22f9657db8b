// Who stands on a block. The map adds the floors together, so that takes the heights of a checkpoint.
import { HEADROOM } from "quayside-client";
import { fetchElevations } from "./api";

/** One whose feet are this little under a top, as at its edge, is held up by it. */
const STEP_METRES = 0.28;
/** There is a checkpoint every second. */
const [ASK_EVERY_MS, PATIENCE_MS] = [250, 3000];

type Elevations = Awaited<ReturnType<typeof fetchElevations>>;

/**
 * Whether a body is on a floor of this height, in `tick` or just after, and not on one of the `otherTops` at its place.
 * None if no archive can tell.
 */
export async function onFloor(
  height: number,
  tick: number,
): Promise<((body: number, otherTops: number[]) => boolean) | undefined> {
  const known = await elevationsFrom(tick);
  if (!known) return;
  const raised = new Map(known.bodies.map(([body, ...rest]) => [body, rest]));
  return (body, otherTops) => {
    const [z, isSurfing] = raised.get(body) ?? [0, false];
    const isOver = (top: number): boolean => z > top - STEP_METRES;
    if (otherTops.some((top) => top >= height && isOver(top))) return false;
    return isOver(height) && z < height + (isSurfing ? 2 : 1) * HEADROOM;
  };
}

async function elevationsFrom(tick: number): Promise<Elevations | undefined> {
  const late = pause(PATIENCE_MS).then(() => "late" as const);
  for (;;) {
    const known = await Promise.race([late, fetchElevations().catch(() => undefined)]);
    if (known === "late") return;
    if (known && known.tick >= tick) return known;
    await pause(ASK_EVERY_MS);
  }
}

const pause = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));
