"""The jobs of `./test`. Tests are found, not listed: in Cargo's test programs, in web/, and in audit/quick.txt."""

import json
import os
import re
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from .scheduler import Job, Kind
from .times import Times

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).absolute()
WEB = Path("web").absolute()
TIMES = Times(Path(__file__).with_name("times.txt"))
# The crates whose tests use no clock, socket or sync. Every other crate's tests are taken to run in real time.
ONLY_COMPUTE = set(
    "archive cluster consensus director formats gate history import log placement rules sim simulator wire world".split()
)
# The most cores for a real-time job. A cluster that is short of them rightly shuts its doors, and a browser draws without a GPU.
UNIT_CORES, CLUSTER_CORES, BROWSER_CORES = 2, 4, 8


@dataclass(frozen=True)
class Suite:
    # The parts to run, each with words of which a job's name must have one. It is empty for all of them.
    chosen: Mapping[str, Sequence[str]]
    is_quick: bool = False
    rounds: int = 1

    def wants(self, part: str) -> bool:
        return part in self.chosen if self.chosen else not self.is_quick

    def pick(self, job: Job, least_cores: int = UNIT_CORES) -> list[Job]:
        """The job once for each round, if it has been chosen."""
        job = TIMES.fit(job, least_cores)
        words = self.chosen.get(job.part, [""])
        is_picked = (job.part in self.chosen or not self.chosen) and any(word in job.name for word in words)
        return [replace(job) for _ in range(self.rounds * is_picked)]

    def jobs(self) -> Iterator[Job]:
        everything = ["--workspace", "--bins", "--examples", "--tests", "--message-format", "json-render-diagnostics"]
        yield Job("build", "", Kind.BUILD, ["cargo", "build", "--locked", *everything], then=self.rust_jobs)
        yield from self.pick(Job("tools", "", Kind.COMPUTE, ["python3", "-m", "unittest", "discover", "tools"]))
        yield from self.web_jobs()
        yield from self.release_jobs()
        if self.is_quick:
            yield Job("seeds", "", Kind.COMPUTE, [TARGET / "debug/hunt", "0", "30"], after=["build"])
        if self.wants("doc-tests"):
            yield Job("doc-tests", "", Kind.BUILD, ["cargo", "test", "--workspace", "--locked", "--doc"], after=["build"])
        if self.wants("s3"):
            yield Job("s3-set-up", "", Kind.BUILD, ["tools/test-s3", "--set-up"])
            yield from self.pick(Job("s3", "", Kind.REAL_TIME, ["tools/test-s3"], cores=UNIT_CORES, after=["build", "s3-set-up"]))
        if os.environ.get("QUAYSIDE_LINT"):
            # In a build folder of its own, as cargo locks one.
            for name in output_of("tools/lint", "--list").split():
                yield Job("lint", name, Kind.BUILD, ["tools/lint", name], environment={"CARGO_TARGET_DIR": f"{TARGET}/lint"})

    def rust_jobs(self, built: str) -> Iterator[Job]:
        for line in built.splitlines():
            made = json.loads(line) if line.startswith('{"reason":') else {}
            if made.get("executable") and made["profile"]["test"]:
                folder = Path(made["manifest_path"]).parent
                part = made["target"]["name"] if made["target"]["kind"] == ["test"] else folder.name
                for job in self.jobs_of_program(part, made["executable"], folder):
                    yield from self.pick(job)

    def jobs_of_program(self, part: str, program: str, folder: Path) -> Iterator[Job]:
        names = re.findall(r"^(.*): test$", output_of(program, "--list", "--format", "terse"), re.M)
        if self.is_quick and part in ("simulator", "processes"):
            names = [name for name in names if part == "processes" and name.startswith(("players::", "usage::"))]
        kind = Kind.COMPUTE if part in ONLY_COMPUTE else Kind.REAL_TIME
        cores = CLUSTER_CORES if part == "processes" else UNIT_CORES
        for name in names:
            yield Job(part, name, kind, [program, "--exact", name], folder, cores=cores, must_say="test result: ok.")

    def web_jobs(self) -> Iterator[Job]:
        vitest = [str(WEB / "node_modules/.bin/vitest"), "run", "--no-cache"]
        job = Job("web", "", Kind.REAL_TIME, [], WEB, {"QUAYSIDE_BUILD": f"{TARGET}/debug"}, after=["build"])
        # One of these repeats what a test of the Rust client has recorded.
        units = [*vitest, "--exclude", "test/**"]
        yield from self.pick(replace(job, name="units", command=units, cores=UNIT_CORES, after=["build", "client"]))
        for file in [] if self.is_quick else sorted((WEB / "test").rglob("*.test.ts")):
            name = str(file.relative_to(WEB / "test"))
            cores = BROWSER_CORES if re.search("chromium|firefox", file.read_text(), re.I) else CLUSTER_CORES
            # The tutorial fetches a compiler.
            own = replace(job, name=name, cores=cores, needs_internet=name == "tutorial.test.ts")
            yield from self.pick(replace(own, command=[*vitest, "--dir", "test", name]), cores - 2)

    def release_jobs(self) -> Iterator[Job]:
        if self.wants("release-bits"):
            # The world's pinned digests, as an optimised build computes them. Cargo tests a release with this profile's
            # settings anyway, and the release's own folder is locked by its build.
            pinned = ["cargo", "test", "--profile", "plugin", "--locked", "-p", "quayside-world", "--lib", "tests::pinned"]
            yield Job("release-bits", "", Kind.BUILD, pinned)
        if not any(map(self.wants, ["release", "packages", "audit"])):
            return
        if subprocess.run(["git", "ls-files", "--error-unmatch", "Cargo.toml"], capture_output=True).returncode == 0:
            yield Job("release", "", Kind.BUILD, ["tools/release"])
            yield from self.pick(Job("release-files", "", Kind.BUILD, ["tools/test-release"]))
            # Each package of the release, installed into an empty project. One of them is compiled there.
            packaged = Job("packages", "", Kind.REAL_TIME, ["npm", "run", "packaged"], WEB, {"QUAYSIDE_DIST": f"{TARGET}/dist"})
            yield from self.pick(replace(packaged, cores=BROWSER_CORES, needs_internet=True, after=["release"]), CLUSTER_CORES)
        else:
            yield Job("release", "", Kind.BUILD, ["cargo", "build", "--release", "--locked", "-p", "quayside"])
            yield Job("packages", "", Kind.COMPUTE, ["echo", "SKIPPED: a release is made only from a git checkout"])
        if self.wants("audit"):
            yield Job("audit-set-up", "", Kind.BUILD, ["audit/run", "quick", "--list"], then=self.audit_jobs)

    def audit_jobs(self, listed: str) -> Iterator[Job]:
        program = ["--program", f"{TARGET}/release/quayside"]
        show = ["audit/run", "--safety", "--seed", os.environ.get("AUDIT_SEED", "1"), *program]
        job = Job("audit", "show", Kind.REAL_TIME, show, cores=CLUSTER_CORES, after=["release"])
        yield from self.pick(job, CLUSTER_CORES)
        for name, cores in re.findall(r"^(\S+) wants (\d+) cores$", listed, re.M):
            story = ["audit/run", "quick", "--only", name, *program]
            least_cores = UNIT_CORES if int(cores) <= CLUSTER_CORES else int(cores)
            yield from self.pick(replace(job, name=name, command=story, cores=int(cores)), least_cores)


def output_of(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
