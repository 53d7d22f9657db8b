"""Counts the tests in each job's output, and tells of jobs as they end and of the whole run at its end."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from . import skips, times
from .scheduler import Ended, Kind

RUST_CLOSING = re.compile(r"^test result: \w+\. (\d+) passed; (\d+) failed.*", re.M)
RUST_TEST = re.compile(r"^test (.+?)(?: - should panic)? \.\.\. (ok|ignored)(?:, (.*))?$", re.M)
VITEST_CLOSING = re.compile(r"^ +Tests +\d.*", re.M)
UNITTEST_CLOSING = re.compile(r"^Ran (\d+) tests? in .*\n\nOK$", re.M)
STORY_VERDICT = re.compile(r"^(?:known |SKIP)", re.M)
OTHER_CLOSING = re.compile(r"^(?:seeds: |known |NOT SHOWN|ok {5}|The audit passed).*", re.M)
# By this a test that its runner passes says that this machine cannot run it. Rust's runner may have begun the line.
SKIPPED = re.compile(r"(?:^|\.\.\. )SKIP(?:PED:)? +(.*)", re.M)
FAILURE = re.compile(r"^(?:thread '.* panicked at | *FAIL(?:ED)?\b|BREACH|VOID|NOT SHOWN|error(?:\[E\d+\])?: |timeout: )")


@dataclass
class Counts:
    passed: int = 0
    failed: int = 0
    # Why, by the test's name.
    skipped: dict[str, str] = field(default_factory=dict)


def count(ended: Ended) -> Counts:
    """A job whose output counts no tests is one check."""
    output, counts = ended.output, Counts()
    if closings := RUST_CLOSING.findall(output):
        counts.passed, counts.failed = (sum(int(it[nth]) for it in closings) for nth in (0, 1))
        counts.skipped = {name: why or "ignored" for name, verdict, why in RUST_TEST.findall(output) if verdict == "ignored"}
    elif closing := VITEST_CLOSING.search(output):
        numbers = {word: int(number) for number, word in re.findall(r"(\d+) ([a-z]+)", closing[0])}
        counts.passed, counts.failed = numbers.get("passed", 0) + numbers.get("expected", 0), numbers.get("failed", 0)
        skipped = numbers.get("skipped", 0) + numbers.get("todo", 0)
        counts.skipped = {f"{ended.job} #{nth + 1}": "vitest skipped it" for nth in range(skipped)}
    elif closing := UNITTEST_CLOSING.search(output):
        counts.passed = int(closing[1])
    else:
        counts.passed = max(1, len(STORY_VERDICT.findall(output))) * ended.passed
    for nth, excuse in enumerate(SKIPPED.findall(output)[: counts.passed]):
        counts.passed -= 1
        counts.skipped[f"{ended.job}{f' #{nth + 1}' * bool(nth)}"] = excuse
    # A runner may also crash, or fail outside its tests.
    counts.failed = max(counts.failed, int(not ended.passed))
    return counts


def total(jobs: Iterable[Ended]) -> Counts:
    """A test that one job ignores and another runs has not been skipped."""
    whole, passed = Counts(), set[str]()
    for ended in jobs:
        counts = count(ended)
        whole.passed += counts.passed
        whole.failed += counts.failed
        whole.skipped |= counts.skipped
        passed |= {name for name, verdict, _ in RUST_TEST.findall(ended.output) if verdict == "ok"}
    whole.skipped = {name: why for name, why in whole.skipped.items() if name not in passed}
    return whole


def closing_lines(jobs: list[Ended]) -> list[str]:
    """Those of one part's runners. Rust's are added up, as most of its tests run one to a process."""
    lines = [line for it in jobs for pattern in (VITEST_CLOSING, OTHER_CLOSING) for line in pattern.findall(it.output)]
    if any(RUST_CLOSING.search(it.output) for it in jobs):
        counts, took_s = total(jobs), max(it.ended_s for it in jobs) - min(it.began_s for it in jobs)
        lines.append(
            f"test result: {'FAILED' if counts.failed else 'ok'}. {counts.passed} passed; {counts.failed} failed; "
            f"{len(counts.skipped)} ignored; 0 measured; 0 filtered out; finished in {took_s:.2f}s"
        )
    return lines


def first_lines(output: str) -> list[str]:
    """The first lines of each failure in it, or else its end."""
    lines = output.strip().splitlines()
    wanted = sorted({nth + more for nth, line in enumerate(lines) if FAILURE.match(line) for more in range(5)})
    return [line[:240] for line in [lines[nth] for nth in wanted[:40] if nth < len(lines)] or lines[-12:]]


class Report:
    def __init__(self, logs: Path) -> None:
        self.logs = logs
        self.jobs: list[Ended] = []

    def tell(self, ended: Ended) -> None:
        self.jobs.append(ended)
        with open(self.logs / f"{ended.job.part}.log", "a") as log:
            log.write(f"==== {ended.job}\n{ended.output}")
        if times.is_notable(ended) or ended.job.kind is Kind.BUILD or not ended.passed:
            cores = f" on {ended.job.cores} cores" * (ended.job.kind is Kind.REAL_TIME)
            took = f"{ended.wall_s:.0f} s{cores}, {ended.processor_s:.0f} s of processor time"
            print(f"{ended.ended_s:5.0f} s  {'ok' if ended.passed else 'FAILED'} {ended.job} ({took})")
        if not ended.passed:
            print(ended.output)

    def close(self, set_up_s: int) -> bool:
        """Prints the summary, and says whether all passed."""
        parts: dict[str, list[Ended]] = {}
        for ended in sorted(self.jobs, key=lambda it: it.began_s):
            parts.setdefault(ended.job.part, []).append(ended)
        times.write(self.logs / "times.txt", self.jobs)
        for part, jobs in parts.items():
            if lines := closing_lines(jobs):
                print(f"== {part}", *lines, sep="\n")
        print(f"\n{'Seconds, after the set-up':28}{'jobs':>6}{'from':>7}{'to':>7}{'longest':>9}{'processor':>11}")
        for part, jobs in parts.items():
            span = f"{jobs[0].began_s:7.0f}{max(it.ended_s for it in jobs):7.0f}"
            longest_s, processor_s = max(it.wall_s for it in jobs), sum(it.processor_s for it in jobs)
            print(f"{part:28}{len(jobs):6}{span}{longest_s:9.0f}{processor_s:11.0f}")
        counts = total(self.jobs)
        print("", *(f"SKIPPED {name}: {why}" for name, why in sorted(counts.skipped.items())), sep="\n")
        for name in skips.unlisted(counts.skipped):
            print(f"FAILED {name}: tools/jobs/skips.py does not allow this skip: {counts.skipped.pop(name)}")
            counts.failed += 1
        for ended in self.jobs:
            if not ended.passed:
                print(f"FAILED {ended.job}", *(f"    {line}" for line in first_lines(ended.output)), sep="\n")
        took_s = set_up_s + max((it.ended_s for it in self.jobs), default=0)
        print(f"It took {took_s:.0f} s, of which the set-up took {set_up_s} s. All output is in {self.logs}.")
        print(f"{counts.passed} passed, {counts.failed} failed, {len(counts.skipped)} skipped")
        return not counts.failed
