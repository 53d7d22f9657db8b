import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { BUILD, PATIENCE_MS } from "./demo.js";

const REPOSITORY = join(import.meta.dirname, "../..");
const SAFETY = ["P1", "P2", "P5", "P6", "P8", "P10", "P11"];

/** The page's blocks as one script, with three changes. */
function script(): string {
  const page = readFileSync(join(REPOSITORY, "docs/tutorial.md"), "utf8");
  const [build, ...blocks] = Array.from(page.matchAll(/^```sh\n(.*?)^```$/gms), (found) => found[1]!);
  // The program has been built already.
  expect(build).toBe("./show\n");
  return (
    blocks
      .join("")
      // Somebody may be following the tutorial on this computer.
      .replaceAll("127.0.0.", `127.${randomInt(100, 255)}.${randomInt(255)}.`)
      // On a busy computer a rehearsal misses deadlines. Its report is read for safety instead.
      .replace(/^quayside rehearse .*/m, "$& || [ $? = 1 ]")
  );
}

/** Stands for a repository in which `./show` has been run. */
function builtRepository(folder: string): string {
  const repository = join(folder, "quayside");
  mkdirSync(join(repository, "target"), { recursive: true });
  symlinkSync(BUILD, join(repository, "target/release"));
  for (const name of ["web", "rules"]) symlinkSync(join(REPOSITORY, name), join(repository, name));
  return repository;
}

test(
  "the tutorial's commands take a stranger from nothing to five machines",
  { timeout: 2 * PATIENCE_MS },
  async () => {
    const folder = mkdtempSync(join(tmpdir(), "quayside-tutorial-"));
    const read = (name: string) => readFileSync(join(folder, "my-show", name), "utf8");
    const shell = spawn("bash", ["-e", "-c", script()], { cwd: builtRepository(folder), detached: true });
    let said = "";
    [shell.stdout, shell.stderr].forEach((stream) => stream.on("data", (words) => (said += words)));
    onTestFinished(({ task }) => {
      if (task.result?.state === "fail") console.error(said);
      // The shell leads a group of its own, and a cluster's parts die with whoever started them.
      try {
        process.kill(-shell.pid!, "SIGKILL");
      } catch {}
      rmSync(folder, { recursive: true, maxRetries: 10 });
    });
    expect(await once(shell, "close")).toEqual([0, null]);

    // Ada walked in the foyer twice: on one computer, and on five machines of which one was dead.
    expect(said.match(/A second later I am at [\d.]+, 2[4-9]\.\d/g)).toHaveLength(2);
    expect(said).toMatch(/machine 4 +unreachable/);
    expect(said).toMatch(/play +http:\S+\/venue\//);
    expect(said).toMatch(/Play at http:\S+\/venue\//);
    expect(said).toMatch(/announcement +\{"text": "Good evening!"\}/);
    expect(said).toContain('in item 1 of 2, "Opener"');
    expect(said).toMatch(/The rules \w+ are in the log/);
    expect(said).toContain('"mismatches":0');
    expect(said).toMatch(/end of kill \w+-\d, /);
    const { violations } = JSON.parse(read("rehearsal/report.json"));
    expect(violations).toMatchObject(Object.fromEntries(SAFETY.map((promise) => [promise, 0])));
  },
);
