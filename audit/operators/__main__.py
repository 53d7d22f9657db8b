"""Runs each story in a process of its own, and prints one line for each."""

import argparse
import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from auditor import add_program, need_program

from . import checks
from .cluster import Stuck
from .stage import Skipped, Stage
from .stories import STORIES

LIMIT_S = 600


async def play(name, options):
    stage = Stage(name, options)
    try:
        await STORIES[name].play(stage)
    except Skipped as why:
        stage.record["skipped"] = str(why)
    except Stuck as why:
        stage.expect("goes_on", str(why), False)
    except Exception:
        stage.record["void"].append(traceback.format_exc())
    finally:
        await stage.close()
        (stage.root / "record.json").write_text(json.dumps(stage.record))


def unmount_under(root):
    points = [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines()]
    for point in sorted((p for p in points if p.startswith(f"{root}/")), reverse=True):
        subprocess.run(["umount", "-l", point])


def one(name, options):
    root, began = options.out / name, time.monotonic()
    shutil.rmtree(root, ignore_errors=True)
    root.mkdir(parents=True)
    flags = ["--program", options.program, "--seed", options.seed, "--out", options.out, "--port", options.port]
    flags += ["--old-program", options.old_program] if options.old_program else []
    with open(root / "story.log", "w") as log:
        child = subprocess.Popen([sys.executable, "-m", __package__, *map(str, flags), "--play", name], stdout=log, stderr=log, process_group=0)
    RUNNING.add(child.pid)
    try:
        child.wait(max(LIMIT_S, 1.5 * STORIES[name].seconds))
    except subprocess.TimeoutExpired:
        pass
    end(child.pid)
    unmount_under(root)
    file = root / "record.json"
    verdict, line, details, breaches = checks.judge(json.loads(file.read_text())) if file.exists() else ("VOID", "it did not finish", [], {})
    (root / "breaches.json").write_text(json.dumps(breaches, indent=1))
    (root / "verdict.txt").write_text("\n".join([f"{verdict} {name}: {line}", *details, ""]))
    print(f"{verdict:7}{name:38}{time.monotonic() - began:4.0f} s  {line}", flush=True)
    if not options.keep:
        for path in root.iterdir():
            if path.is_dir() and (path.name != "logs" or verdict == "ok"):
                shutil.rmtree(path, ignore_errors=True)
    return verdict


RUNNING = set()


def end(group):
    RUNNING.discard(group)
    try:
        os.killpg(group, signal.SIGKILL)
    except ProcessLookupError:
        pass


def main():
    parser = argparse.ArgumentParser(prog="audit/run operators", description="Exits 1 on any breach, or if a story is void.")
    add_program(parser)
    parser.add_argument("--old-program", type=lambda p: Path(p).resolve(), help="a build with older rules. The stories that need one are skipped without it")
    parser.add_argument("--only", help="stories, with commas between them")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=min(12, len(os.sched_getaffinity(0)) * 4 // 3), help="stories at once")
    parser.add_argument("--port", type=int, default=23000, help="the first port; each story has loopback addresses of its own")
    parser.add_argument("--out", type=lambda p: Path(p).resolve(), help="the folder for records, verdicts and logs")
    # Gains the disks to look at. Off, because they take room. Turn it on to trace a failure. No gain was measured, and the
    # journal has no page on it.
    parser.add_argument("--keep", action="store_true", help="also keep the clusters' folders")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only judge a record.json again")
    parser.add_argument("--play", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.play:
        return asyncio.run(play(options.play, options))
    if options.list:
        return print("\n".join(f"{name:38}{'(Only if named.) ' * (story.seconds > LIMIT_S)}{story.play.__doc__}" for name, story in STORIES.items()))
    if options.check:
        verdict, line, details, _ = checks.judge(json.loads(options.check.read_text()))
        print(verdict, line, *details, sep="\n")
        return int(verdict in ("BREACH", "VOID"))
    need_program(parser, options)
    usual = [name for name in STORIES if STORIES[name].seconds <= LIMIT_S]
    names = options.only.split(",") if options.only else sorted(usual, key=lambda name: -STORIES[name].seconds)
    if unknown := set(names) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    options.out = options.out or Path(tempfile.mkdtemp(prefix="operators-"))

    def interrupted(*_):
        for group in list(RUNNING):
            end(group)
        unmount_under(options.out)
        os._exit(130)

    signal.signal(signal.SIGINT, interrupted)
    signal.signal(signal.SIGTERM, interrupted)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda name: one(name, options), names))
    counts = ", ".join(f"{verdicts.count(v)} {v.lower()}" for v in ("ok", "BREACH", "VOID", "SKIP") if v in verdicts)
    print(f"{counts}; seed {options.seed}. Every breach is in {options.out}/STORY/verdict.txt")
    return int("BREACH" in verdicts or "VOID" in verdicts)


sys.exit(main())
