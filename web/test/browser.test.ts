import { figureOf, type Intent, type Scene, wishOf } from "quayside-client";
import { expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";
import { launchFirefox } from "./firefox.js";
import { Player } from "./player.js";

const shoves = (intent: Intent) => wishOf(intent).shove;
const jumps = (intent: Intent) => wishOf(intent).jump;
const walks = (intent: Intent) => intent.pace > 0;
const figureIn = (scene: Scene, body: number) => figureOf(scene.views.find((view) => view.body === body)!);

/** Waits for a final tick from `tick` on that shows both to both, and compares all that the two share. */
async function agreedAfter(tick: number, one: Player, other: Player): Promise<Scene> {
  for (;;) {
    const whole = async (player: Player) =>
      (await player.heard()).finals.filter((it) => it.views.length === 2);
    const theirs = new Map((await whole(other)).map((final) => [final.tick, final]));
    const shared = (await whole(one)).filter((final) => theirs.has(final.tick));
    // Each is shown their own body first.
    for (const final of shared)
      expect(theirs.get(final.tick)).toEqual({ ...final, views: final.views.toReversed() });
    const found = shared.find((final) => final.tick >= tick);
    if (found) return found;
    await one.page.waitForTimeout(200);
  }
}

test.for([
  { name: "Chromium", launch: launchChromium, hasTouch: true },
  // It cannot be made to touch.
  { name: "Firefox", launch: launchFirefox, hasTouch: false },
])(
  "two of $name, one on each transport, share a shove and play on when their gates are killed",
  { timeout: PATIENCE_MS },
  async ({ launch, hasTouch }) => {
    const demo = await Demo.start(0);
    onTestFinished(() => demo.stop(), PATIENCE_MS);
    const [ann, bob] = await Promise.all([Player.launch(false, launch), Player.launch(hasTouch, launch)]);
    onTestFinished(
      async () => void (await Promise.all([ann, bob].map((it) => it.browser.close()))),
      PATIENCE_MS,
    );

    // Both face the stage, to the south. Ann is within arm's reach behind Bob, and does not touch him.
    await Promise.all([ann.join(demo, "WebTransport", [100, 30.48]), bob.join(demo, "WebSocket", [100, 30])]);
    const bobs = (await bob.heard()).connections[0]!.body;
    const before = await agreedAfter(0, ann, bob);

    const shoved = await ann.perform(() => ann.page.keyboard.press("f"), shoves);
    const after = await agreedAfter(shoved + 45, ann, bob);
    expect(figureIn(before, bobs).y - figureIn(after, bobs).y).toBeGreaterThan(0.1);
    for (const player of [ann, bob])
      expect((await player.heard()).inputs.some((it) => walks(it.intent))).toBe(false);

    for (const player of [ann, bob]) {
      const { connections } = await player.heard();
      demo.signalGate(connections.at(-1)!.gate, "SIGKILL");
      const back = await player.until((heard) => heard.connections[connections.length]);
      expect(back).toMatchObject({ body: connections[0]!.body, resumed: true });
    }

    const jump = () =>
      hasTouch ? bob.page.getByRole("button", { name: "Jump" }).tap() : bob.page.keyboard.press("Space");
    const jumped = await bob.perform(jump, jumps);
    const stepBack = async () => (await ann.page.keyboard.up("s"), ann.page.keyboard.down("s"));
    const walked = await ann.perform(stepBack, walks);
    const last = await agreedAfter(Math.max(jumped, walked) + 45, ann, bob);
    expect(figureOf(last.views[0]!).y - figureOf(after.views[0]!).y).toBeGreaterThan(0.5);

    for (const [player, transport] of [
      [ann, "WebTransport"],
      [bob, "WebSocket"],
    ] as const) {
      expect(new Set((await player.heard()).connections.map((it) => it.transport))).toEqual(
        new Set([transport]),
      );
      await player.page.getByText(`from the venue`).getByText(transport).waitFor();
      expect(player.complaints).toEqual([]);
    }
  },
);
