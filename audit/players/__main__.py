"""Plays each story on a new cluster, and holds what players sent and got against the promises of promises.md."""

import argparse
import json
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

from auditor import add_program, need_program
from auditor.safety import accepted

from . import checks, tapes, trace
from .stage import Skipped, Stage, Stuck, Void
from .stories import EXTRA, STORIES

RECORD = None


def parse():
    parser = argparse.ArgumentParser(prog="audit/run players", description=__doc__)
    add = parser.add_argument
    add_program(parser)
    add("--only", type=lambda names: names.split(","), default=[name for name in STORIES if name not in EXTRA], metavar="STORY,...")
    add("--seed", type=int, default=1, help="fixes victims, lines and storms, but not the timing")
    # Gains a verdict on a busy computer. Off, because it holds no deadline. Turn it on without ten quiet cores. No gain was
    # measured, and the journal has no page on it.
    add("--safety", action="store_true", help="assert only what a busy computer cannot excuse")
    add("--list", action="store_true", help="say what each story and each check is")
    add("--out", type=Path, help="keep each story's record here. Otherwise only the logs and notes of failed ones are kept")
    add("--check", action="store_true", help="only judge again the records in --out")
    add("--trace", nargs=3, type=float, metavar=("PLAYER", "FROM", "TO"), help="print a player's packets from the record in --out, between two times")
    add("--work", type=Path, help="where the clusters' disks are: /dev/shm if there is one. Give a real disk to time its syncs")
    add("--first-port", type=int, default=21000, help="100 ports from here are used, on loopback addresses of the story's own")
    options = parser.parse_args()
    if unknown := set(options.only) - set(STORIES):
        parser.error(f"there is no story {unknown}. There are: {' '.join(STORIES)}")
    if not (options.list or options.trace):
        need_program(parser, options)
    return options


def words(function):
    return function.__name__.replace("_", " ")


def play(options, name, folder):
    stage, drift = Stage(options, folder, name), time.time() - time.monotonic()
    try:
        try:
            STORIES[name](stage)
        except Stuck as stuck:
            stage.notes["stuck"].append(str(stuck))
        stage.settle()
        if not stage.stop_players():
            raise Void("a process of players ended badly")
        stage.wait_for_the_archive()
    finally:
        stage.close()
    if ours := [death for death in stage.notes["deaths"] if death.startswith("relay")]:
        raise Void(f"the audit's own {ours[0]}")
    if abs(time.time() - time.monotonic() - drift) > 0.003:
        raise Void("this computer's wall clock was stepped")


def job(n, doctor):
    """Runs in a fork, and so may spoil the record."""
    check = checks.CHECKS[n]
    if doctor is not None:
        try:
            check.doctors[doctor](RECORD)
        except (LookupError, StopIteration, ValueError, AttributeError, TypeError):
            # The audit has doctors for things that these stories lack.
            return None
    return list(check.run(RECORD))


def judge(options, name, folder):
    """The lines that say what is wrong, and the figures."""
    global RECORD
    record = RECORD = tapes.load(folder, options.program)
    if not record.views or not record.showings:
        raise Void("no player was shown a final tick, or the whole crowd")
    chosen = {n: c for n, c in enumerate(checks.CHECKS) if (not c.needs or record.seen.get(c.needs)) and not (c.timed and options.safety)}
    doctored = [n for n, c in chosen.items() if c.needs or name == "calm"]
    jobs = [(n, None) for n in chosen] + [(n, d) for n in doctored for d in range(len(chosen[n].doctors))]
    with multiprocessing.get_context("fork").Pool(min(len(os.sched_getaffinity(0)), 8), maxtasksperchild=1) as pool:
        results = dict(zip(jobs, pool.starmap(job, jobs, chunksize=1)))
    lines = []
    for n, check in chosen.items():
        if breaches := results[n, None]:
            lines.append(f"{'timed' if check.timed else 'SAFETY'} [{check.promises}] {words(check.run)}")
            lines += [f"    {breach[:330]}" for breach in breaches[:6]] + [f"    and {len(breaches) - 6} more"] * (len(breaches) > 6)
        if n in doctored and not any(set(results[n, d] or ()) - set(breaches) for d in range(len(check.doctors))):
            lines.append(f"AUDIT: {words(check.run)} passed its doctored record")
    (folder / "breaches.json").write_text(json.dumps({c.run.__name__: results[n, None] for n, c in chosen.items() if results[n, None]}, indent=1))
    ages = [age for *_, age in checks.ages(record)]
    stall = max((until - since for since, until in record.stalls if record.began < since < record.ended), default=0)
    figures = f"{len(record.faults)} faults, {sum(map(accepted, record.inputs.values()))} inputs accepted, {len(ages)} owed ticks sent, worst {max(ages, default=0) // 1000} ms"
    return lines, figures + f", {len(doctored)} checks doctored" * bool(doctored) + f"; the audit itself stalled for {stall // 1000} ms" * bool(stall)


def main():
    options = parse()
    if options.list:
        print(*(f"{name:22} {'(Only if named.) ' * (name in EXTRA)}{STORIES[name].__doc__}" for name in STORIES), "", sep="\n")
        print(*(f"{'timed' if c.timed else 'safety':7}{c.promises:14} {words(c.run)}" for c in checks.CHECKS), sep="\n")
        return 0
    if options.trace:
        trace.show(options.out / options.only[0], int(options.trace[0]), *options.trace[1:])
        return 0
    failed, work = False, options.work or ("/dev/shm" if os.access("/dev/shm", os.W_OK) else None)
    for name in options.only:
        began, lines, kept = time.monotonic(), [], options.out and options.out.resolve() / name
        folder = kept if options.check else Path(tempfile.mkdtemp(prefix=f"players-{name}-", dir=work)).resolve()
        try:
            if not options.check:
                signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
                play(options, name, folder)
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
            lines, figures = judge(options, name, folder)
            verdict = "FAIL" if lines else "ok"
        except Skipped as why:
            verdict, figures = "skipped", str(why)
        except (KeyboardInterrupt, SystemExit):
            if not options.check:
                shutil.rmtree(folder, ignore_errors=True)
            raise
        except Exception as why:
            verdict, figures, lines = "VOID", str(why), [] if isinstance(why, Void) else traceback.format_exc().splitlines()
        failed |= verdict in ("FAIL", "VOID")
        if not options.check:
            if not kept and verdict in ("FAIL", "VOID"):
                kept = Path(tempfile.gettempdir(), f"{folder.name}-kept")
                for path in folder.glob("*.tape*"):
                    path.unlink()
                lines.append(f"logs and notes: {kept}")
            if kept:
                shutil.rmtree(kept, ignore_errors=True)
                shutil.copytree(folder, kept)
            shutil.rmtree(folder, ignore_errors=True)
        print(f"{verdict:7} {name:22} {time.monotonic() - began:4.0f} s  {figures}", *(f"          {line}" for line in lines), sep="\n", flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
