# Where the time went at 70326fe3

The main job at full size: `peak.toml`, with 40,000 players on connections of their own and 400 sim nodes, on 72 shared virtual machines as they came.
The figures are of [one run](../../benchmarks/runs/shared-machines/v3-peak-70326fe3.json) of 70326fe3, unless they say otherwise. It missed the fewest guards of [three on that set](../a-full-house-on-shared-machines.md#the-twenty-second-question), and **did not pass**: 15 of 1,800 ticks were late, and three guards were missed.

## Against the limit

| ms | Typical | Slowest 1% | Limit | How the limit is counted |
|---|---|---|---|---|
| A tick is final, beyond its window of 300 | 38 | 62 | 17 | The grace of 8 for inputs in a gate, two hops and a sync to commit (3.6), a hop to an owner, about 2 for the second half of its step, and hops to a director and a gate. A hop takes 1.3 here |
| An input is answered, beyond its line | 26 | 48 | 10 | [Two commits and two hops](../the-way-of-an-input.md#the-path) |
| An input shows | 63 | 110 | 36 | [Half a frame's wait, the pass and its hops](../the-way-of-an-input.md#the-path) |

| | Measured | Limit | |
|---|---|---|---|
| Server cores | 63 | about 17 | 125 µs for a player and second in frontends, 68 in sim nodes and 60 in the log, doubled for the last two at the peak's rate of inputs, and 11 indexers. All are estimates from [smaller runs](../a-gate-among-forty-thousand.md) |

## Each phase

In ms after the tick's start, for the typical tick and, in brackets, the slowest 1%.

| Phase | Machines | Half have finished | Nine tenths | The last | The long tail |
|---|---|---|---|---|---|
| Provisional pass | 8 | 17 (25) | 23 (70) | 23 (70) | |
| Frames sent | 40 | 43 (65) | 55 (80) | 75 (135) | **20** |
| Sealed | 4 | 312 (316) | 315 (323) | 315 (323) | |
| Stepped | 8 | 322 (335) | 326 (385) | 326 (385) | |
| Heard to be final | 40 | 329 (344) | 333 (347) | 343 (379) | **10** |

With under ten machines, nine tenths are all of them. A tick needs only two of a lot's three lanes, so it can be final before the last machine has stepped it.

## What the machines did

Shares of all cores' time after the warm-up, from `/proc/stat`. Phases overlap, as ten ticks are under way at once, so this is not split by phase.

| % | Computing | In the kernel, mostly sending | Waiting for the host | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| 15 of the log, with 3 cores | 12 | 20 | 6 | 4 | 63 |
| 14 of sim nodes, with 5 | 13 | 11 | 10 | 0 | 66 |
| 40 of gates and their bots, with 7 | 21 | 19 | 14 | 0 | 47 |

An idle machine waits for the clock: for the next look at its sockets, entry, seal or frame. By thread, from `schedstat` over 12 s of [an earlier run](../../benchmarks/runs/shared-machines/p2-peak-996cc47c.json), of 996cc47c:

| Cores on the mean machine | Own code | Kernel | Waiting for a core of its machine |
|---|---|---|---|
| Log: main threads; workers | 0.29; 0.02 | 0.08; 0.03 | 0.09; 0.05 |
| Sim: final lanes; passes | 0.29; 0.23 | 0.08; 0.00 | 0.06; 0.00 |
| Gate: frontends | 0.46 | 0.42 | 0.09 |
| Gate: indexer and coder; backend | 0.13; 0.07 | 0.01; 0.04 | 0.02; 0.04 |
| Bots | 0.83 | 0.39 | 0.28 |
| The tunnel, on each kind | 0.06 | 0.32 to 0.39 | 0.4 to 0.8 |

## Why the last were last

**Slower machines.** Three gates, whose machines lost 44 to 48% of their time to their hosts, were the last to hear of three ticks in five.
One sim machine that lost 21% kept its lots, and ended a third of all provisional passes. Only an owner runs those, so that is probably why inputs showed too late. The last leaders were on sound machines. No fault was struck.

## What stands in the way

- **Guards on the worst case, for a pass.** With nine tenths of the gates a tick is final at 333 ms. But one guard is on the worst of 44 million inputs, and another on the worst of 47 million final ticks sent. A host that takes a core for 100 ms can miss either.
  [Hedging](../hedged-inputs.md) covers a gate's second stall, but not its first. Nothing covers a stall of a shard's leader that is shorter than its election, and seven slow answers in eight are shared by a whole shard. Nothing covers an owner's pass.
  We expect that each would need a twin that does the same work all the time. We have not tried machines with cores of their own.
- **Packets, for the cost.** A player sends and gets about 107 a second, of which [only four could go](../packets-by-kind.md) with nobody waiting longer. Half of a frontend's time is the kernel's, which alone is two thirds of the 625 µs that 1,600 players a core would allow.
