# Newcomers and late ticks

## The problem

In a full house of af424dcd, 14 of the 21 late ticks came in the first 12 s, while 3,600 joined in a second and 87,000 connections shook hands.
We had two guesses: that newcomers are not covered by a partner from their first tick, and that handshakes hold up gates.

**The first very likely explains 2 of the 14, and is mended. The second explains none. The other 12 were bad hosts.**

## The twelve

Nine are put down to gate 13, one each to gates 10 and 38, and one to a shard's replica. Each had lost about half of its time at those moments, or more.
After the warm-up the three gates' machines computed for 2.8, 4.2 and 4.3% of the time, against 11.9% at the median gate. They were the three emptiest of the 48, so their players had been [sent on](a-slow-gate.md).
A gate on a bad host has players only from their coming until it is found slow, and so its trouble falls in the rush. It is not the rush's doing.

Six more full houses on shared machines, of 5032a608, had 304 late ticks. The first quarter of the time had 27 of them: 11, 0, 5, 3, 8 and 0.

On one computer, 5,000 joined six gates at a full house's rate for each, while one gate's threads stalled for 50 to 200 ms, a tenth of the time.
[No tick was late](../benchmarks/runs/doors/rush-with-a-stalling-gate-5032a608.json), though 26 were as timed to the last gate. That is one run, in which the bots did not stall with their gate as a fleet's do.

## The two

The report said that two players lost their gate at 11.4 s, and that two ticks were late then, one by 1,041 ms. `cargo run --example rush` has players come all through a simulated show, while one gate of six stalls.
Unlike the earlier tests of joins, it counts a tick only if the player was still on the connection when it arrived. One of its seeds had two ticks late, the first at 1,079 ms. See [the bug](bugs/bug-a-newcomer-hangs-up-on-a-gate-that-serves.md).

| Final ticks that were late to a player, of about 340,000 in 12 shows | Before | A newcomer moves |
|---|---|---|
| Stalls of 5 to 120 ms, a third of the time | 0 | 0 |
| 50 to 200 ms | 0 | 0 |
| 200 to 550 ms | 12, in 2 shows | 0 |
| 550 to 1,500 ms | 0 | 0 |

All 12 were a newcomer's. The test that we then wrote, with far players only, still lost one tick in two shows of four, and so found the bug's second half.
With both halves mended, none was late in 72 shows on fresh seeds, with two to four gates, up to 5% of packets lost, and stalls of 100 to 900 ms for up to two thirds of the time.

| Not built | Why not |
|---|---|
| The control leader tells a partner of the join, which now asks every 200 ms | A body's first tick is final over 200 ms after its join is logged, and no show lost a tick to that wait |
| A newcomer waits for their own gate, however long the partner covers | The partner can let them play at once |

## What a rush costs a gate's thread

A build that was not kept noted the processor time of each turn. Two gates of one thread took 300 players each, and were the partners of as many. These are ms in the worst second, from one run each on a very busy computer.

| Joins a second, for a thread | Until inputs are passed on: p99, worst | The whole turn: p99, worst |
|---|---|---|
| None | 0.7, 1.3 | 1.9, 2.4 |
| 25, as at a full house | 1.4, 5.4 | 2.6, 6.3 |
| 300 | 3.0, 7.0 | 6.0, 10.3 |

So at a full house's rate, handshakes, tickets and first frames add 0.7 ms to one turn in a hundred. To serve strangers only after the round would gain that much, and was not built.

**The worst turns are 4 ms longer, and we take those for memory.** On these virtual machines the first touch of a huge page takes 4.2 ms, as the host has to supply it, against 0.09 ms for one that it has supplied before.
That counts as the thread's own processor time, so no report shows it as a stall.

## The indexer's fresh memory

A gate keeps 264 final views, of about 2 MB each at a full house. So while the crowd comes, and for seconds after, it grows by a huge page in every tick: from 60 to 780 MB in 24 s. The indexer touched each page
while it made a view that every frontend was waiting for. It now touches the next 4 MB of its heap just after it has passed a final view on, unless more scenes wait.

24,000 joined in 8 s, all but 200 of them fed to the log. Two gates of one rehearsal did so and two did not, in one run. This is the processor time of the indexer's turns that made a final view, 2,349 for each pair:

| | Typical, ms | Nine tenths | p99 | Over 3 ms |
|---|---|---|---|---|
| Before | 0.41 | 3.7 | 5.9 | 254 |
| It touches its heap ahead | 0.39 | 0.75 | 1.2 | 1 |

The work has only moved: 263 of the touches took over 2 ms, and the longest 14. A scene that comes meanwhile waits. A gate holds about 5 MB more. Frontends look for packets every 5.6 ms, so they have no such quiet moment, and are as they were.

## A wrong guess

In two full houses the worst second for answers was that in which 2,000 came back at once. Five more had the same return and no such second.
Their worst seconds were elsewhere, and in the three that we could place, a shard had changed its leader within two seconds of it. So had one in the later of the first two.
