# Electing the log's leaders

## The problem

After the grace a tick has about 90 ms to spare. A leader's death should fit in that, and a machine that merely stumbles
should not start a round of elections. A seed must also repeat, and the `raft` crate draws its time-outs from a
generator that no seed reaches.

## No random time-outs

We never call the library's `tick`. Followers stand in a fixed order, 15 ms apart, starting with the one after the last
leader; the lease and the check for a quorum are ours too. Nothing is random, and time in which a process itself did
not run is not held against the others.

All figures below are from `examples/log_load`, on real processes and one shared disk, on a computer of 32 cores that was
busy with other work (load 25 to 90). Trust the comparisons, not the times. *Delivery* is from a window's close to the
last lane having every shard's inputs, so it includes the 8 ms of grace and must stay under about 95 ms.

## How long to wait

Four shards, 100,000 inputs a second, 12 lanes. Three alternated runs of 10 s without faults, and one of 20 s with six faults.

| First in line stands after | Needless elections in 30 s | Worst delivery with six faults | Ticks over 100 ms |
|---|---|---|---|
| 20 ms | 1 | 57 ms (killed) | 0 |
| 40 ms | 0 | 49 ms (paused); 147 ms (killed) | 0; 2 |
| 150 ms | 0 | 163 ms (killed) | 12 |

We did not find the cause of the 147 ms; the computer's disk had run full a minute or so earlier. We keep 40 ms: 20 already
misfires, and real machines are further apart. In `chaos.toml` and a scenario that fills, slows, cuts, wipes and rewinds
both leaders at once, no fault of a leader made a tick late.

## When everyone is slow

The first load test, starved of processor time, had 60 elections in 24 s. Each threw away a batch and brought a wave of
resends. We tried two kinds of patience, with all 15 replicas and their load squeezed onto one core or two, for 8 s a run:

| Extra patience | Elections, each run | Inputs accepted, worst run |
|---|---|---|
| None | 42, 54, 11, 34, 22 | 61% |
| 50 ms for each recent election but the first | 23, 11, 11, 17, 18, 25 | 83% |
| By how late the replica itself wakes and syncs | 26, 5, 15, 10, 28 | 84% |

Two more runs, one each of the first and last kind, ended in an error of the load test, probably for want of any figure to print.
Either kind about halves the elections, and we cannot tell them apart. We kept the first, which was already built. As
first written it would also have slowed the answer to leaders that really die one after another, so a replica that
starts again now cancels one election. Neither makes a starved log keep its deadline.

We had also had a follower refuse entries once a sync took 300 ms. On a shared disk all three would do that together. That now only
makes it unfit to lead.

## How many writes in a tick

The same three alternated runs. The last write of a tick carries its seal.

| Writes | Answer, p50 / p99 | Delivery, p99 |
|---|---|---|
| 1 | 20 to 22 / 36 to 42 ms | 18, 20, 32 ms |
| 4 | 6 to 7 / 13 to 15 ms | 17, 20, 22, 19, 20 ms |
| 16 | 3 / 6 to 14 ms | 30, 33, 16 ms |

The row for four takes in the runs with and without extra patience, and leaves out one in which the disk was full for 3 s.
One write leaves a gate nothing of its 50 ms, and sixteen tend to put a sync in the seal's way. We keep four.

## At the peak

One shard of a full house: 10,000 bodies, 300,000 inputs a second, 100 lanes. One run each (`log_load DIR 30 1 300000`).

| | Accepted | Answer, p50 / p99 | Delivery, p50 / p99 / worst | Ticks over 100 ms |
|---|---|---|---|---|
| No faults, 30 s | all 9 million | 8 / 39 ms | 19 / 85 / 141 ms | 6 of 900 |
| Leader paused 7 times | 99.97% | 9 / 69 | 23 / 68 / 145 | 5 of 750 |
| Leader killed 12 times, 3 s apart | 99.1% | 9 / 400 | 24 / 421 / 595 | 77 of 1,201 |
| Leader wiped 6 times, 3 s apart | 99.5% | 13 / 169 | 32 / 239 / 417 | 52 of 601 |

The leader used 0.6 of a core and each follower 0.3 to 0.4. **These miss the deadline.** Without faults the load's own threads
spent longer waiting for a core than running, so the tail is not all the log's. With kills and wipes it is much worse than
with pauses, and we have not found why: a replica that is still replaying or being refilled when the next fault comes
is the first suspect. All four shards at once, 1.2 million inputs a second, never had the cores that they needed on that
computer (at best a median delivery of 40 ms, with a third of the ticks late). All of this must be measured again on a quiet one.
