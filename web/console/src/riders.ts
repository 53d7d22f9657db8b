// Who stands on a block. The map adds the floors together, so that takes the heights of a checkpoint.
import { HEADROOM } from "quayside-client";
import { fetchElevations } from "./api";

/** One whose feet are this little under a top, as at its edge, is held up by it. */
const STEP_METRES = 0.28;
/** There is a checkpoint every second. */
const [ASK_EVERY_MS, MOST_TRIES] = [250, 12];

/** Whether a body is on a floor of this height, in `tick` or just after. None if no archive can tell. */
export async function onFloor(
  height: number,
  tick: number,
): Promise<((body: number) => boolean) | undefined> {
  for (let tries = 0; tries < MOST_TRIES; tries++) {
    const known = await fetchElevations().catch(() => undefined);
    if (known && known.tick >= tick) {
      const raised = new Map(known.bodies.map(([body, ...rest]) => [body, rest]));
      return (body) => {
        const [z, isSurfing] = raised.get(body) ?? [0, false];
        return z > height - STEP_METRES && z < height + (isSurfing ? 2 : 1) * HEADROOM;
      };
    }
    await new Promise((resolve) => setTimeout(resolve, ASK_EVERY_MS));
  }
}
