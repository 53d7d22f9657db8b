// Joins, walks east until that is final, and leaves: node walk.js GATE CERTIFICATE_HASH TICKET
import { Client, figureOf } from "quayside-client";

const [gate, hash, ticket] = process.argv.slice(2);
if (!gate || !hash || !ticket) throw new Error("usage: node walk.js GATE CERTIFICATE_HASH TICKET");

const client = await Client.join({ ticket, gates: [gate], certificates: [hash] });
let started = await client.act({ heading: 0, pace: 1.3 });
while (started.answer !== "Accepted") started = await client.act({ heading: 0, pace: 1.3 });

for (let arrived = false; !arrived;) {
  for (const scene of (await client.next("frame")).sections) {
    if (scene.section !== "Final" || scene.tick < started.tick + 30 || !scene.views[0]) continue;
    const { x, y } = figureOf(scene.views[0]);
    console.log(`a second later I am at ${x}, ${y}, among ${scene.views.length - 1} others`);
    arrived = true;
  }
}
await client.leave();
