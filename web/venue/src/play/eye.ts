import { clamp, closing, mix } from "../maths.js";
import type { Place } from "./people.js";

/** The camera turns about a point just over the head, and looks this much above it, to take in the rig. */
const PIVOT_HEIGHT = 1.85;
const LOOKS_UP = 0.24;
/** It keeps this far from what is solid, which is more than the nearest that it can see. */
const CLEARANCE = 0.3;
/** Shorter than the thinnest wall. */
const PROBE_METRES = 0.09;
/** A flight is this fast at ground level, and faster with height. */
const FLIGHT = { speed: 5, perMetre: 0.5, ceiling: 150 };

/** Where the camera is, about the player. Yaw is the way that it looks. */
export interface Look {
  yaw: number;
  pitch: number;
  distance: number;
}

/** How high all that is solid rises at a place, but for what is wholly above `z`. */
export type Skyline = (x: number, y: number, z: number) => number;

/** Where the camera is, and the way that it looks: behind the player, or flying free. It is never in a wall. */
export class Eye implements Place {
  x = NaN;
  y = NaN;
  z = NaN;
  yaw = 0;
  tilt = 0;
  #pivotHeight: number | undefined;
  #boom = Infinity;

  /** A wall brings it in at once, and it eases out again. */
  follow(me: Place, { yaw, pitch, distance }: Look, skyline: Skyline, seconds: number): void {
    this.#pivotHeight = mix(this.#pivotHeight ?? me.z, me.z, closing(seconds, 0.3));
    const [east, north, up] = [
      -Math.cos(yaw) * Math.cos(pitch),
      -Math.sin(yaw) * Math.cos(pitch),
      Math.sin(pitch),
    ];
    const along = (metres: number) =>
      [me.x + east * metres, me.y + north * metres, this.#pivotHeight! + PIVOT_HEIGHT + up * metres] as const;
    let free = 0;
    for (; free < distance + CLEARANCE; free += PROBE_METRES) {
      const [x, y, z] = along(free + PROBE_METRES);
      if (z < skyline(x, y, z + CLEARANCE) + CLEARANCE) break;
    }
    const room = clamp(free - CLEARANCE, 0, distance);
    this.#boom = room < this.#boom ? room : mix(this.#boom, room, closing(seconds, 0.2));
    [this.x, this.y, this.z] = along(this.#boom);
    // From far back the player is kept in the middle.
    [this.yaw, this.tilt] = [yaw, LOOKS_UP * Math.min(1, 12 / distance) - pitch];
  }

  /** It goes the way that it looks, rides over what is low, and slides along what is not. */
  fly([right, ahead, rise]: number[], { yaw, pitch }: Look, skyline: Skyline, seconds: number): void {
    [this.yaw, this.tilt] = [yaw, LOOKS_UP - pitch];
    const metres = (FLIGHT.speed + FLIGHT.perMetre * this.z) * Math.min(seconds, 0.25);
    const [level, aside] = [ahead! * Math.cos(this.tilt) * metres, right! * metres];
    const [east, north] = [
      level * Math.cos(yaw) + aside * Math.sin(yaw),
      level * Math.sin(yaw) - aside * Math.cos(yaw),
    ];
    const steps = Math.ceil(Math.hypot(east, north) / PROBE_METRES);
    const isOpen = (x: number, y: number) => skyline(x, y, this.z) < this.z - CLEARANCE;
    for (let nth = 0; nth < steps; nth++) {
      if (isOpen(this.x + east / steps + CLEARANCE * Math.sign(east), this.y)) this.x += east / steps;
      if (isOpen(this.x, this.y + north / steps + CLEARANCE * Math.sign(north))) this.y += north / steps;
    }
    const [before, ground] = [this.z, skyline(this.x, this.y, this.z)];
    const lowest = Math.min(ground + PIVOT_HEIGHT, FLIGHT.ceiling);
    this.z = Math.min(FLIGHT.ceiling, this.z + (ahead! * Math.sin(this.tilt) + rise!) * metres);
    if (this.z < lowest) this.z = Math.max(lowest - 1, mix(this.z, lowest, closing(seconds, 0.1)));
    const meetsCeiling = this.z > before && skyline(this.x, this.y, this.z + CLEARANCE) > ground;
    if (meetsCeiling) this.z = before;
  }
}
