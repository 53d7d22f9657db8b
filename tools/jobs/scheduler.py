"""Runs jobs on the cores that this process may use, longest first. It knows nothing of what they test."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

# Only so that a test that hangs is named. The longest takes ten minutes to give up.
REAL_TIME_LIMIT_S = 1200
POLL_S = 0.01


class Kind(Enum):
    # Writes a great deal. A log's sync would wait behind that, so no real-time job starts until every build has ended.
    BUILD = "build"
    # Uses real clocks, sockets or disks. It gets cores that no other such job has, and a network and a temporary folder.
    REAL_TIME = "real time"
    # Only computes. It runs on every core at Linux's idle priority, so the kernel stops it as soon as another job wakes.
    COMPUTE = "compute"


@dataclass(frozen=True, eq=False)
class Job:
    # The part of the suite that it belongs to, and which of that part's jobs it is.
    part: str
    name: str
    kind: Kind
    command: Sequence[str | Path]
    folder: Path = Path()
    environment: Mapping[str, str] = field(default_factory=dict)
    # How long it is expected to take. The longest starts first, after those that others wait for.
    length_s: float = 0
    # How many a real-time job gets, if there are so many.
    cores: int = 0
    # For a real-time job that installs from a registry. It shares the machine's network, with no other job.
    needs_internet: bool = False
    # The parts whose jobs must have ended. If one of those is a build that failed, this job is not run.
    after: Sequence[str] = ()
    # What its output must hold for it to pass. A test that ends its own process with 0 has not passed.
    must_say: str = ""
    # Finds more jobs in this one's output, if it has passed.
    then: Callable[[str], Iterable["Job"]] | None = None

    def __str__(self) -> str:
        return f"{self.part} {self.name}".strip()


@dataclass(frozen=True)
class Ended:
    job: Job
    passed: bool
    output: str
    # From the scheduler's start.
    began_s: float
    ended_s: float
    processor_s: float

    @property
    def wall_s(self) -> float:
        return self.ended_s - self.began_s


@dataclass(frozen=True)
class Running:
    job: Job
    process: subprocess.Popen[bytes]
    own_cores: frozenset[int]
    scratch: Path | None
    log: Path
    began_s: float


def own_network() -> list[str]:
    """The words that run a command in a network of its own. There are none if the kernel gives no namespaces."""
    # Root keeps its other users, whom some tests need.
    words = ["unshare", "--net", *["--map-root-user"] * (os.getuid() != 0), "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    with contextlib.suppress(OSError):
        if subprocess.run([*words, "true"], capture_output=True).returncode == 0:
            return words
    return []


class Scheduler:
    def __init__(self, logs: Path, tell: Callable[[Ended], None]) -> None:
        self.logs, self.tell = logs, tell
        self.cores = frozenset(os.sched_getaffinity(0))
        self.own_network = own_network()
        self.waiting: list[Job] = []
        self.running: dict[int, Running] = {}
        self.failed_builds: set[str] = set()
        self.is_synced = False
        self.started = time.monotonic()

    def run(self, jobs: Iterable[Job]) -> None:
        """Returns once all have ended. If it is interrupted, it ends those that are running, which fail."""
        self.add(jobs)
        try:
            while self.waiting or self.running:
                while job := self.next_job():
                    self.start(job)
                assert self.running or not self.waiting, f"{self.waiting[0]} waits for a job that waits for it"
                while self.running and not self.reap():
                    time.sleep(POLL_S)
        finally:
            self.stop()

    def now_s(self) -> float:
        return time.monotonic() - self.started

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting += jobs
        awaited = {part for job in self.waiting for part in job.after}
        self.waiting.sort(key=lambda job: (job.part not in awaited, -job.length_s, -job.cores))

    def next_job(self) -> Job | None:
        """The first of each kind keeps its place until there is room for it, or smaller jobs would starve it."""
        running = [it.job for it in self.running.values()]
        unfinished = {job.part for job in self.waiting + running}
        for kind in Kind:
            first = next((job for job in self.waiting if job.kind is kind and unfinished.isdisjoint(job.after)), None)
            if first and self.has_room(first, running):
                return first
        return None

    def has_room(self, job: Job, running: list[Job]) -> bool:
        alike = [it for it in running if it.kind is job.kind]
        match job.kind:
            case Kind.BUILD:
                # Most of these use many cores each.
                return len(alike) < (len(self.cores) + 1) // 2
            case Kind.COMPUTE:
                return len(alike) < len(self.cores)
            case Kind.REAL_TIME:
                return (
                    not any(it.kind is Kind.BUILD for it in self.waiting + running)
                    and not (self.shares_ports(job) and any(map(self.shares_ports, alike)))
                    and len(self.free_cores()) >= min(job.cores, len(self.cores))
                )

    def shares_ports(self, job: Job) -> bool:
        return job.needs_internet or not self.own_network

    def free_cores(self) -> list[int]:
        return sorted(self.cores.difference(*(it.own_cores for it in self.running.values())))

    def start(self, job: Job) -> None:
        self.waiting.remove(job)
        if lacking := self.failed_builds.intersection(job.after):
            now_s = self.now_s()
            return self.conclude(Ended(job, False, f"It was not run, as {', '.join(lacking)} failed.\n", now_s, now_s, 0))
        command, environment = list(job.command), {**os.environ, **job.environment}
        own_cores, scratch = frozenset[int](), None
        if job.kind is Kind.REAL_TIME:
            self.sync_builds()
            own_cores, scratch = frozenset(self.free_cores()[: job.cores]), Path(tempfile.mkdtemp())
            scratch.chmod(0o1777)
            environment["TMPDIR"] = str(scratch)
            network = [] if self.shares_ports(job) else self.own_network
            command = ["taskset", "--cpu-list", ",".join(map(str, own_cores)), *network, *command]
        else:
            command = ["chrt", "--idle", "0", *command] if job.kind is Kind.COMPUTE else ["env", *command]
        descriptor, log = tempfile.mkstemp(dir=self.logs, prefix=f"{job.part}-", suffix=".running")
        with open(descriptor, "wb") as out:
            # In a process group of its own, so that all of it can be stopped. It stays in this session, because the kernel
            # shares time equally between sessions, whatever the priorities in them.
            process = subprocess.Popen(
                command, cwd=job.folder, env=environment, stdin=subprocess.DEVNULL, stdout=out, stderr=out, process_group=0
            )
        self.running[process.pid] = Running(job, process, own_cores, scratch, Path(log), self.now_s())

    def sync_builds(self) -> None:
        if not self.is_synced:
            subprocess.run(["sync", "--file-system", self.logs], check=True)
            self.is_synced = True

    def reap(self) -> bool:
        """Whether any job has ended."""
        count = len(self.running)
        for pid, it in list(self.running.items()):
            ended, status, usage = os.wait4(pid, os.WNOHANG)
            if ended:
                it.process.returncode = os.waitstatus_to_exitcode(status)
                self.finish(it, usage.ru_utime + usage.ru_stime)
            elif it.job.kind is Kind.REAL_TIME and self.now_s() - it.began_s > REAL_TIME_LIMIT_S:
                self.finish(it, 0, f"timeout: it had not ended after {REAL_TIME_LIMIT_S} s")
        return len(self.running) < count

    def finish(self, it: Running, processor_s: float, why_stopped: str = "") -> None:
        del self.running[it.process.pid]
        signal_group(it, signal.SIGKILL)
        code = it.process.wait()
        output = it.log.read_text(errors="replace") + f"\n{why_stopped}\n" * bool(why_stopped)
        passed = code == 0 and not why_stopped and it.job.must_say in output
        it.log.unlink()
        ended = Ended(it.job, passed, output, it.began_s, self.now_s(), processor_s)
        # A failure's output may point to files in there.
        if it.scratch and (passed or not any(it.scratch.iterdir())):
            shutil.rmtree(it.scratch, ignore_errors=True)
        self.conclude(ended)

    def conclude(self, ended: Ended) -> None:
        self.tell(ended)
        if ended.passed and ended.job.then:
            self.add(ended.job.then(ended.output))
        if not ended.passed and ended.job.kind is Kind.BUILD:
            self.failed_builds.add(ended.job.part)

    def stop(self) -> None:
        for it in self.running.values():
            signal_group(it, signal.SIGTERM)
        for it in list(self.running.values()):
            with contextlib.suppress(subprocess.TimeoutExpired):
                it.process.wait(5)
            self.finish(it, 0, "It was stopped with the run.")


def signal_group(it: Running, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(it.process.pid, number)
