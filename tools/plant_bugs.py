#!/usr/bin/env python3
"""Plants bugs in a scratch copy of the source, and shows that the simulator finds each.

    tools/plant_bugs.py                         every bug, each until its first find, in up to a thousand seeds
    tools/plant_bugs.py --seeds 200 thin-halo   one bug, fewer seeds
    tools/plant_bugs.py --check                 only that every patch still applies

All the bugs go into one build, and the environment of each hunt switches one on. A find counts only if that seed passes
with every bug off. It fails if a patch no longer applies, or a bug is not found.
"""

import argparse
import os
import pathlib
import re
import subprocess
import sys

ROOT = pathlib.Path(__file__).resolve().parent.parent
SCRATCH = ROOT / "target" / "planted"
CRATES = "crates/"

# Each patch is a file, a text that is in it exactly once, and what replaces that. There `BUG` is whether the bug is on.
BUGS = {
    # Followers tell their leader that they have an entry while it is still on its way to the disk.
    "acknowledge-before-sync": [
        ("consensus/src/safety/mod.rs", "!matches!(message.msg_type, ", "!(BUG && message.msg_type == MessageType::MsgAppendResponse) && !matches!(message.msg_type, "),
    ],
    # They tell only each other too soon, so their leader still answers no player before it should.
    "copy-before-sync": [
        ("consensus/src/safety/mod.rs", "promises.extend(made.into_iter()", "if BUG { self.outgoing.append(&mut promises); }\npromises.extend(made.into_iter()"),
    ],
    # A follower counts what another acknowledged to an earlier leader.
    "earlier-term-counts": [
        ("consensus/src/safety/follower_commit.rs", "held.term == term", "held.term == term || BUG && held.term < term"),
    ],
    # Every lane agrees on a halo that is half as deep as a tick can reach.
    "thin-halo": [
        ("sim/src/crowd.rs", "it.grown(REACH)", "it.grown(if BUG { REACH / 2 } else { REACH })"),
    ],
    # Gates show provisional state from whoever sends it.
    "no-fencing": [
        ("gate/src/view/indexer.rs", "Provisional if owns(origin)", "Provisional if owns(origin) || BUG"),
    ],
    # A replica believes its disk, however old or empty.
    "old-disk-votes": [
        ("consensus/src/safety/recovery.rs", "phase: Phase::Suspect,", "phase: if BUG { Phase::Trusted } else { Phase::Suspect },"),
    ],
    # A shard decides a resent input afresh, and does not notice.
    "no-duplicate-check": [
        ("log/src/shard/mod.rs", "known.answer_window.answer(number)", "known.answer_window.answer(number).filter(|_| !BUG)"),
        ("log/src/shard/answer_window.rs", "assert_eq!(*slot, UNANSWERED, ", "assert!(BUG || *slot == UNANSWERED, "),
    ],
    # An understudy obeys a plan a tick before it holds, and directors add up whichever reports come first.
    "two-plans": [
        (
            "sim/src/lane.rs",
            "Crowd::assemble(self.lot, tick_events, ",
            """Crowd::assemble(self.lot, context.control.tick_events(tick_events.tick.next())
                .filter(|_| BUG && self.owner_state.is_none() && tick_events.handoffs.is_empty()).map_or(tick_events, |next| next), """,
        ),
        ("director/src/tally.rs", "try_for_each(|report| check(report, tick_events))", "filter(|_| !BUG).try_for_each(|report| check(report, tick_events))"),
        ("director/src/tally.rs", "*first != report =>", "*first != report && !BUG =>"),
    ],
    # A shard accepts an input for the tick that it has just sealed.
    "accept-after-seal": [
        ("log/src/shard/uncommitted.rs", "tick <= self.sealed {", "tick < self.sealed || tick == self.sealed && !BUG {"),
    ],
    # No archive computes the latest checkpoint again, though all who had it are gone.
    "never-go-back": [
        ("archive/src/checkpoint_store.rs", "slot.asked > ASKS_BEFORE_COMPUTING", "!BUG && slot.asked > ASKS_BEFORE_COMPUTING"),
    ],
    # No input is put at its own tick: the present frame gets them all.
    "no-rollback": [
        (
            "sim/src/rollback.rs",
            "act_all(&mut bodies, inputs);",
            """let all = memory.inputs.range(base.tick.next()..=tick).filter(|_| BUG && tick == *frame);
            let mut all: Vec<Input> = all.flat_map(|(_, (inputs, _))| inputs.clone()).collect();
            all.sort();
            act_all(&mut bodies, if BUG { &all } else { inputs });""",
        ),
    ],
    # An owner hears of an input only when its tick is sealed.
    "no-late-inputs": [
        ("sim/src/provisional.rs", "feed.seen().clone()", "feed.seen().iter().take(if BUG { 1 } else { usize::MAX }).map(|(t, b)| (*t, b.clone())).collect()"),
    ],
    # A checkpoint counts as kept when one archive has it.
    "kept-on-one-disk": [
        ("director/src/checkpointer.rs", "usize::from(layout.archives) / 2 + 1", "if BUG { 1 } else { usize::from(layout.archives) / 2 + 1 }"),
    ],
    # The queue lets in whoever is ready, past one who has waited longer.
    "queue-jumping": [
        ("log/src/control/queue/mod.rs", "true if is_their_turn && ", "true if (is_their_turn || BUG && self.room.free > 0) && "),
    ],
    # A lot's lanes are put on three machines, in whatever zones.
    "lanes-in-one-zone": [
        ("director/src/assigning.rs", "self.nodes[&node].zone\n", "if BUG { ZoneId(0) } else { self.nodes[&node].zone }\n"),
    ],
    # A gate is given a partner in its own zone.
    "partners-in-one-zone": [
        ("director/src/relief.rs", "(own.zone != load.zone, ", "((own.zone != load.zone) != BUG, "),
    ],
    # A generation ends with its last sealed events, though inputs were accepted for later ticks.
    "change-drops-inputs": [
        ("log/src/genesis.rs", "self.inputs.keys().chain(", "self.inputs.keys().filter(|_| !BUG).chain("),
    ],
    # A new generation knows only the answers that were written ahead.
    "change-forgets-answers": [
        ("log/src/shard/succession.rs", "Some(earlier) => batch.amended", "Some(_) if BUG => {}\nSome(earlier) => batch.amended"),
    ],
    # A client keeps the old generation's tick for a cue.
    "cue-never-moves": [
        ("client/src/session/cues.rs", "!self.lately.contains(&timed)", "!BUG && !self.lately.contains(&timed)"),
    ],
    # A show's rules are given a cue again, when a new generation logs it again.
    "rules-repeat-a-cue": [
        ("rules/src/show.rs", "cue.says.tick >= tick_events.tick;", "cue.says.tick >= tick_events.tick || BUG;"),
        ("rules/src/show.rs", "if cue.number > state.last_cue {", "if cue.number > state.last_cue || BUG {"),
    ],
    # A director leaves a lot out of the sums that make the board.
    "rules-miss-a-lot": [
        ("director/src/show.rs", "show.iter().for_each(|it| takings", "show.iter().filter(|_| !BUG || lot.0 != 1).for_each(|it| takings"),
    ],
    # A spare takes over on the word of one replica, which need not be trusted or have a leader.
    "hasty-spare": [
        ("cluster/src/repair.rs", "let health = reports.health(replica);", "if BUG && reports.0.iter().flatten().any(|it| it.verdicts.dead.contains(&replica)) { return Step::Take; }\nlet health = reports.health(replica);"),
    ],
    # A broadcast takes the first shard's inputs for all.
    "broadcast-misses-a-shard": [
        (
            "archive/src/broadcast/tail.rs",
            "batch.hear(shard.index(), inputs.clone());",
            "let mut inputs = inputs.clone(); inputs.inputs.retain(|_| !BUG || shard.0 == 0); batch.hear(shard.index(), inputs);",
        ),
    ],
}

# What a show must have for a bug to matter, as `hunt` names it.
NEEDS = {
    "queue-jumping": ["queue"],
    "lanes-in-one-zone": ["zones"],
    "partners-in-one-zone": ["zones"],
    "change-drops-inputs": ["changes"],
    "change-forgets-answers": ["changes"],
    "cue-never-moves": ["concert", "changes"],
    "rules-repeat-a-cue": ["rules", "changes"],
    "rules-miss-a-lot": ["rules"],
    "hasty-spare": ["spares"],
    "broadcast-misses-a-shard": ["broadcast"],
}


def patched():
    """The text of each file that any bug changes."""
    texts = {}
    for bug, patches in BUGS.items():
        is_on = f'std::env::var("PLANTED_BUG").is_ok_and(|it| it == "{bug}")'
        switch = f"({{ static ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); *ON.get_or_init(|| {is_on}) }})"
        for file, old, new in patches:
            name = CRATES + file
            text = texts.get(name) or (ROOT / name).read_text()
            if text.count(old) != 1:
                sys.exit(f"{bug} no longer applies: {name} has `{old}` {text.count(old)} times")
            texts[name] = text.replace(old, new.replace("BUG", switch))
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


def build():
    cargo = ["cargo", "build", "--profile", "hunt", "--bin", "hunt", "--target-dir", "target"]
    built = subprocess.run(cargo, cwd=SCRATCH, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(built.stderr)


def first_find(bug, seeds):
    """What the hunt says of the first seed to fail because of the bug, if one does."""
    command = [SCRATCH / "target/hunt/hunt", *NEEDS.get(bug, [])]
    environment = os.environ | {"PLANTED_BUG": bug}
    with subprocess.Popen([*command, "0", str(seeds)], env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as hunt:
        for line in hunt.stdout:
            if line.startswith("seeds: "):
                return None
            if found := re.match(r"seed (\d+): ", line):
                hunt.kill()
                if subprocess.run([*command, found[1]], capture_output=True).returncode != 0:
                    sys.exit(f"without {bug} it fails too: {line}")
                return line.strip()
    sys.exit(f"the hunt for {bug} did not finish")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bugs", nargs="*", metavar="bug", help=", ".join(BUGS))
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--check", action="store_true")
    arguments = parser.parse_args()
    if unknown := set(arguments.bugs) - set(BUGS):
        parser.error(f"no such bug: {', '.join(unknown)}")
    patch = patched()
    if arguments.check:
        return

    lay_out(sources() | patch)
    build()
    missed = []
    for bug in arguments.bugs or BUGS:
        found = first_find(bug, arguments.seeds)
        print(f"{bug}: {found or f'NOT FOUND in {arguments.seeds} seeds'}", flush=True)
        if not found:
            missed.append(bug)
    if missed:
        sys.exit(f"the simulator missed {', '.join(missed)}")


if __name__ == "__main__":
    main()
