import { expect, test } from "vitest";
import { Client } from "../src/index.js";
import { readHash } from "../src/line/pins.js";

const pairs = Array<string>(32).fill("AB");

test.each([pairs.join(""), pairs.join(":"), pairs.join(" "), `sha256 Fingerprint=${pairs.join(":")}\n`])(
  "a hash is read as tools print it: %s",
  (text) => expect(readHash(text)).toBe("ab".repeat(32)),
);

test("what is no SHA-256 is named before any gate is dialled", async () => {
  const sha1 = pairs.slice(0, 20).join(":");
  await expect(Client.join({ ticket: "t", gates: ["127.0.0.1:1"], certificates: [sha1] })).rejects.toThrow(
    sha1,
  );
});
