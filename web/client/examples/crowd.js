// A whole game, for a page: walk with the arrow keys and jump with the space bar, among everyone, seen from above.
import { Client, Layer } from "quayside-client";

/** @param {import("quayside-client").Admission} admission @param {HTMLCanvasElement} canvas */
export async function play(admission, canvas) {
  const client = await Client.join(admission, { wholeCrowd: true });
  const [pen, held] = [/** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d")), new Set()];

  onkeydown = onkeyup = ({ type, key, repeat }) => {
    if (repeat) return;
    held[type === "keydown" ? "add" : "delete"](key);
    const east = +held.has("ArrowRight") - +held.has("ArrowLeft");
    const north = +held.has("ArrowUp") - +held.has("ArrowDown");
    const jump = type === "keydown" && key === " ";
    client.act({ heading: Math.atan2(north, east), pace: east || north ? 1.4 : 0, jump }).catch(console.warn);
  };

  requestAnimationFrame(function frame(now) {
    const { count, position, layer } = client.view(now);
    const [ownX = 0, ownY = 0] = position;
    pen.reset();
    pen.setTransform(20, 0, 0, -20, canvas.width / 2 - 20 * ownX, canvas.height / 2 + 20 * ownY);
    for (let nth = 0; nth < count; nth++) {
      const [x = 0, y = 0, z = 0] = position.subarray(3 * nth, 3 * nth + 3);
      pen.fillStyle = layer[nth] === Layer.own ? "gold" : "teal";
      pen.fillRect(x - 0.15, y - 0.15 + z, 0.3, 0.3);
    }
    requestAnimationFrame(frame);
  });
  return client;
}
