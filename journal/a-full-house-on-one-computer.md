# A full house on one computer

**It does not pass.** With the bots on the same 32 cores, half a house passed once, 28,000 players kept the deadline and missed
guards, and 40,000 were void in every run. full-house.toml itself was not run here, only its hardest minute.

All runs are on a quiet 32-core machine (virtual, AMD EPYC), one run for each row. Its host has other tenants, so *stolen* is the share
of CPU time that the host kept back during 4 to 10 s of the run. It decides more than most of our changes do. K is players to a
connection. Cores are means after warm-up, and where the machine is full they say what a part got, not what it wanted.

## 40,000 players

`quayside rehearse scenarios/peak.toml --nodes N --players-per-connection K`, which picks 12 gates and 5 shards.

| Commit | N | K | Stolen | Finality p99, max (ms) | Late ticks | Cores: log shards, sim, gates | Server, bots | Bots behind, p99 |
|---|---|---|---|---|---|---|---|---|
| 69d2cc3 | 400 | 200 | 1% | 421, 601 | 57 | 2.9, 9.2, 6.1 | 19.4, 6.8 | 45 s |
| 1269cd7 | 400 | 200 | 1% | 379, 411 | 4 | 2.7, 8.6, 6.4 | 18.9, 7.1 | 44 s |
| 69d2cc3 | 400 | 50 | 0% | 386, 412 | 4 | 2.9, 7.5, 7.6 | 19.0, 8.2 | 40 s |
| 1269cd7 | 400 | 50 | 1% | 366, 394 | 0 | 2.9, 7.0, 7.9 | 18.9, 8.2 | 43 s |
| 69d2cc3 | 32 | 500 | 4% | 412, 447 | 31 | 3.3, 7.0, 7.1 | 18.1, 8.2 | 38 s |
| 1269cd7 | 32 | 500 | 3% | 381, 407 | 2 | 3.2, 6.7, 7.5 | 18.1, 8.5 | 37 s |

All six are void, and declared overload from between 8 and 21 s to the end. Finality looks nearly sound only because it goes first and
the bots did not deliver the load: 7 to 11 million inputs had no answer. Between 39 and 80 threads were ready to run at the
moment of sampling, and yet 12 to 15% of the time was idle. We take that for the work of a tick falling due all at once, but did not show it.

## Looking for a setting

The *short peak* is peak.toml cut to 38 s, with 30 inputs a second from 24 s, judged from 26 s, and without its lag and leaving. These
runs are at 92e2fe0, with 400 nodes and K = 500, and with trial patches for the bots' threads, the niceness, and a shorter wait at the end.
*Huge* is `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, and *batch* is `chrt -b`. All are void.

| Players | Lot | Gates, shards | Bots a thread | Provisional niceness | Also | Stolen | Finality p99, max | Late | Server, bots | Bots behind, p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 24,000 | 2,500 | 12, 2 | 2,000 | 8 | | 11% | 452, 470 | 83 | 16.0, 7.2 | 0.2 s |
| 24,000 | 2,500 | 12, 2 | 2,000 | 8 | huge, batch | 21% | 558, 622 | 215 | 14.3, 7.0 | 1.5 s |
| 40,000 | 2,500 | 12, 2 | 2,000 | 8 | huge, batch | 30% | 622, 653 | 423 | 12.7, 6.1 | 9.9 s |
| 40,000 | 2,500 | 10, 2 | 4,000 | 3 | huge, batch | 15% | 346, 354 | 431 | 12.7, 6.1 | 0.5 s |
| 40,000 | 4,000 | 8, 1 | 2,500 | 3 | huge | 4% | 786, 846 | 414 | 15.3, 10.7 | 0.2 s |
| 40,000 | 2,500 | 10, 2 | 4,000 | 3 | huge | 4% | 423, 436 | 27 | 16.6, 9.5 | 6.2 s |

The fourth row is no success: it was overloaded until 24 s and had only 8 lots, so about half of the crowd cannot have been let in. With so
much stolen, the rows cannot be ranked, and no default was changed. They do suggest that one shard and eight gates (the busiest at 0.93
of a core) are too few.

## Waiting for memory

In those runs' profiles, 13 to 17% of a gate was in taking a packet's inputs, and a third of a shard's leader in finding accounts and
writing their ledgers. Both do little but look things up by body. So they now ask memory for a whole batch first (db2d8cb), as
[the bots do](what-bots-cost.md). The short peak at K = 200, before (d88012f) and after, in the order in which they ran:

| Players, nodes | | Stolen | Verdict | Finality p99, max | Late | Shards, sim, gates | Server, bots | Missed |
|---|---|---|---|---|---|---|---|---|
| 20,000, 400 | before | 7% | fail | 356, 362 | 0 | 2.90, 5.8, 6.79 | 16.6, 7.4 | Four guards on provisional state; traffic, 302.3 kbit |
| | after | 6% | fail | 346, 350 | 1 | 2.74, 5.6, 6.76 | 16.3, 7.7 | A tick in warm-up; two on provisional state |
| the same, huge | before | 1% | fail | 333, 340 | 1 | 2.60, 5.3, 7.08 | 16.0, 7.5 | A tick in warm-up, 402 ms |
| | after | 0% | **pass** | 330, 332 | 0 | 2.50, 5.3, 7.16 | 16.0, 7.9 | |
| 28,000, 16, huge | before | 0% | fail | 343, 385 | 0 | 3.32, 4.4, 8.59 | 16.9, 9.9 | Two on provisional state |
| | after | 2% | fail | 353, 381 | 0 | 3.14, 4.4, 8.28 | 16.5, 10.1 | Five on provisional state; acknowledgement, 50.5 ms; traffic, 300.7 kbit |

Shards cost 4 to 6% less in each pair. For gates there is no gain that these runs can show, and we had hoped for a tenth. Huge pages
saved no cores, and their better tails came with less stolen time, so they were not adopted.

The one pass is 1,250 players for each server core, at 30 inputs a second from everyone, judged over 12 s. From 20,000 to 28,000 players
the gates and bots grew by about 0.45 cores for each thousand, and the shards by 0.08. Carried on, a full house wants about 35 cores with 16
nodes and more with 400, while provisional state already suffers at 27. No setting closes that gap: gates and bots must get cheaper.

## A stall at every power of two

All four runs of 20,000 had their worst tick 9 to 10 s in, while players were joining, and waiting for a seal: 374, 400, 402 and 394 ms. Two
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
reproduced. 500 simulated shows did not do it either. But the code allowed it: a lane that was started afresh, or lost its lot and got it back, forgot its last frame. It no longer does. The earlier tables were all measured before this change.
