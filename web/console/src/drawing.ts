// What is drawn under the crowd, and over it.

import type { FloorPlan, Rect } from "./board";
import type { Camera, Point } from "./camera";
import { css, nodeColour } from "./colours";
import type { Lot } from "./overview";

type Pen = CanvasRenderingContext2D;

const DIM = "#8c98ad";
/** A cut is drawn as a stroke across each contact that it crosses. */
const STITCH_METRES = 0.4;
const LEAST_STITCH_PX = 3;

function box(camera: Camera, [west, south, east, north]: Rect): Rect {
  const [[left, top], [right, bottom]] = [camera.toScreen(west, north), camera.toScreen(east, south)];
  return [left, top, right - left, bottom - top];
}

function outline(pen: Pen, camera: Camera, rect: Rect, fill: string, stroke: string) {
  Object.assign(pen, { fillStyle: fill, strokeStyle: stroke, lineWidth: 1 });
  pen.fillRect(...box(camera, rect));
  pen.strokeRect(...box(camera, rect));
}

export function drawFloor(pen: Pen, camera: Camera, { size, zones, blocks }: FloorPlan) {
  outline(pen, camera, [0, 0, ...size], "#0e131c", "#36425a");
  pen.setLineDash([3, 4]);
  for (const [name, zone] of Object.entries(zones)) {
    outline(pen, camera, zone, "#ffffff04", "#283246");
    const [left, top] = box(camera, zone);
    pen.fillStyle = "#5d6a82";
    pen.fillText(name.toUpperCase(), left + 7, top + 15);
  }
  pen.setLineDash([]);
  blocks.forEach((block) => outline(pen, camera, block, "#3a465e", "#94a3c0"));
}

export function drawDraft(pen: Pen, camera: Camera, draft: Rect | undefined) {
  if (draft) outline(pen, camera, draft, "#f5bd4f66", "#f5bd4f");
}

export function drawCuts(pen: Pen, camera: Camera, places: Float32Array, cuts: Uint32Array) {
  const half = Math.max(STITCH_METRES * camera.pixelsPerMetre, LEAST_STITCH_PX) / 2;
  const end = (at: number) => camera.toScreen(places[2 * cuts[at]!]!, places[2 * cuts[at]! + 1]!);
  pen.beginPath();
  for (let at = 0; at < cuts.length; at += 2) {
    const [[ax, ay], [bx, by]] = [end(at), end(at + 1)];
    const stretch = half / (Math.hypot(bx - ax, by - ay) || 1);
    const [x, y, dx, dy] = [(ax + bx) / 2, (ay + by) / 2, (ay - by) * stretch, (bx - ax) * stretch];
    pen.moveTo(x - dx, y - dy);
    pen.lineTo(x + dx, y + dy);
  }
  Object.assign(pen, { strokeStyle: "#fff", lineWidth: Math.min(half / 2.5, 3), lineCap: "round" });
  pen.stroke();
}

/** The largest lots first. A label that would cover another is left out. */
export function drawOwners(pen: Pen, camera: Camera, lots: Map<number, Lot>, cast: string[][]) {
  const placed: [number, number][] = [];
  Object.assign(pen, { textAlign: "center", textBaseline: "middle" });
  for (const [lot, { middle }] of [...lots].sort(([, a], [, b]) => b.bodies - a.bodies)) {
    const [owner, [x, y]] = [cast[lot]?.[0], camera.toScreen(...middle)];
    if (!owner || placed.some((other) => Math.abs(other[0] - x) < 70 && Math.abs(other[1] - y) < 30))
      continue;
    placed.push([x, y]);
    const width = pen.measureText(owner).width + 12;
    pen.fillStyle = "#090c12";
    pen.beginPath();
    pen.roundRect(x - width / 2, y - 9, width, 18, 9);
    pen.fill();
    pen.fillStyle = css(nodeColour(owner));
    pen.fillText(owner, x, y + 0.5);
  }
}

/** Around the player that a steward has chosen. */
export function drawRing(pen: Pen, camera: Camera, place: Point | undefined) {
  if (!place) return;
  pen.beginPath();
  pen.arc(...camera.toScreen(...place), 0.25 * camera.pixelsPerMetre + 7, 0, 2 * Math.PI);
  Object.assign(pen, { strokeStyle: "#f5bd4f", lineWidth: 2.5 });
  pen.stroke();
}

export function drawRuler(pen: Pen, camera: Camera) {
  const metres = 10 ** Math.floor(Math.log10(200 / camera.pixelsPerMetre));
  const [length, right, y] = [metres * camera.pixelsPerMetre, camera.width - 18, camera.height - 20];
  Object.assign(pen, { fillStyle: DIM, textAlign: "right", textBaseline: "bottom" });
  pen.fillRect(right - length, y, length, 2);
  pen.fillText(`${metres} m`, right, y - 3);
}
