import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { Client } from "quayside-client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import type { Board } from "../console/src/board.js";
import { launchChromium } from "./chromium.js";
import { BUILD, Demo, PATIENCE_MS } from "./demo.js";
import { eventually, openPage, press } from "./pages.js";

const BOTS = 300;
const SEGMENTS_TO_A_CHECKPOINT = 5;

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo, browser: Browser, token: string;
beforeAll(async () => {
  demo = await Demo.start(BOTS, 4);
  token = readFileSync(join(demo.folder, "keys/operator.token"), "utf8").trim();
  browser = await launchChromium();
  await demo.untilCalm();
});
afterAll(() => Promise.all([browser?.close(), demo?.stop()]));

const figure = async (page: Page, id: string) => Number((await page.innerText(`#${id}`)).replaceAll(",", ""));
const open = (url: string) => openPage(browser, url);

/** Runs a command that serves the console until the test is over, and gives the address that it prints. */
async function serve(...command: string[]): Promise<string> {
  const env = { ...process.env, QUAYSIDE_PARENT: String(process.pid) };
  const child = spawn(join(BUILD, "quayside"), [...command, "--port", "0"], { env });
  onTestFinished(() => void child.kill("SIGINT"));
  return /Open (\S+)/.exec(String(await once(child.stdout, "data")))![1]!;
}

function ask(site: string, path: string, bearer: string, call?: unknown) {
  const post = call ? { method: "POST", body: JSON.stringify(call) } : {};
  return fetch(new URL(`/api/console/${path}`, site), {
    headers: { Authorization: `Bearer ${bearer}` },
    ...post,
  });
}

/** A pixel of the page, so far right of and below the middle of the map. */
async function onMap(page: Page, right: number, down: number): Promise<[number, number]> {
  const { x, y, width, height } = (await page.locator("#map").boundingBox())!;
  return [x + width / 2 + right, y + height / 2 + down];
}

const board = async (): Promise<Board> => (await ask(demo.url, "board", token)).json();

test("a console opens from the configuration file, only to the operator's token, and cannot kill", async () => {
  const site = await serve("console", "--config", join(demo.folder, "cluster.toml"));
  expect(site).not.toContain(token);
  for (const bearer of ["", "guess"]) {
    const asked = [
      ask(site, "board", bearer),
      ask(site, "overview", bearer),
      ask(site, "call", bearer, { closed: true }),
    ];
    expect((await Promise.all(asked)).map((it) => it.status)).toEqual([401, 401, 401]);
  }
  expect(await (await ask(site, "call", token, { kill: "sim-0" })).text()).toContain("only the demo");

  const page = await open(site);
  for (const wrong of ["guess", `“${token}\u200b”`]) {
    await page.fill("#token", wrong);
    await press(page, "Open the console");
    await page.getByText("does not accept that token").waitFor();
  }
  await page.fill("#token", token);
  await press(page, "Open the console");
  await eventually(() => figure(page, "bodies")).toBe(BOTS);

  // No stage can end before the window has closed, nor before the one before it.
  const timed = async () => (await board()).past.stages.filter((it) => !it.includes(null)) as number[][];
  await eventually(async () => (await timed()).length).toBeGreaterThan(60);
  for (const [sealed, , announced, heard] of await timed()) {
    expect(250 < sealed! && sealed! <= announced! && announced! <= heard!).toBe(true);
  }
  await page.getByText(/late inputs/).waitFor();
  await page.getByText(/up to [1-9]\d* ticks stepped again/).waitFor();
});

test.for([true, false])("an address to play at is printed only if there is a page (%s)", async (hasPages) => {
  const options = ["--config", join(demo.folder, "cluster.toml"), "--box-office", "--port", "0"];
  const pages = hasPages ? [] : ["--pages", join(demo.folder, "no-pages")];
  const child = spawn(join(BUILD, "quayside"), ["console", ...options, ...pages]);
  onTestFinished(() => void child.kill("SIGINT"));
  let said = "";
  child.stdout.on("data", (words) => (said += words));
  await eventually(() => said).toContain("Open ");
  expect(said.includes("Play at")).toBe(hasPages);
});

test("an operator closes the doors, and draws, moves and removes a barrier", async () => {
  const page = await open(`${demo.url}/console/#${token}`);
  await press(page, "Close the doors");
  await page.getByText("doors closed").waitFor();
  await press(page, "Open the doors");
  await page.getByRole("button", { name: "Close the doors" }).waitFor();

  const drag = async (from: [number, number], to: [number, number]) => {
    await page.mouse.move(...from);
    await page.mouse.down();
    await page.mouse.move(...to);
    await page.mouse.up();
  };
  const barrier = async () => (await board()).venue.blocks[1];
  await eventually(() => figure(page, "bodies")).toBe(BOTS);
  await press(page, "Fit venue");
  await press(page, "New barrier");
  await drag(await onMap(page, -70, -77), await onMap(page, -10, -67));
  expect(await barrier()).toBeUndefined();
  await press(page, "Apply");
  await page.getByText("A barrier has changed").waitFor();
  const drawn = (await barrier())!;

  const [from, to] = [await onMap(page, -40, -72), await onMap(page, -40, -27)];
  await page.mouse.click(...from);
  await drag(from, to);
  await press(page, "Apply");
  await page.getByText("A barrier has changed").nth(1).waitFor();
  const moved = (await barrier())!;
  expect([moved[0], moved[1] < drawn[1] - 10]).toEqual([drawn[0], true]);

  await page.mouse.click(...to);
  await press(page, "Remove");
  await press(page, "Remove it");
  await eventually(barrier).toBeUndefined();
});

test("a steward finds a player by name and by clicking, moves, bans and unbans them, and can stop nothing", async () => {
  const config = ["--config", join(demo.folder, "cluster.toml")];
  const run = (...words: string[]) => String(execFileSync(join(BUILD, "quayside"), words)).trim();
  const theirs = run("operate", ...config, "appoint", "ada");
  expect((await ask(demo.url, "call", theirs, { drain: "sim-0" })).status).toBe(403);

  const name = "<img src=x> Eve";
  const ticket = run("ticket", ...config, "--player", "77777", "--name", name);
  const client = new Client({ ...(await demo.admit(1)), ticket });
  // A body that is left behind stays for 90 s, and later tests count them.
  onTestFinished(() => client.leave().catch(() => client.close()));
  const ended = new Promise((resolve) => client.subscribe((it) => it.kind === "ended" && resolve(it.reason)));
  await eventually(() => client.body).toBeDefined();

  const page = await open(`${demo.url}/console/#${theirs}`);
  await page.getByText("you are ada").waitFor();
  expect(await page.isVisible("#doors")).toBe(false);
  await eventually(() => figure(page, "bodies")).toBe(BOTS + 1);
  await page.fill("#search", "eve");
  await press(page, `${name} #77777`);
  await press(page, "Fit venue");
  await press(page, "Move");
  const farCorner = await onMap(page, -170, -167);
  await page.mouse.click(...farCorner);
  await page.getByText("has been moved").waitFor();

  await page.mouse.click(10, 300);
  await page.locator("#player").waitFor({ state: "hidden" });
  // A click drops the last choice at once, so none is made while a look-up may be on its way.
  await page.route(/players\?body=/, (route) => sleep(300).then(() => route.continue()));
  const lookedUp = page.waitForRequest(/players\?body=/).then(() => true);
  await eventually(() =>
    page.mouse.click(...farCorner).then(() => Promise.race([lookedUp, sleep(1000)])),
  ).toBe(true);
  await page.locator("#player").waitFor();
  expect([await page.innerText("#player-name"), await page.locator("img").count()]).toEqual([name, 0]);
  await page.fill("#reason", "shoving");
  await press(page, "Ban");
  await press(page, "Ban them");
  expect(await ended).toBe("Banned");
  await eventually(() => figure(page, "bodies")).toBe(BOTS);

  await page.getByText("Banned", { exact: true }).click();
  await page.getByText("ada: ban player 77777 (shoving)").waitFor();
  await press(page, "Unban");
  await press(page, "Unban them");
  await page.getByText("may come in again").waitFor();
  expect(run("operate", ...config, "bans")).toContain("Nobody");
});

test.for([420, 1000, 1600])(
  "the map stays where it is whatever the headline says, at %i px",
  async (width) => {
    const page = await openPage(browser, `${demo.url}/console/#${token}`, { width, height: 600 });
    await eventually(() => figure(page, "bodies")).toBe(BOTS);
    const before = await page.locator("#map").boundingBox();
    const json = await board();
    json.parts[0]!.alarm = "the results of two machines differ, ".repeat(8);
    await page.route("**/console/board*", (route) => route.fulfill({ json }));
    await page.locator("#verdict").getByText("Alarm from").waitFor();
    expect(await page.locator("#map").boundingBox()).toEqual(before);
    await page.unrouteAll({ behavior: "wait" });
  },
);

test("a map that has stopped, and a page whose program hangs, say that they are old", async () => {
  const page = await open(`${demo.url}/console/#${token}`);
  await eventually(() => figure(page, "bodies")).toBe(BOTS);
  const body = Buffer.from(await (await ask(demo.url, "overview", token)).arrayBuffer());
  await page.route("**/console/overview*", (route) => route.fulfill({ body }));
  await page.locator("#verdict").getByText("the map is old").waitFor();

  // So that a late tick cannot leave a complaint of its own in the headline.
  const calm = await board();
  Object.assign(calm.source, { worstLagMs: 320 });
  calm.past.stages = [];
  calm.parts.forEach((it) => (it.health = "ready"));
  let hangs = false;
  await page.route("**/console/board*", (route) => (hangs ? undefined : route.fulfill({ json: calm })));
  await page.locator("#verdict").getByText("worst of the last 5 s: 320 ms").waitFor();
  hangs = true;
  await page.locator("#verdict").getByText("what is shown is old").waitFor();
  expect(await page.innerText("#parts-words")).toBe("not known now");
});

test("a search that may have been cut short says so", async () => {
  const page = await open(`${demo.url}/console/#${token}`);
  await page.route(/players\?name=/, (route) => {
    const length = Number(new URL(route.request().url()).searchParams.get("name"));
    const json = Array.from({ length }, (_, body) => ({ player: `${body}`, body, name: "Ada", since: 1 }));
    return route.fulfill({ json });
  });
  for (const count of [49, 50]) {
    await page.fill("#search", `${count}`);
    await eventually(() => page.locator("#found button").count()).toBe(count);
    expect((await page.innerText("#found")).includes("may be more")).toBe(count === 50);
  }
});

test("the console runs, pauses and skips a set list, and a player is told each step", async () => {
  await demo.untilCalm();
  const client = await Client.join(await demo.admit(77));
  // A body that is left behind stays for 90 s, and the next test counts them.
  onTestFinished(() => client.leave());
  const page = await open(`${demo.url}/console/#${token}`);
  const item = (title: string) =>
    `[[item]]\ntitle = "${title}"\nlength_s = 600\ncues = [{ topic = "encore", data = "${title}" }]\n`;
  const encore = async (step: Promise<unknown>, isIt: (data: string) => boolean) => {
    const [{ cue }] = await Promise.all([
      client.next("cue", ({ cue }) => cue.topic === "encore" && isIt(cue.data)),
      step,
    ]);
    return cue;
  };
  const file = {
    name: "set.toml",
    mimeType: "text/plain",
    buffer: Buffer.from(item("<i>One</i>") + item("Two")),
  };
  await page.getByText("you are the operator").waitFor();
  await eventually(() => page.innerText("#set-words")).not.toBe("");

  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.click("#set-run")]);
  const first = await encore(chooser.setFiles(file), (it) => it === "<i>One</i>");
  await eventually(() => page.innerText("#set-items [aria-current]")).toContain("<i>One</i>");
  const paused = await encore(press(page, "Pause"), (it) => it === "");
  const resumed = await encore(press(page, "Resume"), (it) => it !== "");
  expect([
    resumed.elapsed,
    client.holding("encore", paused.tick),
    client.holding("encore", resumed.tick),
  ]).toEqual([paused.tick - first.tick, undefined, resumed]);
  await encore(press(page, "Skip"), (it) => it === "Two");
  await eventually(() => page.innerText("#set-words")).toBe("2 of 2");
});

test("the crowd carries on when an owner is killed, and when one is drained", async () => {
  const page = await open(`${demo.url}/console/#${token}`);
  for (const [deed, health] of [
    ["Kill", "down"],
    ["Drain", "draining"],
  ] as const) {
    await eventually(async () => (await board()).parts.every((it) => it.health === "ready")).toBe(true);
    const owner = await page.locator("#parts button", { hasText: "bodies" }).first().getAttribute("value");
    await page.click(`#parts button[value="${owner}"]`);
    await press(page, deed);
    await page.locator(`#parts button[value="${owner}"][data-health="${health}"]`).waitFor();
    await eventually(() => page.innerText("#verdict")).toContain(`${owner} is ${health}`);
    await page.getByText(`over from ${owner}`).first().waitFor();
    const tick = await figure(page, "tick");
    await eventually(() => figure(page, "tick")).toBeGreaterThan(tick + 60);
    await eventually(() => figure(page, "bodies")).toBe(BOTS);
  }
});

test("a part that is started again at once is in the events", async () => {
  const page = await open(`${demo.url}/console/#${token}`);
  await page.locator('#parts button[value="gate-0"][data-health="ready"]').waitFor();
  const layout = readFileSync(join(demo.folder, "cluster.toml"), "utf8");
  demo.signalGate(/\[parts\.gate-0\][^]*?public = "(.*)"/.exec(layout)![1]!, "SIGKILL");
  await page.getByText("gate-0 has been started again").waitFor();
});

test("a recording shows the same picture of a tick however it is reached", async () => {
  const segments = () => readdirSync(join(demo.folder, "history/segments")).length;
  await eventually(segments).toBeGreaterThan(2 * SEGMENTS_TO_A_CHECKPOINT);
  const page = await open(await serve("replay", demo.folder, "--serve"));
  await eventually(() => figure(page, "tick")).toBeGreaterThan(10);
  await press(page, "Pause");
  await press(page, "Pressure");
  const style = "#marks, .tools { display: none }";
  const picture = async () => (await page.locator("#map").screenshot({ style })).toString("base64");
  const seek = async (tick: number) => {
    await page.fill("#seek", `${tick}`);
    await eventually(() => figure(page, "tick")).toBe(tick);
  };
  const last = Number(await page.getAttribute("#seek", "max"));

  await seek(last);
  await eventually(() => figure(page, "bodies")).toBe(BOTS);
  // Bodies glide to their places.
  await page.waitForTimeout(2000);
  const before = await picture();
  await seek(1);
  await eventually(() => figure(page, "bodies")).toBe(0);
  await eventually(async () => (await picture()) === before).toBe(false);
  await seek(last - 299);
  await seek(last);
  await eventually(async () => (await picture()) === before).toBe(true);
  expect(await page.innerText("#verdict")).toBe("Recording");
  expect(await page.isVisible("#doors")).toBe(false);
});

test("a pruned recording starts where its history does", async () => {
  const segments = () => readdirSync(join(demo.folder, "history/segments")).length;
  await eventually(segments).toBeGreaterThan(2 * SEGMENTS_TO_A_CHECKPOINT);
  execFileSync(join(BUILD, "quayside"), ["prune", demo.folder, "--older-than", "0s"]);
  const page = await open(await serve("replay", demo.folder, "--serve"));
  await eventually(() => figure(page, "tick")).toBeGreaterThan(300);
  const first = Number(await page.getAttribute("#seek", "min"));
  expect(first).toBeGreaterThan(300);
  await page.locator("#seek").press("Home");
  await eventually(() => figure(page, "tick")).toBe(first);
});
