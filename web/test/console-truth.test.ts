// No control of the console acts on anything but what the screen shows, and none confirms what did not happen.
import type { Browser, Page } from "playwright-core";
import { Client, figureOf } from "quayside-client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";
import { eventually, openPage, PHONE, press } from "./pages.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo, browser: Browser;
beforeAll(async () => {
  [demo, browser] = await Promise.all([Demo.start(0), launchChromium()]);
});
afterAll(() => Promise.all([browser?.close(), demo?.stop()]));

async function openConsole(): Promise<Page> {
  const page = await openPage(browser, `${demo.url}/console/#${demo.token}`);
  await page.getByText("you are the operator").waitFor();
  return page;
}

async function fan(number: number, wishes: object) {
  const client = new Client(await demo.admit(number, wishes));
  onTestFinished(() => client.leave().catch(() => client.close()));
  const { body } = await client.next("connected");
  const [{ player }] = (await demo.ask(`v1/players?body=${body}`)) as [{ player: string }];
  return { client, player };
}

const setList = (items: number, cues = "") =>
  Array.from(
    { length: items },
    (_, nth) => `[[item]]\ntitle = "Song ${nth}"\nlength_s = 600\ncues = [${cues}]\n`,
  ).join("");

test("a ban falls on the fan who was last looked for, and only after a question that names them", async () => {
  const [ann, bob, twin] = await Promise.all(["Ann", "Bob", "Ann"].map((name, nth) => fan(nth, { name })));
  const page = await openConsole();
  await page.fill("#search", "ann");
  await page.keyboard.press("Enter");
  await eventually(async () => (await page.locator("#found button").allInnerTexts()).sort()).toEqual([
    `Ann #${ann!.player}`,
    `Ann #${twin!.player}`,
  ]);
  expect(await page.isVisible("#player-ban")).toBe(false);
  await press(page, `Ann #${ann!.player}`);
  await press(page, "Ban");
  await page.getByRole("dialog").getByText(ann!.player).waitFor();
  await page.keyboard.press("Enter");

  await page.fill("#search", "bob");
  expect(await page.isVisible("#player-ban")).toBe(false);
  await page.keyboard.press("Enter");
  await press(page, "Ban");
  await page.getByRole("dialog").getByText(bob!.player).waitFor();
  await press(page, "Ban them");
  await page.getByText("has been banned").waitFor();
  expect(await demo.ask("v1/bans")).toMatchObject([{ player: bob!.player }]);
});

test("a banned fan reads what was written for them and never the private reason, and is listed by name", async () => {
  const [name, message] = ["<i>Flo</i>", `Note: ${"ж".repeat(97)}`];
  const [page, venue] = [
    await openConsole(),
    await openPage(browser, `${demo.url}/venue/?quality=0&name=${name}`, PHONE),
  ];
  await venue.getByText("from the venue").waitFor();
  await page.fill("#search", "flo");
  await page.keyboard.press("Enter");
  await page.fill("#reason", "secret");
  await press(page, "Ban");
  await page.getByLabel("A reason for them to read").fill(message);
  await press(page, "Ban them");
  const told = `A steward has banned you from this venue. They wrote: “${message}”`;
  await eventually(() => venue.innerText("#notice")).toBe(told);
  await venue.reload();
  await eventually(() => venue.innerText("#notice")).toBe(told);

  const { client, player } = await fan(5, { name: "Gil" });
  const [{ why }] = await Promise.all([
    client.next("ended"),
    demo.operate("ban", player, "--reason", "secret"),
  ]);
  expect(why).toBe("a steward has banned you from this venue");
  await eventually(() => demo.ask("v1/players?name=gil")).toEqual([]);
  await demo.operate("ban", player, "--message", "Until Monday");
  await page.getByText("Banned", { exact: true }).click();
  await eventually(() => page.locator("#bans-list b").allInnerTexts()).toEqual(
    expect.arrayContaining([name, "Gil"]),
  );
});

test("a dismissed steward's ban is not sent again by whoever signs in next, and names are hidden meanwhile", async () => {
  const [{ player }, page] = await Promise.all([fan(11, { name: "Hal" }), openConsole()]);
  await page.fill("#search", "hal");
  await press(page, `Hal #${player}`);
  let bans = 0;
  await page.route("**/v1/bans/-*", (route) => (bans++ ? route.continue() : route.fulfill({ status: 401 })));
  await press(page, "Ban");
  await press(page, "Ban them");
  await page.locator("#sign-in").waitFor();
  expect(await page.isVisible("#player-name")).toBe(false);
  await page.fill("#token", demo.token);
  await press(page, "Open the console");
  await eventually(() => page.textContent("#toast")).toContain("Not done: your token was refused");
  expect(bans).toBe(1);
});

test("Escape calls off a move", async () => {
  const [{ player }, page] = await Promise.all([fan(12, { name: "Ivy" }), openConsole()]);
  await page.fill("#search", "ivy");
  await press(page, `Ivy #${player}`);
  await press(page, "Move");
  await page.keyboard.press("Escape");
  expect(await page.getAttribute("#player-move", "aria-pressed")).toBe("false");
});

test("a fan is found without their accents, and the reason for moving them is in the record", async () => {
  const [{ player }, page] = await Promise.all([fan(13, { name: "Ève" }), openConsole()]);
  await page.fill("#search", "eve");
  await press(page, `Ève #${player}`);
  await page.fill("#reason", "felt faint");
  await press(page, "Fit venue");
  await press(page, "Move");
  await page.click("#marks");
  await page.getByText("has been moved").waitFor();
  expect(JSON.stringify(await demo.ask("v1/calls"))).toMatch(/move player [^"]* \(felt faint\)/);
});

test("changes that were made while no page was open are listed at their own times, and the rate is shown", async () => {
  const set = async (path: string, body: object) =>
    (await demo.ask(`v1/${path}`, "PUT", JSON.stringify(body))).tick;
  onTestFinished(() => set("queue", { rate_per_s: null }));
  await set("queue", { rate_per_s: 700 });
  const [closed, opened] = [await set("doors", { closed: true }), await set("doors", { closed: false })];
  const page = await openConsole();
  await eventually(async () => (await demo.ask("console/board")).past.news).toEqual(
    expect.arrayContaining([
      [closed, "The doors are closed"],
      [opened, "The doors are open"],
    ]),
  );
  await page.locator("#news").getByText("The doors are closed").first().waitFor();
  await eventually(() => page.inputValue("#queue-per-s")).toBe("700");
});

test("panels whose answers fail or never come say that they do not know, until the log is back", async () => {
  const page = await openConsole();
  await page.getByText("Banned", { exact: true }).click();
  const unknown = () => page.locator(".unknown:visible").count();
  await eventually(unknown).toBe(0);
  let wake = (): void => {};
  const woken = new Promise<void>((resolve) => (wake = resolve));
  const body = "the log has not answered; send the call again with the same Idempotency-Key";
  await page.route("**/v1/{bans,queue,players*}", (route) => route.fulfill({ status: 503, body }));
  await page.route("**/v1/cues", (route) => woken.then(() => route.continue()));
  await eventually(unknown).toBe(3);
  expect([await page.isVisible("#set-run"), await page.isVisible("#queue-rate")]).toEqual([false, false]);
  await page.fill("#search", "ann");
  await eventually(() => page.textContent("#toast")).toBe("The cluster's log does not answer.");
  wake();
  await page.unrouteAll({ behavior: "wait" });
  await eventually(unknown).toBe(0);
});

test("Stop leaves alone a list that was started while it asked", async () => {
  await demo.ask("v1/set-list", "PUT", setList(2));
  onTestFinished(() => demo.ask("v1/set-list", "DELETE"));
  await eventually(async () => (await demo.ask("v1/cues")).set_list.position_s).toBeGreaterThan(0);
  const page = await openConsole();
  await press(page, "Stop");
  await page.locator("#question").waitFor();
  await demo.ask("v1/set-list", "PUT", setList(2));
  await press(page, "Stop it");
  await eventually(() => page.textContent("#toast")).toContain("Not done: another set list");
  expect((await demo.ask("v1/cues")).set_list).not.toBeNull();
});

test("a Stop leaves alone a list that was started while the call was on its way", async () => {
  await demo.ask("v1/set-list", "PUT", setList(2));
  onTestFinished(() => demo.ask("v1/set-list", "DELETE").catch(() => {}));
  const page = await openConsole();
  await page.route("**/v1/set-list*", (route) =>
    demo.ask("v1/set-list", "PUT", setList(3)).then(() => route.continue()),
  );
  await press(page, "Stop");
  const [answer] = await Promise.all([page.waitForResponse("**/v1/set-list*"), press(page, "Stop it")]);
  expect(answer.status()).toBe(412);
  expect((await demo.ask("v1/cues")).set_list.items).toHaveLength(3);
});

test("an announcement that is too long is refused in words about itself", async () => {
  const page = await openConsole();
  const complaint = async (words: string) => {
    await page.fill("#announce-words", words);
    return page.$eval("#announce-words", (it: HTMLInputElement) => it.validationMessage);
  };
  expect(await complaint("a".repeat(389))).toBe("");
  expect(await complaint(`"${"a".repeat(388)}`)).toContain("Shorten this to 389 bytes");
});

test("a set list goes to the cluster as the bytes that were saved", async () => {
  const [page, buffer] = [await openConsole(), Buffer.from(setList(1).replace("Song", "Café"), "latin1")];
  await page.setInputFiles("#set-file", { name: "set.toml", mimeType: "text/plain", buffer });
  await page.getByText(/Not done: .*UTF-8/).waitFor();
});

test("a set list in UTF-16 runs, and Skip, Pause and the doors keep the keyboard's focus", async () => {
  const buffer = Buffer.from(
    `\ufeff${setList(3).replaceAll("Song", "Café").replaceAll("\n", "\r\n")}`,
    "utf16le",
  );
  const page = await openConsole();
  onTestFinished(() => demo.ask("v1/set-list", "DELETE").then(() => demo.operate("open-doors")));
  await eventually(() => page.innerText("#set-words")).not.toBe("");
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.click("#set-run")]);
  await chooser.setFiles({ name: "set.toml", mimeType: "text/plain", buffer });
  await page.locator("#set-items").getByText("Café 2").waitFor();
  for (const id of ["set-skip", "set-pause", "doors"]) {
    await page.press(`#${id}`, "Enter");
    await eventually(() => page.isEnabled(`#${id}`)).toBe(true);
    expect(await page.evaluate(() => document.activeElement?.id)).toBe(id);
  }
  await page.getByRole("button", { name: "Open the doors" }).waitFor();
});

test("a fan who has left is not said to have been removed", async () => {
  const [{ client, player }, page] = await Promise.all([fan(10, { name: "Cy" }), openConsole()]);
  await page.fill("#search", "cy");
  await press(page, `Cy #${player}`);
  await client.leave();
  await eventually(() => demo.ask("v1/players?name=cy")).toEqual([]);
  await press(page, "Remove player");
  await press(page, "Remove them");
  await page.getByText("had already left").waitFor();
});

test("fans see what the console says that they see, and a set list does not replace an announcement", async () => {
  const [page, venue] = [
    await openConsole(),
    await openPage(browser, `${demo.url}/venue/?quality=0&name=Di`, PHONE),
  ];
  const cue = async (topic: string, data: string, said: string) => {
    await page.fill("#cue-topic", topic);
    await page.fill("#cue-data", data);
    await press(page, "Cue");
    await page.locator("#toast").getByText(said).waitFor();
  };
  await page.getByText("Cues", { exact: true }).click();
  await cue("Announcement", "Hello", "fans will see nothing: the venue's page knows only");
  await cue("announcement", "10", "fans see “10”");
  await eventually(() => venue.innerText("#banner")).toBe("10");
  await cue("announcement", '{"message": "Hello"}', "fans will see nothing: it has no text");
  await eventually(() => venue.innerText("#banner")).toBe("");

  const words = 'Leave by the <b>"east"</b> gate';
  await page.fill("#announce-words", words);
  await page.selectOption("#announce-for", "10 min");
  await press(page, "Announce");
  await demo.ask("v1/set-list", "PUT", setList(1, '{ topic = "announcement", data = "Good evening" }'));
  await eventually(() => venue.innerText("#banner")).toBe("Good evening");
  expect(await venue.innerText("#staff-notice")).toBe(words);
  await page.getByText(`Fans see: ${words}`).waitFor();
  await press(page, "Take down");
  await venue.locator("#staff-notice").waitFor({ state: "hidden" });
  await page.locator("#announced").waitFor({ state: "hidden" });
});

test("Skip ends only the item that the screen showed, and the list scrolls to what is playing", async () => {
  await demo.ask("v1/set-list", "PUT", setList(30));
  const page = await openConsole();
  await eventually(() => page.innerText("#set-words")).toBe("1 of 30");
  const stale = await demo.ask("v1/cues");
  await page.route("**/v1/cues", (route) => route.fulfill({ json: stale }));
  for (let skips = 0; skips < 20; skips++) await demo.ask("v1/set-list/skip", "POST");
  // A hidden page asks nothing by itself, so the screen stays as it is until the click.
  const hide = (value: boolean) =>
    void Object.defineProperty(document, "hidden", { value, configurable: true });
  await page.evaluate(hide, true);
  await page.unrouteAll({ behavior: "wait" });
  await press(page, "Skip");
  await page.getByText("Not done: that item has just ended").waitFor();
  expect((await demo.ask("v1/cues")).set_list.item).toBe(20);

  const [list, row] = await Promise.all(
    ["", "[aria-current]"].map((it) => page.locator(`#set-items ${it}`).boundingBox()),
  );
  expect([row!.y >= list!.y, row!.y + row!.height <= list!.y + list!.height]).toEqual([true, true]);
});

test("a drag on the stage only pans, and its removal comes with a warning and a way back", async () => {
  const [before, page] = await Promise.all([demo.ask("v1/venue"), openConsole()]);
  const { client } = await fan(20, { role: "performer", area: [72, 2, 73, 3] });
  const joined = client.tick()!;
  await eventually(async () => Number((await page.innerText("#tick")).replaceAll(",", ""))).toBeGreaterThan(
    joined + 30,
  );
  const map = (await page.locator("#map").boundingBox())!;
  const x = map.x + map.width / 2;
  let y = map.y + map.height;
  do await page.mouse.move(x, (y -= 6));
  while ((await page.locator("#marks").evaluate((it) => it.style.cursor)) !== "pointer" && y > 0);

  await page.mouse.down();
  await page.mouse.move(x, y - 200);
  await page.mouse.up();
  expect(await page.isVisible("#draft")).toBe(false);
  await page.mouse.click(x, y - 200);
  await press(page, "Remove");
  await page.locator("#question").waitFor();
  expect(await page.innerText("#question")).toMatch(/Remove the stage.*1 person stands on it/s);
  await press(page, "Remove it");
  await eventually(async () => (await demo.ask("console/board")).venue.blocks).toEqual([]);
  await page.getByRole("button", { name: "Put the stage" }).click();
  await eventually(() => demo.ask("v1/venue")).toEqual(before);
  await page.getByText("with those who fell from it").waitFor();
  const height = async () => {
    const own = (await client.next("frame")).sections.find((it) => it.section === "Final")?.views[0];
    return own ? figureOf(own).z : 0;
  };
  await eventually(height).toBeGreaterThan(1.9);
});

test("Undo puts a fan back on a deck, and leaves alone one who was under it", async () => {
  const [rect, block] = [[90, 70, 110, 90], (await demo.ask("console/board")).venue.blocks.length];
  const rebuild = (rebuild: object) => demo.ask("console/call", "POST", JSON.stringify({ rebuild }));
  await rebuild({ restore: { block, rect, height: 3.6, underside: 3.3 } });
  onTestFinished(() => rebuild({ remove: { block, was: rect } }));
  const fans = await Promise.all([21, 22].map((it) => fan(it, { area: [92, 72, 94, 74] })));
  const heightOf = async ({ client }: (typeof fans)[number]) => {
    const { sections } = await client.next("frame", (it) => it.sections.some((it) => it.section === "Final"));
    return figureOf(sections.find((it) => it.section === "Final")!.views[0]!).z.toFixed(1);
  };
  const { tick } = await demo.ask(`v1/players/${fans[0]!.player}/move`, "POST", '{"to": [93, 73, 3.6]}');
  await eventually(() => Promise.all(fans.map(heightOf))).toEqual(["3.6", "0.0"]);

  const page = await openConsole();
  await eventually(async () => Number((await page.innerText("#tick")).replaceAll(",", ""))).toBeGreaterThan(
    tick + 30,
  );
  await page.click("#marks");
  await press(page, "Remove");
  await page.getByText(/player. 1 person stands on it/).waitFor();
  await press(page, "Remove it");
  await eventually(() => Promise.all(fans.map(heightOf))).toEqual(["0.0", "0.0"]);
  await page.getByRole("button", { name: "Undo" }).click();
  await page.getByText("with those who fell from it").waitFor();
  await eventually(() => Promise.all(fans.map(heightOf))).toEqual(["3.6", "0.0"]);
});

test("doors that are opened to a queue are said to be open", async () => {
  await demo.operate("close-doors");
  onTestFinished(() => demo.operate("open-doors"));
  const waiting = new Client(await demo.admit(23), { queue: true });
  onTestFinished(() => waiting.leave());
  const [page] = await Promise.all([openConsole(), waiting.next("queued")]);
  await press(page, "Open the doors");
  await page.locator("#toast").getByText("The doors are open.").waitFor();
});

test("on a phone a refusal is on the screen, and a long name leaves room for its ban", async () => {
  const { player } = await fan(24, { name: "W".repeat(48) });
  await demo.operate("ban", player);
  const page = await openConsole();
  await page.setViewportSize({ width: 390, height: 720 });
  await page.getByText("Banned", { exact: true }).click();
  const words = await page.locator("#bans-list li", { hasText: "WWW" }).locator("span").boundingBox();
  expect(words!.width).toBeGreaterThan(80);
  await page.route("**/v1/queue", (route) =>
    route.request().method() === "GET" ? route.continue() : route.fulfill({ status: 400, body: "no" }),
  );
  await press(page, "Set the rate");
  const { y, height } = (await page.getByText("Not done: no").boundingBox())!;
  expect([y >= 0, y + height <= 720]).toEqual([true, true]);
});

test("doors that an overload keeps shut are not said to be open", async () => {
  const page = await openConsole();
  await page.route("**/console/board*", async (route) => {
    const json = await demo.ask("console/board");
    await route.fulfill({ json: { ...json, source: { ...json.source, overloaded: true } } });
  });
  await page.locator("#verdict").getByText("overloaded").waitFor();
  await press(page, "Close the doors");
  await page.getByText("The doors are closed.").waitFor();
  const words = "Newcomers do not get in: the venue is overloaded.";
  await page.route("**/console/call", async (route) => {
    await route.fulfill({ response: await route.fetch(), body: JSON.stringify(words) });
  });
  await press(page, "Open the doors");
  await page.getByText(words).waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("a refusal to drain the last gate is told as a refusal", async () => {
  const page = await openConsole();
  const gates = page.locator('#parts button[value^="gate-"]');
  const [last, ...others] = await gates.evaluateAll((all) => all.map((it) => it.getAttribute("value")!));
  for (const gate of others) await demo.operate("drain", gate);
  await page.click(`#parts button[value="${last}"]`);
  await press(page, "Drain");
  await page.getByText("Not done: too few other parts").waitFor();
});
