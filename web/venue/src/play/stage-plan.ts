import type { Ground, Rect, Venue } from "quayside-client";
import type { Place } from "./people.js";

/** The middle of the front edge of the stage's floor. */
export interface StagePlan extends Place {
  /** Toward the crowd, in radians. */
  facing: number;
  width: number;
}

/** The zone "stage", or else the largest low block, facing the middle; if there is none, outside the south wall. */
export function stageOf({ size, blocks, zones }: Venue, ground: Ground): StagePlan {
  const sides = (rect: Rect) => [rect[2] - rect[0], rect[3] - rect[1]] as const;
  const area = ({ rect }: { rect: Rect }) => sides(rect)[0] * sides(rect)[1];
  const fitting = blocks.filter(
    ({ rect, height, underside }) => !underside && Math.min(...sides(rect)) >= 3 && height < 5,
  );
  const outside = { rect: [size[0] / 2 - 30, -10, size[0] / 2 + 30, 0] as Rect };
  const zone = zones.find((it) => it.name === "stage");
  const { rect } = zone ?? fitting.sort((a, b) => area(b) - area(a))[0] ?? outside;
  const [x, y, [width, depth]] = [(rect[0] + rect[2]) / 2, (rect[1] + rect[3]) / 2, sides(rect)];
  const [east, north] = width >= depth ? [0, y < size[1] / 2 ? 1 : -1] : [x < size[0] / 2 ? 1 : -1, 0];
  return {
    x: x + (east * width) / 2,
    y: y + (north * depth) / 2,
    z: ground.floorUnder(x, y, zone?.heights?.[0] ?? 0) ?? 2,
    facing: Math.atan2(north, east),
    width: Math.max(width, depth),
  };
}
