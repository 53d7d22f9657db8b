# A copy of history on each machine

## The problem

`init` without `--store` gives each machine a folder `history`, and only the archive on duty wrote to its own. The log then dropped those ticks.
So each segment was on one disk. With d39c311a, three machines and one restart of machine 0, the folders held 11, 6 and 0 segments, and none of them replayed.
Archives did not look for holes in such a store, as every folder had some, so `status` said nothing when a disk was lost.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not, or why |
|---|---|
| Require `--store` | It breaks the documented command, and three machines would need a fourth service |
| Every archive writes every segment from the log | The shards are read three times. An archive that was down, or has a new disk, needs ticks that the log has dropped, so files must be copied anyway. That is two mechanisms |
| The writer pushes each new file | It too needs a second mechanism for catching up |
| **Archives compare lists of files, and fetch what they lack** | One rule spreads new segments, fills a new disk, replaces rot, and joins the folders of older builds |

The writer proposes `Archived` only when most archives' lists have its segments. If it dies before that, the next writes them again from the log.

A list is three Roaring bitmaps, under 1 kB for an unbroken month, so it is simply sent whole. Files are fetched newest first, so that filling a disk
does not hold up the log. A fetch is 64 files or 4 MB, and shares the uploader's thread, so one thread still owns the claim.

## What needed care

- **Pruning.** A copy would fetch back what `prune` had deleted. So a list says where history is cut, and a copy fetches nothing from before its cut.
  Deletion does not spread: a stolen archive's key could then erase every copy. `inputs/` is not copied, as two copies would hand spent files back and forth.
- **Rot.** Only a file that its own archive finds unreadable is replaced.
- **Trials.** A copy gives and takes files only under the claim that an upload needs. Every archive now claims its folder at the start, so production has no unclaimed folder for a trial to take.
- **Holes** are reported only in the latest generation, since the machines of a restored world need not have been given the earlier ones.

## Measured

One run each, on one overloaded computer, with disks in memory.

| | |
|---|---|
| The world above, with 300 bots, after `upgrade` | All three folders had all 21 segments |
| Then machine 0's disk is lost for 10 s, while bots play | It had the first segment again 0.4 s after its start. Each folder replayed to the same digest |
| A restored history of 10,000 files of 1 kB, on one machine only | Both others had it in 8.5 s, and `status` named them meanwhile |

## A cut is one copy's own

At first a cut spread like any file. A review pruned one copy hard, as an operator would whose one disk is full. `replay` of the other two then began at that cut, and their next
`prune --older-than 30d` deleted history that was a minute old. So deletion did spread, a night later.

| Option | Why not, or why |
|---|---|
| Have `prune` say that it cuts every copy | The history is gone all the same, and the smallest disk sets what all keep |
| Never take another's cut | A copy that was down while the others were pruned would have a hole for good |
| **Take a cut only if no copy has the history that leads up to it** | A list now also names its copy's first hole. An archive that has just started waits up to 6 s to hear all the others first |

So a new disk is filled from the copy that keeps the most. If that one is down just then, the new disk begins at the other's cut.

## What else the review tried

On three machines on loopback, one run each. None lost anything or stopped a tick.

| Tried | Outcome |
|---|---|
| d39c311a with 1,000 bots, two shards, bans, cues and shut doors, killed under load. Its folders held 11, 7 and 0 files | After `upgrade` all three were whole. Both programs replayed the old ticks to one digest |
| A lost disk; an old copy put back; a machine down for 33 s while the others were pruned | Each copy replayed to the same digest, and restored to the same tick |
| One copy full for 22 s, then two for a minute | Ticks stayed under 320 ms. `status` named both, and all were level 15 s after there was room |
| `restore --take-over` from a copy that was behind, onto machines that had more | It said where history ended. Readers pass over the later files |
| The same again, onto machines that had the first restore's history | Every archive refused its store, and `status` said why |

With two of three copies full, history now waits in the log, where the third used to take it alone. That is the price of having each tick on two disks.

## Cost

History takes its room three times, and by default on the disks that hold the log. They now fill at the same pace, where they used to fill in turn.
Each file crosses the inner network twice. Neither was measured at a full house, nor on real disks. The simulator's archives share one store, so this is
tested by the archive's own rig and on real processes (`copies.rs`).

## Not done: the ban list in every checkpoint

Each stored checkpoint still repeats all bans and the last 5,120 calls. Three cures were weighed, and none was built.

| Cure | Trouble |
|---|---|
| Store the register less often | A rotten segment since the last one loses its calls |
| Store the difference from an earlier register | Two archives may choose different bases, and their files of one name would differ. `prune` must keep the bases |
| Cut it into chunks that are named by their hashes | It is the same for every writer, and looks best. But it needs a new kind of file in copies, scrubbing and `restore`, and `prune` must not delete a chunk that a running archive is about to name |
