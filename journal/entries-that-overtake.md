# Entries that overtake

## The problem

Acknowledgements took 61 to 71 ms at p99 at a full house on shared machines, and 97 on slow disks. The guard is 50.

The guess was the mark, the second sync. The records of the last full house said otherwise:

- **12 to 15 ms of it is the gates'.** Three runs on the same machines, with the very same log but no whole crowd to send, took 48.5 to 56.
- **The log's tail was one shard's disks.** Counted from the quickest seal of all, its seals were committed in 35 ms at p99, and the other shards' in 7, 10 and 15.
  Two of its replicas had a sync of over 15 ms in 12% and 72% of all tenths of a second. Their loops stalled that long in 0.5% and 4%. So a host that is short of time delays a disk far more than a thread.
- The keepers had such a sync in 0.5, 3 and 8%, and a mark needs only two of them.

A replica made one write at a time. With an entry every 8 ms, a sync of 20 therefore cost the next entry up to 40. On disks that are always slow a shard avoided that by writing one entry a tick, for which an input waited up to 33 ms.

## Options

| | |
|---|---|
| Several syncs of the log's own file at once | Not built. By reading, the second waits for the first wherever they share a page, or a file system's journal. Our emulation of slow disks, a sleep, would have shown a gain that real ones lack. A start could also no longer tell a torn write from damage |
| **The unsynced tail also goes to a slot** | Built, as [for marks](marks-that-overtake.md). The log's files and their checks are as they were. It passes whatever holds the log up: a sync, a new file, a purge or a read. A disk that syncs within 8 ms hardly ever uses one |
| Files that are zeroed in advance, or direct writes | Timed with 16 KB writes on a virtual disk, twice each: 570 and 680 µs as now, 460 and 540 zeroed, 360 and 460 direct. Each was still three requests to the device, and it is those that a busy host delays. Not built |
| Followers ask for every entry's mark, as they do for a seal's | Tried in 334282fb, and taken out. It saves a hop: 0 to 2 ms in the table below, for 40 more messages a tick |
| The mark beside the entry | See below. Not built |

## What each gains

From the example `slow_disks`, six shows each, in virtual time with 2 ms for a hop. Answers are timed from a gate until they leave the log. Ticks are out of 1,710.

| | Shards | Answers: median, p99 | Ticks: median, worst, late |
|---|---|---|---|
| Syncs of 5 to 30 ms, before | 1 | 58, 85 | 353, 376, 0 |
| | 4 | 57, 84 | 359, 377, 0 |
| With tails, and so four entries a tick | 1 | **43, 59** | 351, 373, 0 |
| | 4 | **42, 59** | 357, 374, 0 |
| 100 syncs a second, one at a time, before | 1 | 45, 62 | 347, 365, 0 |
| | 4 | 142, 164 | 508, 728, **1,512** |
| With tails, paused when they take over a tick | 1 | 46, 88 | 347, 421, **15** |
| | 4 | 146, 183 | 515, 737, 1,548 |
| With all slots paused when syncs are seen to queue | 1 | 42, 63 | 342, 388, 0 |
| | 4 | 41, 66 | 350, 404, **1** |

So the first rule harmed a disk with a cap on operations, and marks' slots had been swamping such a disk all along. A slow sync does not show a queue. Three in a row do, if they end in order, one by one, and each takes twice what a sync takes alone.
Each new trial costs such a disk a tick of up to 40 ms more, so trials become rarer, down to one in nine minutes.

The example `weather` did not change, as its stalls stop a whole machine, and never a disk alone.

On real processes, `slow-disks.toml` cut to 700 players and 30 s, one run each on six cores:

| | Acknowledgement: median, p99 | Input shows, p99 | Ticks: median, p99, worst | The log's cores |
|---|---|---|---|---|
| Before | 73, 99 | 130 | 354, 375, 397 | 0.61 |
| After | 57, **78** | **117** | 353, 368, 373 | 0.84 |

It still fails both guards. The cores are those of four entries a tick, which quick disks always cost. No real network disk was measured.

The next full house on shared machines acknowledged in 48 ms at p99. It had other machines and quicker gates too, so it does not say what this gains by itself.

## How far physics allows

With syncs drawn evenly from 5 to 30 ms, the second quickest of three takes 28.5 ms at p99, and two such in a row 52.

| At a player, p99 | ms |
|---|---|
| Measured | 78 |
| Two syncs and six hops | 64 |
| And a gate's beat, which keeps its cores down: 2 to 10 ms | about 72 |
| The two syncs side by side, four hops, and that beat | about 46 |

So with the syncs in series we are 6 ms from the floor, and the guard is below it. For them to run side by side a mark must hold its entries, or a power cut would look like a loss. That was worked out, and left:

- Each control replica would receive and write every shard's inputs.
- A keeper that comes back late could no longer stop a group which lacks its last entries, as it cannot know whether they were committed. So a loss that is reported today would be silent.
- An input would show after about 96 ms at best, so the scenario would pass by a hair or not at all.

## The model

`consensus::model::tail_slots` runs the real choice of slot and the real rule for a start. Writes end in any order, fail or are torn, while terms change, entries are replaced, snapshots come and the replica restarts.
A power cut must leave what memory held at the last promise, or at some time since, which is all that the rest of the model asks of a disk. That holds in all 14,086,970 states with four entries, and the usual test has three.
It finds five planted flaws. A tail may not overtake a new term or a snapshot, since a start could not then tell it from a stale one.
