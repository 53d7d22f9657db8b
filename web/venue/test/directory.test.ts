import { expect, test } from "vitest";
import type { News } from "../src/net/link.js";
import { Directory } from "../src/play/directory.js";

const connected = (cluster: string): News => ({
  kind: "connected",
  body: 1,
  cluster,
  resumed: false,
  gate: "a:1",
  transport: "WebSocket",
});

test("names are kept through a new join, unless the cluster is another", () => {
  const asked: number[] = [];
  const directory = new Directory({ who: (body) => asked.push(body), follow: () => {} });
  directory.hear(connected("c1"));
  directory.hear({ kind: "person", body: 7, person: { player: 70n, name: "Ada" } } as News);
  directory.hear(connected("c1"));
  expect(directory.who(7)?.name).toBe("Ada");
  directory.hear(connected("c2"));
  expect([directory.who(7), asked]).toEqual([undefined, [7]]);
});
