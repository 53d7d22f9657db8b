// Who a visitor is, from one page to the next: names, bans, invitations and friends.
import type { Browser, BrowserContext, BrowserContextOptions, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS } from "./demo.js";
import { eventually, openPage, PHONE, press } from "./pages.js";

declare const quayside: Quayside;

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo, chromium: Browser;
beforeAll(async () => {
  [demo, chromium] = await Promise.all([Demo.start(0), launchChromium()]);
});
afterAll(() => Promise.all([chromium?.close(), demo?.stop()]));

/** Each has storage of its own, as another person's browser has. */
async function newBrowser(options?: BrowserContextOptions): Promise<BrowserContext> {
  const context = await chromium.newContext({ deviceScaleFactor: 0.5, ...options });
  onTestFinished(() => context.close());
  return context;
}

const visit = async (query: string, browser?: BrowserContext) =>
  openPage(browser ?? (await newBrowser()), `${demo.url}/venue/?quality=0&${query}`, PHONE);

/** Waits until the page is playing, and gives its player as the venue has them. */
async function whoIs(page: Page) {
  const look = () => {
    const me = "quayside" in window && document.body.dataset.state === "playing" && quayside.world.me;
    const person = me && quayside.world.directory.who(me.body);
    return me && person
      ? { ...person, player: String(person.player), body: me.body, x: me.x, y: me.y }
      : undefined;
  };
  return (await (await page.waitForFunction(look, undefined, { polling: 200 })).jsonValue())!;
}

async function comeInAgain(page: Page, label: string, value: string) {
  if (!(await page.isVisible("dialog"))) await press(page, "Menu");
  const field = page.getByRole("dialog").getByLabel(label);
  await (label === "Come in as" ? field.selectOption(value) : field.fill(value));
  await press(page, "Come in again");
}

const becomeAnother = (page: Page, label: string, value: string) =>
  Promise.all([page.waitForEvent("load"), comeInAgain(page, label, value)]);

const bodiesOf = (player: string) => demo.ask(`v1/players?number=${player}`);
const metres = (one: { x: number; y: number }, other: typeof one) =>
  Math.hypot(one.x - other.x, one.y - other.y);

test("a first visit asks for a name, once, and typing it moves nobody", async () => {
  const page = await visit("");
  const before = await whoIs(page);
  await page.getByLabel("What is your name?").pressSequentially("Wes Adams");
  await Promise.all([page.waitForEvent("load"), press(page, "Use it")]);
  const after = await whoIs(page);
  expect([after.name, after.player, metres(before, after) < 4]).toEqual(["Wes Adams", before.player, true]);

  await page.goto(`${demo.url}/venue/?quality=0`);
  expect(await whoIs(page)).toMatchObject({ name: "Wes Adams", body: after.body });
  expect(await page.isVisible("#welcome")).toBe(false);
});

test("neither a name that is too long nor closed doors put a fan out", async () => {
  const page = await visit("name=Ann");
  const { body, player } = await whoIs(page);
  await comeInAgain(page, "Your name", "Ж".repeat(28));
  await page.getByText(/You stay as you were.*name.*48/).waitFor();
  await demo.operate("close-doors");
  onTestFinished(() => demo.operate("open-doors"));
  await page.getByRole("dialog").getByLabel("Your name").fill("Ann");
  await comeInAgain(page, "Come in as", "spectator");
  await page.getByText("You stay as you were. The doors are closed").waitFor();
  expect(await whoIs(page)).toMatchObject({ body });

  await page.getByLabel("Come in as").selectOption("fan");
  await becomeAnother(page, "Your name", "Anna");
  expect(await whoIs(page)).toMatchObject({ player, name: "Anna" });
});

test("a new name is in neither the address nor the history, and no body is left standing by becoming a spectator", async () => {
  const page = await visit("name=Old");
  const { player } = await whoIs(page);
  await becomeAnother(page, "Your name", "New");
  const { body } = await whoIs(page);
  expect(new URL(page.url()).search).toBe("?quality=0");
  await page.goBack();
  expect(page.url()).toBe("about:blank");
  await page.goForward();
  expect(await whoIs(page)).toMatchObject({ player, body, name: "New" });
  expect(await demo.ask("v1/players?name=Old")).toEqual([]);

  await comeInAgain(page, "Come in as", "spectator");
  await page.locator('[data-role="spectator"][data-state="playing"]').waitFor({ state: "attached" });
  await eventually(() => bodiesOf(player)).toEqual([]);
});

test("a ban holds in that browser, with a new look and in a new tab", async () => {
  const page = await visit("name=Eve");
  const { player } = await whoIs(page);
  const [{ player: id }] = (await bodiesOf(player)) as [{ player: string }];
  await demo.operate("ban", id);
  await page.getByText("banned you").waitFor();
  await becomeAnother(page, "Your look", "moustache");
  await page.getByText("banned you").waitFor();
  await (await visit("name=Evelyn", page.context())).getByText("banned you").waitFor();
  await eventually(() => demo.ask("v1/players?name=Eve")).toEqual([]);
});

test("an invitation outlasts a new name, its marker a reload, and without its sender it leads to the pit", async () => {
  const ann = await visit("name=Fay&area=20,140,21,141");
  await eventually(() => ann.inputValue("#invitation")).toContain("?beside=");
  const invitation = new URL(await ann.inputValue("#invitation")).search.slice(1);
  await becomeAnother(ann, "Your name", "Faye");
  const sender = await whoIs(ann);
  expect(metres(sender, { x: 20, y: 140 })).toBeLessThan(5);

  const bob = await visit(invitation);
  expect(metres(sender, await whoIs(bob))).toBeLessThan(4);
  await bob.waitForURL((url) => !url.searchParams.has("beside"));
  await bob.reload();
  await bob.locator("#tags .friend").getByText("Faye").waitFor();
  await bob.close();

  await press(ann, "Leave");
  await eventually(() => bodiesOf(sender.player)).toEqual([]);
  await ann.close();
  const late = await visit(invitation);
  await late.getByText("Your friend is not in the venue").waitFor();
  const { x, y } = await whoIs(late);
  expect([70 < x && x < 130, 10 < y && y < 70]).toEqual([true, true]);
});

test("an invitation outlasts a name that is given in the queue", async () => {
  const sender = await whoIs(await visit("name=Hob&area=20,120,21,121"));
  await demo.operate("close-doors");
  onTestFinished(() => demo.operate("open-doors"));
  const friend = await visit(`beside=${sender.player}`);
  await friend.getByText("Number 1 in the queue").waitFor();
  await becomeAnother(friend, "Your name", "Ivy");
  await demo.operate("open-doors");
  const arrived = await whoIs(friend);
  expect([arrived.name, metres(sender, arrived) < 4]).toEqual(["Ivy", true]);
});

/** Holds the page's requests for a ticket, until the function that it gives is called. */
async function holdTickets(page: Page): Promise<() => void> {
  let release = (): void => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route("**/api/admission", (route) => released.then(() => route.continue()));
  return release;
}

test("Leave takes out the body that a reloaded page has yet to take over", async () => {
  const page = await visit("name=Jo");
  const { player } = await whoIs(page);
  const release = await holdTickets(page);
  await page.reload();
  await press(page, "Leave");
  await eventually(() => page.textContent("#line")).not.toBe("Joining");
  expect(await page.textContent("#line")).toBe("Leaving");
  release();
  await page.getByText("You have left the venue.").waitFor();
  await eventually(() => bodiesOf(player)).toEqual([]);
});

test("Leave calls off a new name whose ticket has yet to come", async () => {
  const page = await visit("");
  const { player } = await whoIs(page);
  const release = await holdTickets(page);
  await page.getByLabel("What is your name?").fill("Kit");
  await press(page, "Use it");
  await press(page, "Leave");
  release();
  await page.locator("#welcome").waitFor({ state: "hidden" });
  await page.getByText("You have left the venue.").waitFor();
  await eventually(() => bodiesOf(player)).toEqual([]);
});

test("Leave takes out the body that a new name is just being given", async () => {
  const page = await visit("");
  const { player } = await whoIs(page);
  await page.getByLabel("What is your name?").fill("Lou");
  await page.evaluate(() => {
    const leave = () => document.getElementById("leave")!.click();
    new MutationObserver(leave).observe(document.body, { attributeFilter: ["data-changing"] });
  });
  await press(page, "Use it");
  await page.locator('body[data-state="out"]:not([data-changing])').waitFor({ state: "attached" });
  await eventually(() => bodiesOf(player)).toEqual([]);
});

test("Space presses a button that the keyboard has chosen, and not one that was clicked", async () => {
  const page = await visit("name=Max");
  await whoIs(page);
  await page.press("#menu", "Space");
  await press(page, "Back to the show");
  await page.click("#sound");
  await page.keyboard.down("Space");
  expect(await page.locator('[data-key="Space"].on:visible').count()).toBe(1);
});

test.for([true, false])(
  "on a small screen no words or buttons lie on others (touch: %s)",
  async (hasTouch) => {
    const page = await visit("", await newBrowser({ hasTouch, isMobile: hasTouch }));
    await page.locator("#welcome").waitFor();
    const sizes = [
      [375, 553],
      [360, 640],
      [390, 720],
      [667, 331],
      [800, 500],
      [844, 340],
      [844, 390],
    ] as const;
    for (const [width, height] of sizes) {
      await page.setViewportSize({ width, height });
      await page.waitForFunction((width) => innerWidth === width, width, { polling: 100 });
      const faults = await page.evaluate(() => {
        const words = {
          score: "Pink 10 : Blue 20\nYou are Pink. Jump in the green ring!",
          song: "♪ Harbour Lights",
          line: "12 ms from the venue · WebTransport",
          banner: "Vote for the encore!",
          notice: "A move reached the venue too late, and did not count.",
        };
        for (const [id, textContent] of Object.entries(words))
          Object.assign(document.getElementById(id)!, { textContent, hidden: false });
        const [vote, stick] = ["vote", "stick"].map((it) => document.getElementById(it)!);
        vote!.hidden = false;
        const overlap = (...pair: [Element, Element]) => {
          const [one, other] = pair.map((it) => it.getBoundingClientRect()) as [DOMRect, DOMRect];
          const isApart =
            one.left >= other.right ||
            one.right <= other.left ||
            one.top >= other.bottom ||
            one.bottom <= other.top;
          return isApart ? [] : [pair.map((it) => it.id || it.textContent).join(" and ")];
        };
        const isCovered = (control: Element) => {
          control.scrollIntoView({ block: "nearest" });
          const { x, y, width, height } = control.getBoundingClientRect();
          return !control.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        };
        const all = [...document.querySelectorAll("header, main, footer button, footer p, #corner button")];
        return [
          ...all.flatMap((one, nth) => all.slice(0, nth).flatMap((other) => overlap(one, other))),
          ...overlap(stick!, vote!),
          ...[...document.querySelectorAll("#vote button, #welcome :is(input, button)")]
            .filter(isCovered)
            .map((it) => it.outerHTML),
        ];
      });
      expect(faults, `${width} by ${height}`).toEqual([]);
    }
  },
);

test("Surf on open ground gives the reason, and the fan stays where they are", async () => {
  const page = await visit("name=Gus&area=180,140,181,141");
  const before = await whoIs(page);
  await page.getByRole("button", { name: "Surf" }).click();
  await page.getByText("Too few people are close enough").waitFor();
  await page.locator("#notice").waitFor({ state: "hidden" });
  expect(await page.locator("button.on").count()).toBe(0);
  expect(metres(before, await whoIs(page))).toBeLessThan(0.05);
});

test.for([true, false])("at 320 px every button is on the screen (touch: %s)", async (hasTouch) => {
  const page = await visit("role=performer", await newBrowser({ hasTouch, isMobile: hasTouch }));
  await whoIs(page);
  const cutOff = await page.locator(":not(#tags) > button:visible").evaluateAll((buttons) =>
    buttons.flatMap((button) => {
      const { left, top, right, bottom } = button.getBoundingClientRect();
      return left < 0 || top < 0 || right > innerWidth || bottom > innerHeight ? [button.textContent] : [];
    }),
  );
  expect(cutOff).toEqual([]);
  expect(await page.getByText(/runs past the ring.*to look/).isVisible()).toBe(hasTouch);
});
