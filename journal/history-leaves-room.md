# History leaves room

**The problem.** Without a shared store, each of three archives keeps all history on a disk that also has replicas. At a full house's peak that is 4.3 GB an hour on each, and only a command could delete any.
One small disk took its replicas down with it, and three of one size stopped the show together.

## What should give way

A disk is finite. So in the end a venue must delete history, or stop. No rule does neither.

| By default | |
|---|---|
| Delete the oldest, and say so | The show goes on. But those are the last copies of the record of calls, and of rewards that nobody may have read yet, and the released manual says that only `prune` deletes. A warning does not bring them back |
| Delete only checkpoints, which a replay can compute again | By arithmetic a tenth more time at a peak, and a quarter on average. Copies would have to agree not to fetch them back. Not built |
| Keep each stretch on two disks of three | Half as much time again, and no copy would replay by itself. Not built |
| Shut the doors when the room is under a show's length | The venue would empty, and an empty one stores 1 kB an hour. But it turns players away from a show that might have fitted. Not built |
| **Delete nothing unasked, and make asking easy** | `init` says what will happen, and has `--when-full prune` and `--keep-history`. The one case that needs no choice, a single short disk, is handled by itself |

## A wrong guess: a hard floor

The first version had every folder store refuse files below a floor. Its tests on a small tmpfs passed. Then three machines played on a tmpfs of 32 MB each, with 300 bots, and all were filled to just above the floor.

| One run each, of 4 minutes | |
|---|---|
| The build before | Replicas ran out of room again and again, and went on each time that the log was trimmed |
| A hard floor | The log's own growth took the disks under the floor. History was refused, so the log could not be trimmed. **The show stopped for good** after 77 s, and after 110 s with `when_full = "prune"` |

A tick takes far more room in the log than in history, so to refuse a segment never saves any. The same would have followed every outage of a store that shares the log's disk.

So a short copy stands aside only while most archives say in their offers that they have room. Otherwise it takes what the log is waiting to drop, and nothing older. That needs no timer, and a shared folder has no floor at all.
While it stands aside it ranks last as a writer, and goes back to standby after one upload.

## Pruning by itself

It is the command's own code, on a thread of each archive. Three things needed care.

- **Whose store it is.** A trial may have other settings than production, and the same store. So the thread acts only on the word of an uploader that has just found its own line to be live, and then checks the claim, the branches and the head again.
- **Blocks, not bytes.** The first version added up the files' lengths. A small crowd's segment is far less than a block, and has a manifest in another, so it deleted many times too much. The test on tmpfs found that.
- **A mark that can be reached.** With a fixed mark, a disk that something else had filled to between the mark and the floor lost all but the last 20 s of history, for 0.3 MB. History may now have half of whatever is above the floor.

The mark is an eighth of the room that history could have, and not of the disk. So the alerts at a tenth stay quiet on a disk of its own, and a disk that others have mostly filled still keeps some.

An independent test found two more.

- **`keep_for = "0d"` deleted all history,** though 0 often means "no limit". The cluster's file is now refused. `prune --older-than 0s` is a deliberate act, and stays.
- **A new cluster warned that its first segment was missing,** as it pruned a store that had none yet. A store with no segment is now left alone. To ask whether the log's head is at tick 0 would have missed the empty copy of an older world.

## A short copy with a hole

The same test killed one of three machines with small disks for a minute. It came back short, so it took only new segments, and left a hole. A cut's opening is added up from every segment before it, so no prune could pass that hole, and the disk filled.
That copy had ticks 10,860 to 12,120 and 12,960 to 15,360, while the others had cut at 14,700.

| Option | |
|---|---|
| Fill the hole | The others may have pruned it |
| Cut at a checkpoint beyond the hole | The whole cure, and **not built**. A checkpoint's register has the bans, stewards and keys, but a cut also records the lots' assignment, and the hole may hide a generation's opening. A wrong opening would replace the last sound history |
| **Take another copy's cut** | Its opening was made from a whole history, so nothing is guessed. It needs a copy that has cut beyond the hole |

A short copy fetches the cut and what follows it only if more files will then go than come, and only with `"prune"`. With `"wait"` nothing would delete them, so they would only take the log's room.
Files are counted, not bytes, as offers have no sizes. They come before the old ones go, so for a moment they take from the floor.

**A wrong guess:** that fetching the cut was enough. The pruner asks for just the room that it wants. If that ended between the hole and the cut, it deleted nothing, and reported no trouble. It now goes on to the cut.

The fetch is tested in virtual time, and the prune on a tmpfs. The two have not been played together on real processes.
The whole cure [was built later](bugs/bug-a-prune-stops-at-a-hole.md).

## Measured

Three machines on loopback, each with a tmpfs of 64 MB, whose floor is 16. 150 bots played, on a very busy computer. One run each.

| Filled to | For 3 minutes | Afterwards |
|---|---|---|
| One disk, 15.5 MB | Its copy stayed at 356 kB while the others grew by 0.7 and 0.9 MB. All 17 parts stayed ready, and `status` named the copy | With room again it caught up, and replayed to the others' digest |
| All three, 15.5 MB | History went on, and so did the show. Two copies lacked one file | Both that were replayed had one digest, and `restore` lost nothing |
| All three, 24.9 MB, with `"prune"` | Each copy was cut again and again, and `status` said where. This was the build with the fixed mark | What was left replayed, and `restore` had all 150 bodies |

The show's stop on wholly full disks was not played again with this rule, which then takes every new segment as before.

Nothing was run at a full house, or on a real disk. A prune reads each segment that it deletes three times, at the lowest priority; its cost at that size is not known.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Pruning** ([the manual](../docs/archive.md))

```sh
quayside prune DIR --older-than 30d
```

`prune` deletes history from the store for good. Nothing else does, unless the cluster's file says so. It cuts at the last sound and whole checkpoint that is old enough, and what is left still replays and restores.
The cluster need not stop, and a `prune` that is killed can be run again.

- **A backup keeps its own age.** One that is only added to, as by `rsync` without `--delete`, gets the live store's cuts too. `prune` deletes what lies before such a cut only if that is old enough by its own `--older-than`.
  `replay` begins before the cut if all that leads up to it is there.
- **A branch that is not live** keeps the history that it goes on from until its own last file is old enough too. Then it is deleted with that.
- **A broadcast keeps its clips** of those ticks, unless you add `--broadcast PLACE`.
- It reads each file before it deletes it, and keeps any that is another world's.
- Ages count by the store's own clock, if this machine's is ahead of that. In a bucket that takes no file they count back from its newest segment.
- **Do not use a bucket's own expiry rules.** They leave a hole.
- It needs the right to delete. The archives' credentials do not, unless they are to prune.
- In doubt it keeps more. History must be old both by the venue's clock and by the files' dates, so a fresh copy of a store is kept longer.
- In a folder, time for which the cluster was stopped counts only as far as the machine's uptime proves it. After a reboot, add `--trust-clocks` if the clocks were right.
- On a full store it makes room for itself, by first deleting `reserve/` and the checkpoints before the cut.

**How much is kept** ([the manual](../docs/archive.md))

By default all history is kept, as it cannot be made again. A venue that is to run unwatched needs one of these settings, or both:

```toml
[history]
keep_for = "30d"       # init --keep-history 30d: the archives delete what is older
when_full = "prune"    # init --when-full prune: they delete the oldest when a disk runs short. The default is "wait"
```

To set them on a running cluster, edit the file and run `quayside change`. That takes no stop.

A disk is *short* when it has under 1 GB free, or under a quarter if it is small. A copy of the history leaves that room to the replicas on its disk for as long as it can.

| | With `"wait"` | With `"prune"` |
|---|---|---|
| One copy of three is short | It takes no more, and `status` exits 1. Its machine's replicas go on, and so does the show | Pruning begins before that, when an eighth of the room that history could have is left. Each cut is logged, and `status` has a `WARNING` with its tick |
| Most copies are short, or a shared folder is | They still take what the log is to drop, as that would take far more room there. When the disks are full **the show stops,** with nothing lost, until you add room or `prune` | The same |

- The archives prune as the command does. Each prunes its own copy, and a shared store is pruned by the archive that writes to it.
- History outlives `keep_for` by up to a sixteenth of it or an hour, whichever is less, and by the time to the next whole checkpoint. In a folder, time for which the machines were off does not count. In a bucket it does.
- What is deleted includes the feed's events that nobody has read yet, and the record of calls. A broadcast keeps its clips.
- `"prune"` heeds no age, so whatever else fills that disk costs history too. It deletes nothing if all of the history would not be enough.
- A trial from copied folders prunes nothing, nor does any cluster while it is in question which branch is real. But a trial from snapshots passes for the original, and prunes the real store by its own settings. A younger branch keeps the history that it goes on from.
- `keep_for` must be above 0. To keep everything, leave it out.
- A copy with a hole can be pruned past it only at another copy's cut. With `"prune"`, a short copy fetches such a cut and all that follows it, if those are fewer files than it has before the cut. It then deletes what lies before.
  Otherwise it stays short until you add room. So give a new disk room for all that the other copies have.
- `status` has a `WARNING` for an archive that cannot prune, as in a bucket that lets it delete nothing.
