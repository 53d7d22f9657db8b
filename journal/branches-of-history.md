# Branches of history

## The problem

A store had one set of file names, so only one cluster could write to it, and the archives had to decide which. They guessed from inodes, paths and bits of a name.
Each wrong guess cost something, and each patch moved the cost elsewhere:

| Guess | Showed as | How often |
|---|---|---|
| A trial in the real folders' place, or from snapshots, is the original | Its ban was in the real history. The real cluster then stored nothing, or stopped | 5 runs of 5 |
| A spare of a restored cluster is a trial | It stored nothing. Two repairs left one copy of history | 3 of 3 |
| A restored cluster is a trial until it is claimed | It had no backup | Always, on several machines |

## What cannot be known

A trial from snapshots has the same bytes, paths and inodes as a restart of the original, and so does whatever that does. No rule can treat the two differently.
The same holds the other way: the original, started after the trial, looks just like a cluster whose disks have been rolled back. So the store can only keep both, and ask.
Until the second one starts there is nothing to ask about, and the trial's history is live. That is a limit, and stays one.

## Options

These were weighed by reading and counting. Only the last was built.

| Option | For | Against |
|---|---|---|
| Refuse more | No new files | It is what we had. Each refusal leaves some real cluster without a backup |
| A prefix for each start of a cluster | No test of whether a place is free | Every change of control leader can be a start, and a listing costs a request for each. An upload that the log never heard of looks like a fork after every crash, so contents must be compared anyway. Archives that know different starts put one segment in two places |
| A prefix at a fork, found by comparing files | Ordinary stores keep their layout | Two running clusters can both find a place free. If one of them leaves ticks out as idle, they do not even meet at a name |
| The same, with a manifest for each upload | One small file more | Archives cut their uploads differently, so two manifests can cover one tick |
| **The same, with a manifest for each segment** | No race is left | 95,040 files a day in a busy venue, against 51,840, and one more write before each upload |

## What was built

- A course goes on in the branch that holds its last file. Before it writes a segment it creates a *manifest*, named for the hash of the file before, with the segment's name and hash.
  Because of that name, an upload's manifests can all be written at once: one that follows a place which was lost is never looked at.
- If the place is another's, or the cluster is a known copy, it opens a branch. The name is a hash of the parent, the cluster and the tick, so its archives agree without talking.
- A claim holds the whole live line, so a rotten record of a branch cannot mislead a reader. `archive/branched.rs` shows one line as if it were the store, and no reader of history changed.
- A branch records its *standing*. A rival makes readers refuse until an operator chooses. So does a known copy, as it may be the original, moved. Only `replay` reads on once the original has.
- The test of inodes stays, as a hint. A wrong guess now costs a question, and no history.

Loans, the mark that let an outbox take a store over, and the rules for who may take an empty copy are gone.

**The original still stops after a trial from snapshots.** To let it run was simpler, but a cluster with rolled-back disks would then let banned players in.
So its control replicas tell the archives, which open an empty branch where the receipts part. It goes on within seconds of `claim --branch`.

## The search

`crates/history/src/search.rs` runs the product's decisions against a model of the store, in which another archive may act between any two requests. A seed has 70 steps: ticks, idle ticks, uploads, copies,
snapshots, upgrades, restores, claims, prunes, rotten records, crashes and failed requests. The tests run 10,000 seeds, and 500,000 were run once.

| Planted bug | Found at seed |
|---|---|
| No place is reserved | 6 |
| Copies are let into the live line | 0 |
| A failed read is taken for another course | 0 |
| Readers do not ask | 1 |
| An upgrade settles a fork | 44 |
| `prune` cuts past an open fork | 3 |

It also found two bugs of ours:

- **Seed 66.** We passed over a failed read, and looked in the next line. A trial had stored the same ticks, so the real cluster went on from the trial's branch, and no reader asked. A failed read is now an error, and a copy's branch gives no standing.
- **Seed 202.** A moved cluster keeps a copy's name after it is claimed. When a snapshot of it was upgraded first, the real one was filed as a copy. The claim now remembers which cluster the operator chose.

At seed 16,185 a cluster went on from its last file in another's branch, where a crash had left half an upload. Its line then has a hole, which `status` reports, and the files are in its earlier branch. We left that, and the search allows just that.

**A wrong guess.** At first an archive opened a branch whenever the store lacked its last file and went on past it. But an archive that was paused during a prune sees just that. It is refused as before, and branches only on a file or a manifest that differs.

## What an independent test found

- With `branches/` deleted, readers did not look at the claim, and restored the trial's ticks from the root as whole. They now always do, and a branch's note of its end lies outside its prefix.
- One flipped bit in a claim could name another line. Claims and the records of branches now have a checksum.
- A moved cluster's branch was passed over in silence once its old machines had booted and stored one segment. `restore` now asks about every branch that no claim has settled.
- The audit's `generations-in-a-row` found that a world which was restored into its own folder went to a branch after its next upgrade, as it keeps a trial's name. We had dropped that case with the old rules.
- Undoing a mistaken claim made the old branch live, but the real cluster had by then gone on in a new one, and `restore` called the short line whole. Our test stored nothing between the two claims.
  `claim --branch` now follows the cluster into a branch that begins at the old one's end. A twin from snapshots has the same name, so a branch counts only if it was opened after the claim that passed the cluster over.
  That still missed a branch which is opened while the undo is being written. See [below](#a-claim-that-is-undone).
- A restore's first tick was reckoned from its own line alone, so restores from two branches could share tick numbers. See [below](#restores-from-two-branches).

## A claim that is undone

An archive judges its new branch's standing by the claim that it has read: "aside", if its cluster has been passed over. If the undo landed between that read and the branch's record, the real cluster went on in a branch that no reader asked about.

| Option | |
|---|---|
| The undo looks again after it has written | It narrows the race, and does not end it: the record may land later still |
| The archive moves the claim to its branch | A twin from snapshots would do the same. Only an operator crosses a fork |
| Readers ask about any unsettled branch of the claim's own cluster | It misses a cluster that has been upgraded meanwhile, and so has another name |
| **A standing holds only under the choice by which it was judged** | Chosen. Claims count the operator's choices, and a branch records the count that it saw. One that a later choice has not settled is a rival |

The undo also settled every branch that it saw, followed or not. That lost the real cluster in two more ways: one archive had opened a branch while another, yet to see the claim, had added to the old one; or the cluster had been upgraded.
It now leaves in question whatever that cluster, or a later generation, has opened since it was passed over. A needless question costs one more `claim`.

`search/undoing.rs` lets the undo strike between any two of an archive's requests, and archives write between the undo's read and its write. Each of the two old behaviours, planted again, is found at seed 0. It found two things in the fix:

- **Seed 25.** At first a later generation's branch was left open only if it went on from the branch that the undo had chosen. But its log may never have heard of the last upload, and then it forks earlier.
- **Seed 140.** A trial that is copied with unstored ticks stores them in its branch, and the real cluster then finds them there and writes nothing. Until its next segment they are outside the live line after an undo.
  To keep it out of a copy's branch broke the main search, and was dropped. Its next segment raises the question.
  We took that for a matter of seconds. But an empty venue's next segment is up to an hour away: on real processes an independent test lost a ban that way, which was 90 s old, and `restore` called the history whole.
  So an idle upload now opens the cluster's own branch if its last file is in a trial's. The store lacks the question for one upload at most, as if the real cluster had died before that.

## Restores from two branches

A restore's first tick grows with the clock, faster than any world's ticks. But it was reckoned from the restored line's origin, and a line that holds an earlier restore has a later origin than the others. The generation was the line's own, plus one.
Both are now the highest over every branch of every copy, so the sum is one function of the store and the clock, whichever branch is named.
To read each branch whole would have multiplied the time of a restore by their number. The last checkpoint gives the same sum to within a second of the clock.

## Cursors

A cursor named its last restore by two ticks. An opening now records the name of its cluster, and a cursor carries 16 bits of that, and 14 that stand for the restores before.
If those are not this history's either, the reader is sent back to where history begins. To name every restore would have been exact, but the manual promises 73 characters.

We did not put the branch's name in the cursor. `restore` copies a line into the root of a new store, and a spare keeps in its root what the other copies have in a branch, so one event would have had several cursors.
It has 24 bits of its segment's hash instead, which stands for all history so far, wherever that is kept. If they differ, the feed looks for the branch that has them, and so finds the fork.
A cursor that lies beyond the end of its generation has no segment to be held against. If no branch has it, it looks just like one of the ticks that a restore has lost, and its reader is sent back to that end. That is too late if they had followed a trial with a store of its own.

## Steps that remain

1. Let `claim --branch` reach every machine's copy, as `claim` does. The archives of a stopped cluster have no state to go by.
2. Read the manifests. `restore` finds the end from `last-stored`, and a prune's cut is still an opening. Manifests list neither checkpoints nor cuts.
3. Delete `archive/whereabouts.rs`, `archive/links.rs` and the paths in `generation/destination.rs`. Nothing is lost without them, but each spares an operator a question: after moving a whole folder, after a store is rolled back, and after an upgrade of gathered folders.
4. Bring the server's side of the model's store into the search. Its outboxes, `claim` and `prune` have tests by example only.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**The store has one live cluster** ([the manual](../docs/worlds.md))

A history *forks* when two clusters go on from the same point, such as a trial and its original. Each then stores its own ticks, in a *branch* of the store, and neither can change the other's.
A *claim* in the store says which branch is live, and that is the one which `restore`, `replay` and `prune` read. Only you can move it across a fork:

```sh
quayside claim --config FILE               # this running cluster is the real one
quayside claim --config FILE --branch ID   # this branch is, whether or not its cluster runs
```

A claim deletes nothing, and another can undo it. `restore` and `replay` read any branch with `--branch ID`. The first branch is named `root`.
A running cluster that a claim passes over goes on in a new branch. If you then claim its old branch again, the new one becomes live with it.
If it is opening that branch just then, or has been upgraded since, `restore` refuses until you have run `quayside claim` for it once more.
After `restore --take-over` the old branch holds the restored world, so to undo that, claim the branch that `status` names.

| A branch is opened by | Until you claim, `restore` and `replay` |
|---|---|
| A cluster whose folders are copies, or were moved | `restore` refuses, and lists the branches. So does `replay` until the original has gone on, and then it reads that one's, with a note |
| A cluster that finds another's ticks in the place of its own, as after a trial in the real folders' place or from snapshots | Refuse, and list the branches. So do `prune` and `upgrade` |
| A cluster that a claim or `restore --take-over` has passed over | Read the live branch |

Nothing can tell a trial from snapshots from a restart of the original. So until the original has been started too, such a trial's history is the live one.
The original then stops, as its disks look old, and `status` names the branch to claim. It goes on as soon as you have.

| `status` says | It happens when | Do this |
|---|---|---|
| this cluster's history goes to another branch than the live one | this is a trial, its folders were moved or carried, or a restore has taken the store over | If this is the real cluster, run the `quayside claim` that `status` gives. After a restore that has `--branch ID` |
| the history has forked | two clusters of one name have gone on | Run `quayside claim` for the real one |
| the store knows of a committed entry that the log lacks | a backup is tried out against a store that has moved on since. The backup does not run | Give the copy an empty store. To go on with the real world, `restore` |
| claimed by another world | `store` is wrong | Give this cluster a store of its own |
| the history has a hole | the store has vanished, was rolled back, or has lost a file | Put it back. If it is gone for good, run `quayside claim` |
| the store takes no history | for 10 s it has failed or not answered: it is away or full, or refuses the credentials | Read the archives' logs |
| cannot read a file | the file is damaged | Read the archives' logs |

In the last four cases history may wait in the live log, which grows.

**If the store ends before the cluster's history does,** `claim` takes its files for that cluster's past only if a running archive remembers storing the last of them, as each does for six days.
Otherwise the live branch begins where the cluster is now. If you know that nobody else has added to the store, run it again with `--same-history`.

**With a copy on each machine,** `claim` has every archive claim its own copy, and exits 1 unless all have. To name a branch, or to accept lost files, run it on each archive's machine, with `--branch ID` or `--data DIR`.
