import type { Rect } from "./board";

export type Point = [number, number];

const MARGIN_PX = 60;
const CLOSEST_PX_PER_METRE = 120;
const CLOSEST_FIT_PX_PER_METRE = 40;
const FURTHEST_PX_PER_METRE = 0.02;

/** Between the venue's metres, where y runs north, and the page's pixels, where it runs down. */
export class Camera {
  centre: Point = [0, 0];
  pixelsPerMetre = 1;
  /** Of the picture, in pixels. */
  width = 0;
  height = 0;

  fit([west, south, east, north]: Rect) {
    this.centre = [(west + east) / 2, (south + north) / 2];
    const across = (this.width - 2 * MARGIN_PX) / (east - west);
    const down = (this.height - 2 * MARGIN_PX) / (north - south);
    this.pixelsPerMetre = Math.max(FURTHEST_PX_PER_METRE, Math.min(across, down, CLOSEST_FIT_PX_PER_METRE));
  }

  toScreen(x: number, y: number): Point {
    return [
      this.width / 2 + (x - this.centre[0]) * this.pixelsPerMetre,
      this.height / 2 - (y - this.centre[1]) * this.pixelsPerMetre,
    ];
  }

  toVenue(event: MouseEvent): Point {
    return [
      this.centre[0] + (event.offsetX - this.width / 2) / this.pixelsPerMetre,
      this.centre[1] - (event.offsetY - this.height / 2) / this.pixelsPerMetre,
    ];
  }

  /** Moves so that `place` is under the pointer. */
  hold(place: Point, event: MouseEvent) {
    const under = this.toVenue(event);
    this.centre = [this.centre[0] + place[0] - under[0], this.centre[1] + place[1] - under[1]];
  }

  zoom(factor: number, event: MouseEvent) {
    const [place, wanted] = [this.toVenue(event), this.pixelsPerMetre * factor];
    this.pixelsPerMetre = Math.max(FURTHEST_PX_PER_METRE, Math.min(wanted, CLOSEST_PX_PER_METRE));
    this.hold(place, event);
  }
}
