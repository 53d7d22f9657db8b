"""Plays the stories of quick.txt, as `./test` does. Exits 1 if one does not go as that file says."""

import argparse
import contextlib
import functools
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from auditor import CHECKOUT, add_program, need_program
from operators import checks as operators_checks
from operators.stories import STORIES as OPERATORS
from players import checks as players_checks
from players.stories import STORIES as PLAYERS

Entry = namedtuple("Entry", "whose story bug check flags must_show", defaults=[(), True])
STORIES = {"operators": OPERATORS, "players": PLAYERS}
PLAYERS_CHECKS = {check.run.__name__: check for check in players_checks.CHECKS}
# The promises that hold however slow the computer is.
SAFETY = ["P1", "P2", "P5", "P6", "P8", "P10", "P11"]
REHEARSED = {}
CORES = {"operators": 4, "players": 8, "rehearse": 8}


def has_check(entry):
    if entry.whose == "players":
        return entry.check in PLAYERS_CHECKS
    # An operators' story also names checks of its own, as it goes.
    sources = "".join(path.read_text() for path in Path(operators_checks.__file__).parent.glob("*.py"))
    return entry.check in operators_checks.CHECKS or f'"{entry.check}"' in sources


def read_list():
    for line in Path(__file__).with_suffix(".txt").read_text().splitlines():
        match shlex.split(line, comments=True):
            case []:
                continue
            case ["rehearse", scenario, *flags, "fails" | "may-fail" as verb, guard, "bug", bug] if bug.isdigit():
                yield Entry("rehearse", scenario, int(bug), guard, tuple(flags), verb == "fails")
                continue
            case ["operators" as whose, story]:
                entry = Entry(whose, story, None, None)
            case [whose, story, "fails", check, "bug", bug] if bug.isdigit():
                entry = Entry(whose, story, int(bug), check)
            case _:
                sys.exit(f"quick.txt: cannot read: {line}")
        if story not in STORIES.get(whose, ()) or (entry.check and not has_check(entry)):
            sys.exit(f"quick.txt: there is no such story or check: {line}")
        yield entry


def run(command, seconds):
    """Its exit code and its output. It is stopped after so long, with whatever it has started."""
    with tempfile.TemporaryFile("w+", errors="replace") as said:
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=said, stderr=said, process_group=0)
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(seconds)
        finally:
            for number in signal.SIGTERM, signal.SIGKILL:
                with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                    os.killpg(child.pid, number)
                    child.wait(15)
        said.seek(0)
        return child.returncode, said.read().rstrip()


def rehearse(entry, program, out):
    """Lines that name the same rehearsal are judged by one run of it."""
    if len(os.sched_getaffinity(0)) < CORES["rehearse"]:
        return True, f"SKIPPED: {entry.story} would miss any guard on fewer than {CORES['rehearse']} cores"
    if (entry.story, entry.flags) not in REHEARSED:
        command = [program, "rehearse", CHECKOUT / f"scenarios/{entry.story}.toml", *entry.flags, "--out", out]
        (_, said), file = run(command, 900), out / "report.json"
        REHEARSED[entry.story, entry.flags] = said, json.loads(file.read_text()) if file.exists() else None
    said, report = REHEARSED[entry.story, entry.flags]
    if not report:
        return False, f"FAILED {entry.story}: it gave no report\n{said[-6000:]}"
    if broken := [promise for promise in SAFETY if report["violations"][promise]]:
        # First and last, as a log that is cut short keeps one end.
        why = "\n".join(reason for reason in report["reasons"] if reason.split()[0] in broken)
        heading = f"FAILED {entry.story}: it broke {', '.join(broken)}"
        return False, f"{heading}\n{why}\n\n{said[-3000:]}\n\n{heading}\n{why}"
    if " > " in entry.check:
        path, most = entry.check.split(" > ")
        figure = functools.reduce(dict.get, path.split("."), report)
        guard = figure and {"figure": figure, "unit": "", "verdict": "fail" if figure > float(most) else "pass"}
    else:
        guard = next((it for it in report["guards"] if it["name"] == entry.check and it["figure"] is not None), None)
    if not guard and report["verdict"] == "void":
        return True, f"SKIPPED: the run of {entry.story} was void, and did not measure '{entry.check}'"
    if not guard:
        return False, f"FAILED {entry.story}: it did not measure '{entry.check}'\n{said[-6000:]}"
    told = f"'{entry.check}', for bug {entry.bug}: {guard['figure']:.2f} {guard['unit']}"
    if guard["verdict"] == "fail":
        return True, f"known  {entry.story} ({report['verdict']}) misses {told}"
    if entry.must_show:
        return False, f"NOT SHOWN: {entry.story} should miss {told}"
    return True, f"SKIPPED: in this run {entry.story} did not miss {told}"


def play(entry, program, out, port):
    """Whether the story went as the list says, and what to say of it."""
    if entry.whose == "rehearse":
        return rehearse(entry, program, out)
    command = [Path(__file__).with_name("run"), entry.whose, "--program", program, "--only", entry.story, "--out", out]
    if entry.whose == "operators":
        command += ["--port", str(port)]
    if entry.whose == "players" and not PLAYERS_CHECKS[entry.check].timed:
        command.append("--safety")
    (code, said), file = run(command, 900), out / entry.story / "breaches.json"
    if not entry.check:
        return code == 0, said if code else said.splitlines()[0]
    breaches = json.loads(file.read_text()) if file.exists() else {}
    if entry.check not in breaches:
        return False, f"NOT SHOWN: {entry.story} should fail {entry.check}, for bug {entry.bug}\n{said}"
    others = ", ".join(sorted(set(breaches) - {entry.check}))
    first = breaches[entry.check][0].replace("\n", " ")[:200]
    return True, f"known  {entry.story} fails {entry.check}, for bug {entry.bug}: {first}" + f"\n       It also fails {others}" * bool(others)


def main():
    parser = argparse.ArgumentParser(prog="audit/run quick", description=__doc__)
    add_program(parser)
    parser.add_argument("--only", type=lambda names: names.split(","), metavar="STORY,...")
    parser.add_argument("--jobs", type=int, default=min(8, max(2, len(os.sched_getaffinity(0)) // 2)), help="stories at once")
    parser.add_argument("--list", action="store_true", help="only print each story, and how many cores it wants")
    options = parser.parse_args()
    if options.list:
        return print(*dict.fromkeys(f"{it.story} wants {CORES[it.whose]} cores" for it in read_list()), sep="\n")
    need_program(parser, options)
    entries = [entry for entry in read_list() if not options.only or entry.story in options.only]
    if unlisted := set(options.only or ()) - {entry.story for entry in entries}:
        parser.error(f"not in quick.txt: {', '.join(unlisted)}")

    def passes(entry):
        out = Path(tempfile.mkdtemp(prefix=f"{entry.whose}-"))
        try:
            # Ports of its own, as two stories may draw the same loopback addresses.
            as_listed, said = play(entry, options.program, out, 23000 + 100 * entries.index(entry))
        except Exception:
            as_listed, said = False, f"{entry.story} could not be judged:\n{traceback.format_exc()}"
        print(said + f"\nIts record is in {out}" * (not as_listed), flush=True)
        if as_listed:
            shutil.rmtree(out, ignore_errors=True)
        return as_listed

    # A players' story or a rehearsal wants the computer to itself, and so does whatever would run beside it.
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(passes, [entry for entry in entries if entry.whose == "operators"]))
    results += [passes(entry) for entry in entries if entry.whose != "operators"]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
