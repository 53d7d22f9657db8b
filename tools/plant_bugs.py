#!/usr/bin/env python3
"""Plants bugs in a scratch copy of the source, one at a time, and shows that the simulator finds each.

    tools/plant_bugs.py                         every bug, a thousand seeds each
    tools/plant_bugs.py --seeds 200 thin-halo   one bug, fewer seeds
    tools/plant_bugs.py --check                 only that every patch still applies

It fails if a patch no longer applies, or a bug is not found. A find means something only if the same seeds pass
without the bug, which `cargo test -p quayside-simulator` shows for the first thousand.
"""

import argparse
import collections
import pathlib
import re
import subprocess
import sys

ROOT = pathlib.Path(__file__).resolve().parent.parent
SCRATCH = ROOT / "target" / "planted"
CLUSTER = "crates/cluster/src/"

# Each patch is a file, a text that is in it exactly once, and what replaces that.
BUGS = {
    # Followers tell their leader that they have an entry while it is still on its way to the disk.
    "acknowledge-before-sync": [
        ("log/consensus/safety/mod.rs", "!matches!(message.msg_type, ", "!matches!(message.msg_type, MessageType::MsgAppendResponse | "),
    ],
    # They tell only each other too soon, so their leader still answers no player before it should.
    "copy-before-sync": [
        ("log/consensus/safety/mod.rs", "promises.extend(made.into_iter()", "self.outgoing.append(&mut promises);\npromises.extend(made.into_iter()"),
    ],
    # A follower counts what another acknowledged to an earlier leader.
    "earlier-term-counts": [
        ("log/consensus/safety/follower_commit.rs", "held.term == term", "held.term <= term"),
    ],
    # Every lane agrees on a halo that is half as deep as a tick can reach.
    "thin-halo": [
        ("sim/crowd.rs", "Surroundings::of(&bodies, REACH)", "Surroundings::of(&bodies, REACH / 2)"),
    ],
    # Gates show provisional state from whoever sends it.
    "no-fencing": [
        ("gate/view/mod.rs", "Provisional if owns(origin)", "Provisional if owns(origin) || true"),
    ],
    # A replica believes its disk, however old or empty.
    "old-disk-votes": [
        ("log/consensus/safety/recovery.rs", "phase: Phase::Suspect,", "phase: Phase::Trusted,"),
    ],
    # A shard decides a resent input afresh, and does not notice.
    "no-duplicate-check": [
        ("log/shard/mod.rs", "known.answer_window.answer(number)", "known.answer_window.answer(number).filter(|_| false)"),
        ("log/shard/answer_window.rs", 'assert_eq!(*slot, UNANSWERED, "one input was answered twice");', ""),
    ],
    # An understudy obeys a plan a tick before it holds, and directors add up whichever reports come first.
    "two-plans": [
        (
            "sim/lane.rs",
            "Crowd::assemble(self.lot, tick_events, ",
            """Crowd::assemble(self.lot, context.control.tick_events(tick_events.tick.next())
                .filter(|_| self.owner_state.is_none() && tick_events.handoffs.is_empty()).map_or(tick_events, |next| next), """,
        ),
        ("director/tally.rs", "try_for_each(|report| check(report, tick_events))", "try_for_each(|_| Ok::<_, Alarm>(()))"),
        ("director/tally.rs", "*first != report =>", "*first != report && false =>"),
    ],
    # A shard accepts an input for the tick that it has just sealed.
    "accept-after-seal": [
        ("log/shard/uncommitted.rs", "tick <= self.sealed {", "tick < self.sealed {"),
    ],
    # A lane never goes back for a neighbour who needs more than it remembers.
    "never-go-back": [
        ("sim/replays.rs", "> STUCK\n", "> STUCK && false\n"),
    ],
    # No input is put at its own tick: the present frame gets them all.
    "no-rollback": [
        (
            "sim/rollback.rs",
            "act_all(&mut bodies, memory.inputs.get(&tick).map_or(&[], |(inputs, _)| inputs));",
            """let all = memory.inputs.range(base.tick.next()..=tick).filter(|_| tick == *frame);
            let mut all: Vec<Input> = all.flat_map(|(_, (inputs, _))| inputs.clone()).collect();
            all.sort();
            act_all(&mut bodies, &all);""",
        ),
    ],
    # An owner hears of an input only when its tick is sealed.
    "no-late-inputs": [
        ("sim/provisional.rs", "feed.batches().clone()", "feed.batches().iter().take(1).map(|(t, b)| (*t, b.clone())).collect()"),
    ],
    # A checkpoint counts as kept when one archive has it.
    "kept-on-one-disk": [
        ("director/checkpointer.rs", "usize::from(layout.archives) / 2 + 1", "usize::from(layout.archives).min(1)"),
    ],
}


def patched(bug):
    """The text of each file that the bug changes."""
    texts = {}
    for file, old, new in BUGS[bug]:
        name = CLUSTER + file
        text = texts.get(name) or (ROOT / name).read_text()
        if text.count(old) != 1:
            sys.exit(f"{bug} no longer applies: {name} has `{old}` {text.count(old)} times")
        texts[name] = text.replace(old, new)
    return {name: text.encode() for name, text in texts.items()}


def sources():
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True)
    names = [name for name in listed.splitlines() if (ROOT / name).is_file() and not name.startswith("crowd-data/")]
    return {name: (ROOT / name).read_bytes() for name in names}


def lay_out(files):
    """Writes only what differs, so that cargo builds only that again."""
    for path in (SCRATCH / "crates").rglob("*"):
        if path.is_file() and str(path.relative_to(SCRATCH)) not in files:
            path.unlink()
    for name, content in files.items():
        path = SCRATCH / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def hunt(seeds):
    """The breach of each seed that fails."""
    cargo = ["cargo", "build", "--profile", "hunt", "-p", "quayside-simulator", "--target-dir", "target"]
    build = subprocess.run(cargo, cwd=SCRATCH, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(build.stderr)
    run = subprocess.run([SCRATCH / "target/hunt/hunt", "0", str(seeds)], capture_output=True, text=True)
    if "seeds: " not in run.stdout:
        sys.exit(f"the hunt did not finish:\n{run.stderr[-2000:]}")
    return {int(seed): breach for seed, breach in re.findall(r"^seed (\d+): (.*)", run.stdout, re.MULTILINE)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bugs", nargs="*", metavar="bug", help=", ".join(BUGS))
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--check", action="store_true")
    arguments = parser.parse_args()
    if unknown := set(arguments.bugs) - set(BUGS):
        parser.error(f"no such bug: {', '.join(unknown)}")
    patches = {bug: patched(bug) for bug in arguments.bugs or BUGS}
    if arguments.check:
        return

    clean, missed = sources(), []
    for bug, patch in patches.items():
        lay_out(clean | patch)
        breaches = hunt(arguments.seeds)
        if not breaches:
            missed.append(bug)
            print(f"{bug}: NOT FOUND in {arguments.seeds} seeds", flush=True)
            continue
        kinds = collections.Counter("panic" if "panicked" in what else what.split(":")[0] for what in breaches.values())
        print(f"{bug}: {len(breaches)} of {arguments.seeds} seeds, {dict(kinds.most_common())}")
        print(f"    first seed {min(breaches)}: {breaches[min(breaches)]}", flush=True)
    if missed:
        sys.exit(f"the simulator missed {', '.join(missed)}")


if __name__ == "__main__":
    main()
