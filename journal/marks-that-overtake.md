# Marks that overtake

**Problem.** A seal is synced by its shard, and then its mark by the control group. A replica makes one write at a time, so each of the two first waited for the sync under way.
Between the seal at 308 ms and the deadline lie 92 ms. Seven hops of 2 ms leave 78, and four syncs of up to 30 ms do not fit. With `slow-disks.toml` ticks were late, and the doors closed ([bug 216](bugs/bug-216-slow-control-disks.md)).

**Roofline.** Two syncs and no queue: 308 + 14 + 2 × 17.5 = 357 ms at the median, and 382 at worst. A follower that learns of the commit from its neighbour, or a later write that ends first, can save a little.
Only overlapping the two syncs could do much better, and that needs a new way to recover.

## Options

| | |
|---|---|
| **The right mark.** An answer to a pull waits for the mark of the seal that it asks for | Built. It waited for the latest seal's, so a lane that was behind stayed behind. As it leaves, it also tells of later seals that have their marks, or catching up would take a round trip for each tick |
| **Fewer entries.** A shard on a slow disk writes only as many as leave it idle a quarter of the time | Built. Four a tick up to syncs of 6 ms, and only the seal from 12.5 ms on |
| **Slots.** A keeper whose last write began 5 ms ago, and lacks an awaited mark, writes that to a small file on another thread | Built. Who keeps a mark, how many must, and who is heard at a restart all stay as they were |
| A twin shard keeps the marks too | Tried, and not built. It was the plan. One shard has no twin, and when all disks are slow the twin has the same queue. A fresh mark might be on the twin alone, for which a restart waits only 500 ms |
| Archives keep shards' marks | Not tried. Shards would need receipts and a secret, and would have to hear the archives at every restart |
| One disk is enough sooner than after 50 ms | Not tried. It is less safe |

## What each gains

From `cargo run --example slow_disks -- 8`, in virtual time: the median and worst tick in ms, and late ticks of 2,280. All rows have [doors that stay open](doors-close-for-load.md). Without those, shows of the first row did not end, as players never got in.

| | All syncs 5 to 30 ms, one shard | Four shards | Control syncs up to 60 ms, one shard | Four shards |
|---|---|---|---|---|
| Before | 375, 411, **13** | 380, 444, **94** | 361, 422, **26** | 364, 476, **184** |
| The right mark alone | 375, 407, 13 | 379, 412, 27 | 361, 415, 2 | 361, 408, 3 |
| That and a twin, always asked | the same | 379, 404, 8 | the same | 315, 356, 0 |
| One entry a tick alone | 363, 403, 1 | 373, 426, 17 | 359, 415, 22 | 365, 448, 220 |
| Slots alone | 364, 392, 0 | 368, 395, 0 | 333, 363, 0 | 335, 368, 0 |
| All three, as built | 355, 380, **0** | 362, 391, **0** | 333, 361, **0** | 335, 378, **0** |

So one shard is at the roofline. Four are 5 ms from it, as a tick waits for the slowest. In 40 shows of each kind none of 45,600 ticks was late, and the worst took 391 ms.

The twin is better by 20 ms where only the control group is slow and there are several shards. It is one line in `marks::keepers_of`, which pairs shard N with N xor 1.

**On real processes** there were two runs of `slow-disks.toml`, on a computer with more work than cores. Both were void, as the bots fell behind.

| Players | Median, worst tick | Late ticks of 1,500 | Doors |
|---|---|---|---|
| 150 | 363, 411 ms | 3 | Open throughout |
| 1,500, as written | 395, 504 ms | 530 at the last gate, and 1,124 in all | Closed for 20 s |

So the scenario has not been seen to pass, and by its guards it cannot: with 150 players an acknowledgement took 116 ms at p99, and an input showed after 163. Both wait for two syncs.

## Costs and limits

- **Slots help only if a disk takes several syncs at once,** as one that is slow for its distance does. The simulator and a rehearsal's emulation both assume it. No real network disk was measured.
  A disk that is slow for a cap on operations gains nothing, and is asked for up to 200 more syncs a second. One that syncs within 5 ms never uses a slot.
- An input waits longer for its entry on a slow disk, and less for the disk. Two syncs of up to 30 ms cannot keep the guard of 50 ms for an acknowledgement either way.
- Each replica has twelve more threads, which mostly sleep.

## The model

A slot is written in place, as a rename would take a second sync. So a write may be torn, and the keeper must never pick the slot that holds its latest marks.
`log::tests::model::mark_slots` runs the real choice with three slots and four marks, with writes that end in any order, fail, or are cut short by a restart. In each of 419,793 states every mark that was called saved is on the disk.
It finds four planted flaws. The least obvious is to use a slot before the first write of the log: after a restart, any of them may hold the only copy.

## On a quiet computer

`slow-disks.toml` with `--nodes 6` ran three times on 32 quiet cores, with 0661567c. Everyone got in, and there was no overload. The median tick took 364 to 366 ms, and the worst 401.4, 404.5 and 396.6.
So 1, 1 and 0 of 1,500 ticks were late, where the simulator had none. All three runs failed, as acknowledgements took 104 ms at p99, and inputs about 140 ms to show.

## A second reading

It looked for a mark that is called saved and is not, and for a reply that tells of more than its mark covers. The slots held up: marks only rise, so any two sets of them are in order;
an empty or torn slot fails its checksum; a refused write of the log keeps the marks that it began with; a new generation gets new folders; and `upgrade` reads the slots.

It found one gap, which was older, and which "the right mark" had widened from three entries to all that a lagging lane is behind by. An answer to a pull has the inputs of open ticks, and waits for no mark of those.
The lane then asks only for what follows that index. Suppose that all of a shard's disks go back to between the marked seal and that index, and no keeper remembers more. The group goes on, and other entries
take those places. The lane would step a later tick with inputs that the log has lost, and without those that replaced them. A pull now names its entry by term and index, and is not answered from a log that lacks it.
This was found by reading. The test forges such a pull, and does not stage the whole loss.
