// Ids as login services write them, in the client and the console, and what a client is told of a bad ticket.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import type { Browser } from "playwright-core";
import { Client } from "quayside-client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { launchChromium } from "./chromium.js";
import { Demo, PATIENCE_MS, PROGRAM } from "./demo.js";
import { eventually, openPage, press } from "./pages.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo, browser: Browser;
beforeAll(async () => {
  [demo, browser] = await Promise.all([Demo.start(0), launchChromium()]);
});
afterAll(() => Promise.all([browser?.close(), demo?.stop()]));

function ticketFor(id: string, ...more: string[]): string {
  const config = join(demo.folder, "cluster.toml");
  return execFileSync(PROGRAM, ["ticket", "--config", config, "--player", id, ...more], { encoding: "utf8" });
}

async function enter(ticket: string): Promise<Client> {
  const client = await Client.join({ ...(await demo.admit(0)), ticket });
  onTestFinished(() => client.close());
  return client;
}

test("friends are followed by id or by number, also before they come, and the latest call holds", async () => {
  const [seven, bond] = [
    await enter(ticketFor("7", "--may-find", "007", "--may-find", "zoë@example.com")),
    await enter(ticketFor("007", "--may-find-all")),
  ];
  seven.follow(["007", "zoë@example.com", "7"]);
  const { friends } = await seven.next("following");
  expect(friends.map((it) => it.body)).toEqual([bond.body, 0, seven.body]);
  expect(friends[2]!.player).toBe((await bond.who(seven.body!))!.player);

  const hasCome = seven.next("following", (it) => it.friends[1]!.body !== 0);
  const zoe = await enter(ticketFor("zoë@example.com"));
  const player = await bond.numberOf("zoë@example.com");
  expect((await hasCome).friends[1]).toEqual({ player, body: zoe.body });
  expect(await seven.who(zoe.body!)).toEqual({ player, role: "fan", name: "", look: "" });

  bond.follow(["auth0|abc"]);
  bond.follow([7n]);
  const told: bigint[][] = [];
  bond.subscribe((it) => it.kind === "following" && told.push(it.friends.map((friend) => friend.player)));
  for (const id of ["auth0|abc", "later", "later still"]) await bond.numberOf(id);
  await eventually(() => told).toEqual([[7n]]);
});

test("text is an id and a bigint is a number, whoever of the two is inside", async () => {
  const fan = await enter(ticketFor("9", "--may-find-all"));
  const hers = await fan.numberOf("ada");
  const [lookalike, his] = [await enter(ticketFor(String(hers))), await fan.numberOf(String(hers))];
  const friends = (herBody: number) => [
    { player: his, body: lookalike.body },
    { player: hers, body: herBody },
  ];
  fan.follow([String(hers), hers]);
  expect((await fan.next("following", (it) => it.friends[0]!.body !== 0)).friends).toEqual(friends(0));

  const hasCome = fan.next("following");
  const [ada, latecomer] = [await enter(ticketFor("ada")), await enter(ticketFor("10", "--may-find-all"))];
  expect((await hasCome).friends).toEqual(friends(ada.body!));
  latecomer.follow([String(hers), hers]);
  const told = await latecomer.next("following", (it) => it.friends[1]!.body !== 0);
  expect(told.friends).toEqual(friends(ada.body!));
});

test.each(["..", "<b>a/b?c=d&e+f%41</b>", "x".repeat(255)])(
  "the console finds, bans and unbans id %#",
  async (id) => {
    const ended = (await enter(ticketFor(id, "--name", "Eve"))).next("ended");
    const page = await openPage(browser, `${demo.url}/console/#${demo.token}`);
    await page.getByText("you are the operator").waitFor();
    await page.fill("#search", `#${id}`);
    await press(page, `Eve #${id}`);
    await press(page, "Ban");
    await press(page, "Ban them");
    expect((await ended).reason).toBe("Banned");
    expect(await demo.ask("v1/bans")).toMatchObject([{ player: id }]);

    await page.getByText("Banned", { exact: true }).click();
    await press(page, "Unban");
    await press(page, "Unban them");
    await page.getByText("may come in again").waitFor();
    await enter(ticketFor(id));
  },
);

test("a space at the end of a search is part of an id only if somebody has that id", async () => {
  for (const [id, name] of Object.entries({ kim: "Kim", "kim ": "Lookalike", lee: "Lee" }))
    await enter(ticketFor(id, "--name", name));
  await eventually(() => demo.ask("v1/players?player=lee")).toHaveLength(1);
  const page = await openPage(browser, `${demo.url}/console/#${demo.token}`);
  await page.getByText("you are the operator").waitFor();
  for (const [typed, name] of Object.entries({ "#kim": "Kim", "#kim ": "Lookalike", "#lee ": "Lee" })) {
    await page.fill("#search", typed);
    expect(await page.innerText("#found bdi")).toBe(name);
  }
});

test("a refused ticket's error has the gate's reason, however long the ticket is", async () => {
  await expect(enter(ticketFor("8", "--valid-s", "0"))).rejects.toThrow("`exp`");
  for (const ticket of ["x".repeat(2_000), "🎸".repeat(50_000)])
    await expect(enter(ticket)).rejects.toThrow("longer than 900 bytes");
});
