import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { Client, dial, viewOf } from "quayside-client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { issueTicket } from "../client/examples/login.js";
import { BUILD, Demo, PATIENCE_MS } from "./demo.js";

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
let demo: Demo;
beforeAll(async () => void (demo = await Demo.start(0)));
afterAll(() => demo?.stop());

async function accepted(client: Client): Promise<number> {
  for (;;) {
    const answer = await client.act({ pace: 1 });
    if (answer.answer === "Accepted") return answer.tick;
  }
}

test.each([
  ["TypeScript", process.execPath, [join(import.meta.dirname, "../client/examples/walk.js")], 1],
  ["Rust", join(BUILD, "examples/walk"), [], 2],
])("the %s example joins, walks and leaves", async (_, program, script, player) => {
  // A cluster that has only just started is no fault of the example's.
  await (await Client.join(await demo.admit(100 + player))).leave();
  const { gates, certificates, ticket } = await demo.admit(player);
  const { stdout } = await promisify(execFile)(program, [...script, gates[0]!, certificates![0]!, ticket]);
  expect(stdout).toMatch(/^a second later I am at \D?\d/);
});

test("the request in docs/tickets.md gets an admission from the demo", async () => {
  const admission = await (await fetch(`${demo.url}/api/admission`, { method: "POST" })).json();
  await (await Client.join(admission)).leave();
});

test("a ticket from the example login service lets its holder in, where it says", async () => {
  const key = readFileSync(join(demo.folder, "keys/tickets.key"), "utf8");
  const client = await Client.join({ ...(await demo.admit(0)), ticket: issueTicket(key, 7n, "west") });
  const { sections } = await client.next("frame", (it) => it.sections.some((it) => it.section === "Own"));
  expect(sections.find((it) => it.section === "Own")!.views[0]!.x / 128).toBeLessThan(65);
  await client.leave();
});

test("a performer's cue reaches a fan, who can look them up and follow them, but give none", async () => {
  const key = readFileSync(join(demo.folder, "keys/tickets.key"), "utf8");
  const ticket = issueTicket(key, 8n, "west", { role: "performer", name: "Zoë <b>", look: "hat" });
  const [singer, fan] = [
    await Client.join({ ...(await demo.admit(0)), ticket }),
    await Client.join(await demo.admit(9)),
  ];
  const heard = fan.next("cue", ({ cue }) => cue.topic === "solo");
  await expect(fan.cue({ topic: "solo" })).rejects.toThrow("Only a performer");
  await expect(singer.cue({ topic: "solo", data: "é".repeat(201) })).rejects.toThrow("at most 400");
  const number = await singer.cue({ topic: "solo", data: "é".repeat(200) });
  expect((await heard).cue).toMatchObject({ number, by: singer.body, data: "é".repeat(200) });

  const player = await singer.numberOf("8");
  expect(await fan.who(singer.body!)).toEqual({
    player,
    role: "performer",
    name: "Zoë <b>",
    look: "hat",
  });
  fan.follow([player]);
  expect((await fan.next("following")).friends).toEqual([{ player, body: singer.body }]);
  await Promise.all([singer.leave(), fan.leave()]);
});

test("a performer's stream reaches a fan, who can send none", async () => {
  const key = readFileSync(join(demo.folder, "keys/tickets.key"), "utf8");
  const ticket = issueTicket(key, 85n, "west", { role: "performer", passes: ["pass3"] });
  const singer = await Client.join({ ...(await demo.admit(0)), ticket });
  const fan = await Client.join(await demo.admit(86));
  expect(() => fan.stream(Uint8Array.of(1))).toThrow("Only a performer");
  expect(() => singer.stream(new Uint8Array(0))).toThrow("1 to 256");
  expect(() => singer.stream(new Float32Array(65))).toThrow("cannot be 260");
  expect(() => singer.stream([1] as never)).toThrow(TypeError);
  const sending = setInterval(() => singer.stream(Uint16Array.of(9, 0x0201, 9).subarray(1, 2)), 66);
  const sample = await fan.next("sample").finally(() => clearInterval(sending));
  expect(sample).toMatchObject({ body: singer.body, bytes: Uint8Array.of(1, 2) });
  await Promise.all([singer.leave(), fan.leave()]);
});

test("a performer whose ticket is renewed as a fan's is shown out, though their gate is sound", async () => {
  const [key, admission] = [readFileSync(join(demo.folder, "keys/tickets.key"), "utf8"), await demo.admit(0)];
  const singer = await Client.join({
    ...admission,
    ticket: issueTicket(key, 81n, "west", { role: "performer" }),
  });
  singer.admission = { ...admission, ticket: issueTicket(key, 81n, "west") };
  expect((await singer.next("ended")).reason).toBe("ShownOut");
  const fan = await Client.join(singer.admission);
  await expect(fan.cue({ topic: "solo" })).rejects.toThrow("Only a performer");
  await fan.leave();
});

test("a fan whose ticket is renewed as a spectator's is shown out, and their body goes", async () => {
  const [key, admission] = [readFileSync(join(demo.folder, "keys/tickets.key"), "utf8"), await demo.admit(0)];
  const as = (role: string) => ({ ...admission, ticket: issueTicket(key, 84n, "west", { role }) });
  const fan = await Client.join(as("fan"));
  const { body } = fan;
  fan.admission = as("spectator");
  expect((await fan.next("ended")).reason).toBe("ShownOut");
  const again = await Client.join(as("fan"));
  expect(again.body).not.toBe(body);
  await again.leave();
});

test("a performer who shows no new ticket loses the stage with the old one, and one who does keeps it", async () => {
  const [key, admission] = [readFileSync(join(demo.folder, "keys/tickets.key"), "utf8"), await demo.admit(0)];
  const until = (player: bigint, exp: number) => {
    const claims = { role: "performer", exp };
    return { ...admission, ticket: issueTicket(key, player, "west", claims) };
  };
  // Later than a join gives up.
  const exp = Math.floor(Date.now() / 1000) + 12;
  const [honest, demoted] = await Promise.all([
    Client.join(until(82n, exp)),
    Client.join(until(83n, exp + 2)),
  ]);
  honest.admission = until(82n, exp + 3600);
  expect((await demoted.next("ended")).why).toContain("has expired");
  await expect(Client.join(demoted.admission)).rejects.toThrow("has expired");
  await honest.cue({ topic: "bow", lasts: 0 });
  await honest.leave();
});

test("a forged ticket is refused with a sentence that says what to do", async () => {
  const [admission, other] = [await demo.admit(3), await demo.admit(4)];
  const ticket = admission.ticket.replace(/[^.]+$/, other.ticket.split(".")[2]!);
  await expect(Client.join({ ...admission, ticket })).rejects.toThrow("Sign in again");
});

test("a gate whose certificate is not the pinned one is never opened", async () => {
  const { gates, certificates } = await demo.admit(5);
  await (await Client.join(await demo.admit(5))).leave();
  const opens = (certificates: string[]) =>
    new Promise((resolve) => {
      const listener = {
        opened: () => (line.close(), resolve(true)),
        received() {},
        closed: () => resolve(false),
      };
      const line = dial({ gate: gates[0]!, certificates, plainWebSocket: false }, listener);
    });
  expect(await Promise.all([certificates!, ["00".repeat(32)], []].map(opens))).toEqual([true, false, false]);
});

test("Node is shown the certificate that it has pinned, though the gates' present one is another", async () => {
  const admission = await demo.admit(10);
  await (await Client.join(admission)).leave();
  const coming: string[] = await (await fetch(`http://${admission.gates[0]}/certificates`)).json();
  expect(coming[0]).toBe(admission.certificates![0]);
  const certificates = [coming[36]!.toUpperCase()];
  await (await Client.join({ ...(await demo.admit(11)), certificates, plainWebSocket: false })).leave();
});

test.each(["SIGKILL", "SIGTERM"] as const)(
  "after %s to its gate a client keeps its body and gets every answer",
  async (signal) => {
    const client = new Client(await demo.admit(6));
    const { gate, body } = await client.next("connected");
    await accepted(client);

    const back = client.next("connected");
    demo.signalGate(gate, signal);
    const answers = await Promise.all(Array.from({ length: 100 }, () => client.act({ jump: true })));
    expect(await back).toMatchObject({ body, resumed: true });
    expect(new Set(answers.map((it) => it.number)).size).toBe(100);
    expect(answers.map((it) => it.answer)).not.toContain("TooOldToTell");

    for (const tick = await accepted(client); ;) {
      const final = (await client.next("frame")).sections.find((it) => it.section === "Final");
      const found = final && final.tick >= tick && (await client.exact(final.tick, body));
      if (!found || found.finding !== "Found") continue;
      expect([found.digest, viewOf(found.state)]).toEqual([final.digest, final.views[0]]);
      expect(found.state.lastInput).toBeGreaterThan(101);
      return client.leave();
    }
  },
);
