// Waiting at closed doors, in the venue's page and in Node, while the operator looks on.
import type { Browser } from "playwright-core";
import { Client } from "quayside-client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";
import { eventually, openPage, PHONE, press } from "./pages.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo, chromium: Browser;
beforeAll(async () => {
  [demo, chromium] = await Promise.all([Demo.start(0), launchChromium()]);
});
afterAll(() => Promise.all([chromium?.close(), demo?.stop()]));

async function wait(number: number): Promise<Client> {
  const client = new Client(await demo.admit(number), { queue: true });
  onTestFinished(() => client.close());
  await client.next("queued");
  return client;
}

test("a visitor in the queue is told when the venue is out of reach, and their place once it is back", async () => {
  await demo.operate("close-doors");
  const { gates } = await demo.admit(0);
  const page = await openPage(chromium, `${demo.url}/venue/?quality=0&name=Bea`, PHONE);
  await eventually(() => page.textContent("#line")).toBe("Number 1 in the queue");
  gates.forEach((gate) => demo.signalGate(gate, "SIGSTOP"));
  try {
    await page.getByText("No gate answers").waitFor();
  } finally {
    gates.forEach((gate) => demo.signalGate(gate, "SIGCONT"));
  }
  await eventually(() => page.textContent("#line")).toBe("Number 1 in the queue");
  await press(page, "Leave");
  await eventually(() => demo.ask("v1/queue")).toMatchObject({ waiting: 0 });
});

test("a visitor sees their place, keeps it over a reload, and gets in when the doors open", async () => {
  await demo.operate("close-doors");
  const first = await wait(1);
  const page = await openPage(chromium, `${demo.url}/venue/?quality=0&name=Ada`, PHONE);
  await eventually(() => page.textContent("#line")).toBe("Number 2 in the queue");
  const third = await wait(3);
  await page.reload();
  await eventually(() => page.textContent("#line")).toBe("Number 2 in the queue");
  await eventually(() => [first.queuePlace?.place, third.queuePlace?.place]).toEqual([1, 3]);
  await expect(Client.join(await demo.admit(4))).rejects.toThrow("The doors are closed");

  const desk = await openPage(chromium, `${demo.url}/console/#${demo.token}`);
  await desk.getByLabel("Newcomers a second").fill("2");
  await press(desk, "Set the rate");
  await eventually(() => desk.textContent("#queue-words")).toMatch(/^3 in the queue.*held to 2 a second/);
  await demo.operate("open-doors");
  await eventually(() => page.getAttribute("body", "data-state")).toBe("playing");
  await eventually(() => first.body! < third.body!).toBe(true);
});
