# Naming a world

Why a world has a lineage, a store has claims, and `restore` and `upgrade` open generations. [docs/worlds.md](../docs/worlds.md) says how they work.

This page was written afterwards, from the code and its history (f05b2ff, 25b252e and 84ec96d). Those record no rival design that was built, and no measurement. So it gives
the reason for each piece, and not a comparison.

## The problem

In 0b08bf4 nothing named a world: no folder, no hello between parts, and no stored file. Playing an operator's mistakes against it showed what that cost.

| The mistake | What happened |
|---|---|
| Obeying the message about new rules | Two worlds were mixed, with 19,848 breaches of P2, while `status` and `replay` exited 0. |
| Putting back one folder of an earlier world | The other world's ticks became final. Emptying the folder again did not help. |
| Trying out a backup | It wrote into production's store, which then replayed cleanly with the copy's history. |
| A store that vanished, or was rolled back | History had a hole, and nothing said so. |

## Each piece answers what the one before it cannot

1. **A random id for the world,** in every folder, hello and stored file, refuses another world. But a copy has the same id.
2. **A chain of starts** tells a copy from the original. A replica's disk that is merely old must be caught up (P10), and a copy that has gone its own way must be refused, and a log's length
   does not tell them apart. But a copy cannot go on without starting a control replica. So each start draws a random id, which is logged when that replica leads. An old disk has the beginning of the
   live chain, and a copy has a start that the live chain lacks. The last 32 are kept, so a lineage has a fixed size, and fits in every hello.
3. **A cluster id** is for a copy that never meets the original, and only shares its store. Each folder's stamp records where it was written. When a majority of the control
   replicas start from folders that are somewhere else, they draw a new cluster id. It also decides between two chains that are over 32 starts apart.
4. **A claim** in the store names the one cluster that may add to it. Claims are numbered files, and the last holds, so they need only what history needs already: creating a file that is not there.
   Folders that were moved look just like folders that were copied, so an operator has to say which it is, with `quayside claim`.
5. **A hash of the segment before** in each segment, and of the last one in the log, is for a copy that cannot know that it is one, such as a snapshot of whole machines. It also shows a hole or a rollback.

The check sits in `host::membership`, under every part, so no part's logic ever hears from another world. A part ends only if it is at odds with a *majority* of the control replicas, or with what they have logged, so
one wrong folder cannot stop the right ones.

## Generations

Restoring after lost disks, moving to new rules and changing the number of shards all need the same thing: a live world, opened from a checkpoint and the history before it. So they are
one operation, and differ only in where they find the old world's end: in the store, or on its stopped disks. The generation's number is in the lineage, so a disk from before is refused like any stranger's.

Each stored file says which rules and which build wrote it. So old rules need not stay in the program: `replay` names the build that replays an older stretch.

## What failed

[An attack on this code](an-attack-on-our-own-mending.md) found, among other things, that after about one upgrade in five the archives refused their store for good, that one rotten claim stopped
`restore`, and that `quayside claim` could append to another world's history. [A later one](an-attack-on-the-venue.md) found what `restore` forgot. Those are mended.

Two gaps remain. A folder that `restore` or `upgrade` has just prepared has no location yet, so a copy of it that runs first can claim a shared store. And an old file that rots is found only by `replay` or `restore`.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**What names a world** ([the manual](../docs/worlds.md))

A disk or a store of one world must never be mixed with another's, or with that of a copy that has diverged. So every folder, stored file and inner connection carries the world's *lineage*:

| Name | Changes |
|---|---|
| World | Never |
| Generation | With each `restore`, `upgrade` and switch |
| Cluster | With the generation, and when most control replicas start from folders that were copied or moved |
| Starts | The log records a random number for each recent start. A copy that has run has one that the live world lacks |

A disk that is merely old catches up. A part whose disk belongs elsewhere exits with code 2, names both sides, and leaves its folder alone.
Give it its own folder again, or move that one away so that it starts empty.
A part writes only into the folder that it started from, and ends if another is put in its place.

A folder knows that it was copied by its host, path and inode. A snapshot of a whole machine keeps those, and is caught by its starts and its log instead:
the replica waits without voting, and `status` says why.

**Tick numbers** ([the manual](../docs/worlds.md))

Whatever the clocks say, a restored world starts over 30 days' worth of ticks beyond all that any branch of its store has. Its generation is higher than any branch's too.
So it shares neither with the lost cluster, unless that ran for 30 days without its store, nor with an earlier `restore --take-over` of that store.

A restore without `--take-over` leaves no mark in the store, so a later one may have the same generation. That one starts beyond the earlier's ticks, from whichever branch, only if:

- both machines' clocks are right, and the restores are a few seconds apart or more
- the earlier world has not itself been restored since
- the store has kept its branches, and the file with which the world began or was last restored, or a prune's cut in its place

The two worlds' clusters always have different names.

**Upgrading** ([the manual](../docs/worlds.md))

A cluster that runs is upgraded by `quayside change`. For one that is stopped, or is of a release that had no such command:

```sh
quayside upgrade --data show [--shards N] [--replicas N]
```

This moves the world to this program's rules and formats, or to other numbers of shards and replicas. It loses no accepted input or answered call.
Players stay in, bodies stay where they were, resent inputs get their old answers, and cues and the set list go on.

The new folder replaces the old in one step, so if `upgrade` fails, or is killed before that, nothing has changed. The old disks stay in `parts.generation-N`, and all else stays as it is, with its owner.
A part that is started meanwhile waits, and then runs from the new folder.

A store outside the folder is given the end of the old history after that step. If it is a folder and does not take it, the upgrade is undone. A write to a bucket may land after it has failed,
so a bucket is tried with a file of no meaning first, and nothing is undone. If it then fails for 5 s, or `upgrade` is killed, the end of history waits in the archives' folders:
run `upgrade` again, or start the cluster. If all of those have been replaced, `upgrade` delivers it from `parts.generation-N`, so keep that until the cluster has run. It then exits 2, as the archives have no checkpoint, and they get one from the store when they start.
It names any ticks that the store has lost. With nothing to change, it still checks the folder, the keys and the store before it says "up to date".

**When it refuses** ([the manual](../docs/worlds.md))

It refuses, and changes nothing, if:

- Any part runs from the folder, or a file is added to it meanwhile.
- A replica's folder is missing. For a disk that is gone for good, make an empty one.
- A group lacks a majority of its logs, or its logs are older than another group's or than an archive's checkpoint. A log does not count if the file `world` beside it is damaged.
- A folder belongs to another world, another part, or a copy that has run.
- `parts/` or a part's folder is a symbolic link, or `prune` is at work in the folder.
- The store holds a later generation or a diverged history, lacks history that it was given, or cannot take the rest.
- `parts/` has been replaced by a copy, while the store beside it stayed. Add `--take-over` unless that is a trial.
- The history has forked, and you have not said which branch is the real one.
- A key is unusable, or `cluster.toml` has other numbers of shards or replicas than the logs. A missing key is only a warning, as `up` and `keys` make it.
