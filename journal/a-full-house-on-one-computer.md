# A full house on one computer

**full-house.toml passed in two of the last three runs,** with 500 players to a connection, and none of the three had a late tick. The third missed the guard on traffic, in two of twelve million players' seconds.
It takes 15.4 to 16.0 server cores, which is **about 2,500 players for each**, and 5.3 for the bots. It needs a quiet host. [Every guard's figure](../benchmarks/full-house-on-one-computer.csv) is kept.

| Seed, commit | Verdict | Stolen | Worst tick, ms | Server cores | An input shows, p99 (100 ms) | Acknowledgement, p99 (50 ms) | Own body in frames (99%) | Most traffic (300 kbit) |
|---|---|---|---|---|---|---|---|---|
| 731, 6faea24 | fail: [a slow sync](#what-is-still-wrong) | not read | **410** | 15.3 | 71 | 30 | 99.99 | 295.9 |
| 741, d6a0d72 | **pass** | 0.4% | 368 | 15.9 | 78 | 33 | 99.94 | 297.5 |
| 742, d6a0d72 | fail: traffic | 0.6% | 351 | 16.0 | 90 | 39 | 99.86 | **303.9** |
| 743, d6a0d72 | **pass** | 0.06% | 335 | 15.4 | 69 | 30 | 100 | 295.9 |

Each of the last three also had about 13,000 inputs stamped ahead just after its lag cue, which the check excuses.

**Before that, three runs at ae7a669 were all on time and all failed guards.** Their reports were not kept, only these figures:

| Seed | Worst tick, ms | Server cores | An input shows, p99 (100 ms) | Most traffic (300 kbit) | Near players' inputs stamped ahead | Also |
|---|---|---|---|---|---|---|
| 601 | 386 | 17.4 | 146 | 302.3 | 501 | Acknowledgement 55 ms; own body in 97.9% of provisional frames |
| 602 | 393 | 17.0 | 110 | 300.7 | 13 | |
| 603 | 388 | 17.0 | 114 | 300.7 | 88 | |

Runs are on a quiet virtual machine of 32 cores (AMD EPYC), one for each row, with `tools/cost.py`, which calls `quayside rehearse`. Its host has other tenants: *stolen* is the share of
time that it kept back. K is players to a connection. Cores are means after warm-up; where the machine is full they say what a part got, not what it wanted. There are 400 nodes and 12 gates unless a row says otherwise.

## Who was sent too much

For a long time some player got 300.7 to 303.9 kbit in a second, and we guessed: at bots that read late, and at a ceiling too near the limit. Then we had the bots list every arrival of such a second, and the first list
showed it. In about 22 of its 30 ticks, some 95 bytes of answers came in one WebSocket message, and the frame in the next. A gate counts answers as riding in their frame's packet. But a shared connection's message is
full at 64 KB; the answers nearly always fit and the frame does not; and players keep their places in a round. So the same few players got a packet more than was counted in most ticks, 78 bytes each time.
Since d832813 a gate makes room for both before it writes either. The worst second was 291.1 to 297.5 kbit in all thirteen later runs of `peak.toml` and `short-peak.toml` whose bots kept up.

A second way past the ceiling showed when a noisy host stopped the bots: TCP held up to six frames for each player, and let them go together. The kernel is now given one frame for each, three more wait where the gate sees
them, and they count when they leave (6faea24). We stopped the bots of 12,000 players for 50, 100, 200, 400 and 800 ms, in three runs each way, alternately:

| | Players' seconds over 300 kbit | The worst, kbit | Own body in final frames |
|---|---|---|---|
| Before | 12,256, 13,174, 13,362 | 461, 451, 454 | 93.2, 93.0, 93.3% |
| After | 321, 154, 205 | 493, 397, 419 | 92.3, 91.9, 91.7% |

Stops of 100 ms or less did no harm either way. So it is better and not cured, and a stalled player loses a few more frames. We guess that the rest is the receiving kernel, which gives one stamp to bytes that it has merged.

## Where a frame's time goes

We had gates and lanes note each step for a while (that code was not kept). This is `peak.toml` from 52 to 60 s, its worst part, when a tenth of the plaza comes back during the peak. Milliseconds from the start of the frame's tick:
the median of all lots or gates, and the median of each tick's slowest. Two runs each way, alternately, with at most 0.2% of the time kept back by the host.

| | Before (d832813) | After (the changes up to 899e0ce, and others' of that hour) |
|---|---|---|
| The shards have sealed | 11 / 12 | 11 / 11 |
| The owner has stepped the final tick | 18 / 23 to 24 | 14 to 15 / 19 |
| Its pass begins | 23 to 24 / 28 to 29 | 14 to 15 / 19 |
| Its pass has ended | 30 to 31 / 36 to 37 | 21 / 27 |
| A gate's round begins | 37 to 38 / 40 | 27 to 28 / 30 |
| The round has ended | 49 to 50 / 58 to 61 | 38 to 39 / 43 |
| **An input shows, p99** | **97, 96** | **72, 70** |
| The same from 30 to 52 s | 78, 75 | 68, 68 |
| Cores of the whole run: sim nodes with lanes; gates; server | 6.9; 6.0 to 6.1; 17.3 | 6.0; 5.8; 16.0 |

The next seal comes at 44 ms. A round that lasts beyond it meets the burst of 54 lanes and 12 replicas, which rank above gates; we take that to be why ten milliseconds off the median took 25 off the tail.
These went in together:

- [A pass no longer waits for halos, and remembers less](rollback.md#a-pass-that-waits-for-nobody).
- A follower answers 27 pulls one after another, and now answers the owners' first.
- Owners found their islands in every tick, and sent them in every sixth. They now find them only then.
- `Option<Player>` kept its tag in the player's fourth cache line, and an input warms only the first. That miss was 4.6% of a gate's samples, and players who were answered apart from a frame were not warmed at all.

With 32 nodes one sim process took 119 MB. An owner was reckoned at six understudies, so the five nodes that owned nothing were dealt all 27, each with its five seconds of history. At three, the largest took **71 MB**.

## The whole show, before those changes

| Commit | K | Shards | Stolen | Verdict | Finality p99, max (ms) | Late | Shards, sim, gates | Server, bots | What went wrong |
|---|---|---|---|---|---|---|---|---|---|
| e695e6a | 100 | 2 | 0% | fail | 536, 695 | 196 | 1.9, 7.2, 6.4 | 16.5, 6.1 | Overloaded for all of the peak, and late at its start |
| 21b0f66 | 200 | 4 | 5% | void | 465, 670 | 439 | 2.8, 7.9, 7.1 | 18.8, 6.1 | Overloaded for 249 s; bots up to 36 s behind |
| 21b0f66 | 500 | 4 | 0% | fail | 331, 347 | 0 | 2.5, 7.2, 5.7 | 16.4, 5.1 | Traffic, 303.9 kbit. Nothing else |

We went to four shards on a guess that the first row's two leaders were full. The last row changed K too, so it does not show that. The check takes about 70 s, and no process of the last run took over 1.2 GB.

## Against the baseline

`short-peak.toml` at half size, which the baseline can carry: 20,000 players at 30 inputs a second, K = 200. Three runs each, alternately; medians and ranges.

| | Baseline (d88012f) | 21b0f66 |
|---|---|---|
| Server cores | 16.6 (16.1 to 16.8) | 9.3 (9.1 to 9.6) |
| · gates | 7.4 | 3.4 |
| · sim nodes with lanes | 4.8 | 3.2 |
| · spare sim nodes | 0.62 | 0.23 |
| · shards | 2.8 | 1.8 |
| Bots' cores | 7.8 (7.4 to 7.8) | 2.9 (2.8 to 3.1) |
| Players for each server core | 1,200 | 2,140 |
| Worst finality, ms | 333, 339, 341 | 320, 321, 321 |
| Age of provisional state, p99, ms | 61, 67, 71 | 37, 36, 36 |
| Most traffic in a second, kbit | 297.5, 299.1, 299.1 | **300.7, 303.9**, 297.5 |
| Verdicts | pass, pass, pass | **fail, fail**, pass |

With all 40,000, `peak.toml`, one run each:

| | K | Verdict | Finality p99, max | Server, bots | |
|---|---|---|---|---|---|
| Baseline | 200 | void | 385, 424 | 19.4, 7.8 | 33,590 let in; bots up to 43 s behind |
| 64267ae | 100 | fail | 334, 340 | 15.8, 6.4 | Only traffic, 307.1 kbit. Two shards |
| 21b0f66 | 200 | fail | 332, 338 | 17.1, 6.1 | Only traffic, 300.7 kbit |
| 21b0f66 | 50 | void | 348, 357 | 17.9, 7.5 | Bots 68 ms behind at p99; overloaded for 6 s |

## The fewest cores

`short-peak.toml`, K = 500, at 21b0f66. `--server-cores` confines the cluster, and gives the bots the rest. Each is judged over only 12 s.

| Cluster confined to | Verdict | Finality p99, max | Server cores used |
|---|---|---|---|
| 22 | pass | 331, 334 | 16.8 |
| **20** | pass | 337, 351 | 16.4 |
| 18, with two shards | fail, 328 late | 784, 817 | 17.1 |
| Not confined, 32 nodes | pass | 335, 340 | 18.0; one node took 104 MB |

At 6faea24, one run each, it passed on 19 and on **18** (worst ticks 342 and 341 ms; 15.4 and 15.1 cores used). On 17 no tick was late, but four guards failed.
So the peak needs 18 cores, 2,200 players for each, and uses five sixths of them.

## What was changed

The baseline wanted about 35 cores, and no setting of lots, gates, shards or priorities closed that gap (the tables are in this page as it was at adeba78). Gates are [another page](the-cost-of-a-gate.md), and so are [the bots](what-bots-cost.md).
Most of these went in together, so only some have a figure of their own.

| Change | Figure |
|---|---|
| [Lots of 1,500](halos-and-understudies.md), and [a rim of 0.75 m](rollback.md) | Most of the sim nodes' 4.8 to 3.2 above |
| A spare that is not among the next to be needed *dozes*: it pulses once a second, and is cast last | 346 spares: 0.56 to 0.66 cores before, 0.26 to 0.29 after |
| A shard's accounts are one cache line each, asked for a few inputs ahead, in huge pages; gates batch every 5 ms | 2.8 to 1.8 above |
| A provisional lane with nobody for a gate falls silent | None that we could see: 6.6 cores before, 6.8 after on another machine |
| [Provisional lanes rank with gates](who-goes-first.md) | Not measured alone |

## What was tried and left

| | Figure |
|---|---|
| mimalloc | 7% less at 24,000 players against plain glibc, with sim nodes at 94 MB. Once glibc had huge pages too, none: server and bots took 23.3 against 23.5 and 22.5, and at K = 50, 25.0 against 24.8. Sim nodes took 70 MB against 50 |
| Fat LTO, one codegen unit and x86-64-v3 | 19.4 against 20.4 cores, but the slower run had 16% stolen. The build took 278 s against 111 |
| Three shards for four, again at 899e0ce | 15.8 and 15.7 server cores against 16.0 twice, with the busiest leader at 0.41 against 0.35, and no better lag. We kept four |
| Five, three and two shards | 3.4, 2.5 to 3.0 and 2.2 to 2.5 cores, with the busiest leader at 0.32, 0.45 and 0.55 |
| Ten and sixteen gates | 5.8 and 6.8 cores, against 6.3 to 6.6 for twelve |

Every other run of the short peak with 40,000 players, in order. *M* is a build with mimalloc.

| Commit | Runs | Outcome |
|---|---|---|
| f4b448f | K = 200, twice (one M) | Both void, with 15 and 17% stolen, before gates were cheaper |
| 6ccb98a | Six (five M), K from 50 to 500 | Three void, with bots 50 to 170 ms behind at p99. Three failed: on provisional state and traffic, on traffic, and on stamping ahead |
| 64267ae | K = 200 three times, and 50 twice | The two M passed. The other three failed only on traffic: 302.3, 305.5 and 302.3 |
| e695e6a | K = 50 | Failed on acknowledgement, provisional state and traffic (345.5) |

## What is still wrong

- **Traffic does not yet hold by construction.** In seed 742 two players got 37,642 and 37,906 bytes in a second, at 204 and 227 s, when gates were also slow to hear of ticks. We have not seen those seconds' arrivals. On a stream only the far crowd
  leaves a frame's room for bunching, and the rest may fill the ceiling; that is the first thing to try. The bots' log says who and when.
- **A slow sync made one tick late** in seed 731: two replicas of a shard took 93 and 101 ms. That tick and the next worst came just after a multiple of 150, when every shard has a new base and frees its files, all on the one disk. Shards now take turns (f3588da). None of the
  next three runs had such a tick among its five worst, which is too few to show that this was the cause.
- **There is no room for a noisy host.** Three runs of `peak.toml` with 3, 5 and 7% stolen were all overloaded and void, the last two at 88298ea.
- **Small K costs about 2.5 cores more,** at 50 against 200, much of it in the kernel. Of six runs with 50, one passed.
- Sim nodes are now the largest part. The solver and the bodies' acting are a third of them, and the kernel nearly a quarter.

## A stall at every power of two

This is from the baseline's time. All four of its runs of 20,000 had their worst tick 9 to 10 s in, while players were joining, and waiting for a seal: 374, 400, 402 and 394 ms. Two
runs of 40,000 had one at 5 s, with as many players in. Runs with 16 nodes had none among their worst. So it went with the number of lots, and
so with a replica's number of sockets.

Linux doubles a process's table of open files when it is full, and if the process has threads it then waits for every core to pass
through the scheduler. A loop of `dup` in a process with two threads, on a busy computer, stopped for 15, 15 and 31 ms at 256, 512 and 1,024 files. Every
part now opens one file at number 16,383 when it starts, and closes it again.

The first 13 s of peak.toml with 20,000 players joining, 400 nodes and K = 200, alternately, with nothing stolen:

| | Worst tick in each of three runs (ms) | Verdicts |
|---|---|---|
| Before (7c19d4f) | 374, 396, 369 | fail, fail, pass |
| After (c9f3354) | 325, 324, 320 | pass, pass, pass |

One failure was acceptance at a delay of 250 to 300 ms, 99.878%. The other counted two rollback passes in one frame, which we have not
reproduced. 500 simulated shows did not do it either. But the code allowed it: a lane that was started afresh, or lost its lot and got it back, forgot its last frame. It no longer does.
