// Installs each package that tools/release has made into an empty project, as its README says, and joins the released program with it.
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { type Admission, Client } from "quayside-client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { issueTicket } from "../client/examples/login.js";
import { Demo, PATIENCE_MS } from "./demo.js";

const SOURCE = join(import.meta.dirname, "../..");
const DIST = process.env.QUAYSIDE_DIST ?? join(SOURCE, "target/dist");
/** More than frames show one by one, so that some can come only with the whole crowd. */
const BOTS = 400;
const WALKED = /^a second later I am at \D?\d/;

vi.setConfig({ testTimeout: PATIENCE_MS, hookTimeout: PATIENCE_MS });
const work = mkdtempSync(join(tmpdir(), "quayside-packages-"));
let demo: Demo;

/** Starts a script in a project's folder. What it runs last takes its place, so that a time-out ends that. */
function start(project: string, script: string, ...words: string[]) {
  const whole = `set -euo pipefail; mkdir -p ${project}; cd ${project}\n${script}`;
  const options = { cwd: work, env: { ...process.env, SOURCE, DIST }, timeout: 4 * PATIENCE_MS };
  return promisify(execFile)("bash", ["-c", whole, "-", ...words], options);
}
const run = async (...all: Parameters<typeof start>) => (await start(...all)).stdout;
const wordsOf = (it: Admission) => [it.gates.join(), it.certificates![0]!, it.ticket];
const key = () => readFileSync(join(demo.folder, "keys/tickets.key"), "utf8");

beforeAll(async () => {
  // It is slow, so it goes on beside the other builds. It ends before the cluster starts, which needs the cores.
  // With the release's own lock file, so that the test needs no network, and no new version of a library can fail it.
  const rustBuild = run(
    "rust",
    `
    mkdir quayside && tar xf "$DIST"/quayside-rust-*.tar.gz -C quayside --strip-components 1
    cargo new --quiet --vcs none game && cd game
    cp ../quayside/Cargo.lock . && cp ../quayside/crates/client/examples/walk.rs src/main.rs
    cargo add --quiet --offline --path ../quayside/crates/client
    cargo add --quiet --offline tokio@1 --features macros,rt
    CARGO_PROFILE_DEV_DEBUG=false exec cargo build --quiet --offline --target-dir target`,
  );
  rustBuild.catch(() => {});
  await run(
    "program",
    `(cd "$DIST"; sha256sum -c SHA256SUMS); tar xf "$DIST"/quayside-[0-9]*.tar.gz --strip-components 1`,
  );
  await run(
    "c",
    `
    tar xf "$DIST"/quayside-c-*.tar.gz --strip-components 1
    flags="-Wall -Wextra -Werror $(PKG_CONFIG_PATH=lib/pkgconfig pkg-config --cflags --libs quayside) -Wl,-rpath,$PWD/lib"
    cc examples/walk.c $flags -o walk
    cc "$SOURCE/crates/c/src/tests/boundary.c" $flags -o boundary`,
  );
  await run(
    "unity",
    `
    tar xf "$DIST"/org.quayside.client-*.tgz
    cp package/Plugins/Linux/*/*.so .
    mcs -warnaserror -unsafe -optimize -target:library -out:Quayside.dll package/Runtime/*.cs
    for file in package/Samples~/Walk/Walk.cs "$SOURCE"/unity/Tests~/*.cs; do
      mcs -r:Quayside.dll "$file" -out:"$(basename "$file" .cs).exe"
    done`,
  );
  await rustBuild;
  demo = await Demo.start(BOTS, 2, join(work, "program/quayside"));
  // A cluster that has only just started is no fault of a package's.
  await demo.untilCalm();
  await (await Client.join(await demo.admit(100))).leave();
}, 5 * PATIENCE_MS);
afterAll(() => Promise.allSettled([demo?.stop()]).then(() => rmSync(work, { recursive: true })));

test.concurrent("the npm package joins from an empty project", async () => {
  const script = `
    echo '{"type": "module"}' >package.json
    npm install --silent --no-audit --no-fund --prefer-offline "$DIST"/quayside-client-*.tgz
    cp "$SOURCE/web/client/examples/walk.js" .
    exec node walk.js "$@"`;
  const admission = await demo.admit(1);
  expect(await run("npm", script, ...wordsOf({ ...admission, gates: [admission.gates[0]!] }))).toMatch(
    WALKED,
  );
});

test.concurrent.for([
  ["c", "./walk", 3],
  ["unity", "mono Walk.exe", 4],
] as const)("the %s package's example joins, walks and leaves", async ([project, program, player]) => {
  expect(await run(project, `exec ${program} "$@"`, ...wordsOf(await demo.admit(player)))).toMatch(WALKED);
});

test.concurrent.for([
  ["no call waits for a thread that is stuck", "stuck"],
  ["bad arguments are refused", "arguments"],
  ["a panic ends only the session", "panic"],
])("in C, %s", async ([, check]) => {
  await run("c", `exec ./boundary ${check} "$@"`, ...wordsOf(await demo.admit(5)));
});

test.concurrent("C#'s types are laid out as the header's, and Unity would see each file", async () => {
  const assertions = await run(
    "unity",
    "mono Layout.exe | tee layout.c; cc -fsyntax-only -I../c/include layout.c",
  );
  expect(assertions).toContain("offsetof(QuaysideEvent, text)");
  await run(
    "unity",
    `for file in package/Runtime/*.{cs,asmdef} package/Plugins/*/*/*.so; do grep guid "$file.meta"; done`,
  );
});

test.concurrent("in C#, a performer plays among the whole crowd, and frames allocate nothing", async () => {
  // The bots have the low numbers.
  const ticket = issueTicket(key(), 9006n, "west", { role: "performer", name: "Zoë", look: "hat" });
  const words = wordsOf({ ...(await demo.admit(0)), ticket });
  const said = await run("unity", `LC_ALL=C.UTF-8 exec mono Play.exe "$@"`, ...words, String(BOTS));
  expect(said.trim().split("\n")).toEqual([
    "renew Ok",
    "person 7 Zoë hat",
    "friend True",
    "a cue with a NUL: BadArgument",
    "half a pair: BadArgument, too fast: BadArgument",
    "cue solo é 30",
    "frames allocated 0 bytes; the counter sees an object: True",
    "stage at 2; a floor outside: False",
    "last: Left TurnedAway Ended Panicked",
  ]);
});

test.concurrent("the image is one file system in which the program finds all that it needs", async () => {
  // No container is started. The image's own loader runs the program, and says where it found each library.
  const [config, libraries, version] = (
    await run(
      "image",
      `
    tar xf "$DIST"/*.oci.tar && mkdir root
    for blob in blobs/sha256/*; do if gzip -t "$blob" 2>/dev/null; then tar xf "$blob" -C root; fi; done
    test -s root/etc/ssl/certs/ca-certificates.crt
    grep -h Entrypoint blobs/sha256/* -I; echo @
    folders=$(find root -name '*.so*' -printf '%h:')
    load() { $(find root -name 'ld-*.so*') --library-path "$folders" "$@"; }
    load --list root/usr/local/bin/quayside; echo @
    GLIBC_TUNABLES= load root/usr/local/bin/quayside --version`,
    )
  ).split("@\n");
  expect(JSON.parse(config!).config).toMatchObject({ User: "7400:7400", Entrypoint: ["quayside"] });
  expect(libraries).toMatch(/libc\.so\S* => root\//);
  expect(libraries).not.toContain("=> /");
  expect(version).toMatch(/^quayside \d/);
});

test("in C, every input is answered once while all gates are killed, after the first ticket has expired", async () => {
  const [admission, exp] = [await demo.admit(0), Math.ceil(Date.now() / 1000) + 12];
  const [first, next] = [
    issueTicket(key(), 9008n, "west", { exp } as object),
    issueTicket(key(), 9008n, "west"),
  ];
  const words = [...wordsOf({ ...admission, ticket: first }), String(BOTS), next];
  const playing = start("c", `exec ./boundary gates "$@"`, ...words);
  await Promise.race([once(playing.child.stdout!, "data"), playing]);
  await vi.waitUntil(() => Date.now() / 1000 > exp + 1, PATIENCE_MS);
  await expect(Client.join({ ...admission, ticket: first })).rejects.toThrow("Sign in again");
  for (const gate of admission.gates) demo.signalGate(gate, "SIGKILL");
  expect((await playing).stdout).toBe("everyone is here\n");
});

test("the Rust package joins from an empty project", async () => {
  // The last test has killed every gate.
  await demo.untilCalm();
  const all = await demo.admit(2);
  const admission = { ...all, gates: [all.gates[0]!] };
  // The example gives up on a gate that is still starting again.
  const scout = new Client({ ...admission, ticket: (await demo.admit(101)).ticket });
  await scout.next("connected").finally(() => scout.close());
  expect(await run("rust", `exec game/target/debug/game "$@"`, ...wordsOf(admission))).toMatch(WALKED);
});
