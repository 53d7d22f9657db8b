# Where the time goes

The main job at full size: `peak.toml`, with 40,000 players on connections of their own and 400 sim nodes, on 72 shared virtual machines as they came.
All figures are of [one run](../benchmarks/runs/shared-machines/p2-peak-996cc47c.json) of 996cc47c, built without link-time optimisation. It is the best of [three on that set](a-full-house-on-shared-machines.md#the-sixteenth-question), and **did not pass**: 13 of 1,800 ticks were late, and it is void.

## Against the limit

| ms | Typical | Slowest 1% | Limit | How the limit is counted |
|---|---|---|---|---|
| A tick is final, beyond its window of 300 | 40 | 73 | 17 | The grace of 8 for inputs in a gate, two hops and a sync to commit (3.6), a hop to an owner, about 2 for the second half of its step, and hops to a director and a gate. A hop takes 1.3 here |
| An input is answered, beyond its line | 28 | 69 | 10 | [Two commits and two hops](the-way-of-an-input.md#the-path) |
| An input shows | 59 | 117 | 36 | [Half a frame's wait, the pass and its hops](the-way-of-an-input.md#the-path) |

| | Measured | Limit | |
|---|---|---|---|
| Server cores | 60 | about 17 | 125 µs for a player and second in frontends, 68 in sim nodes and 60 in the log, doubled for the last two at the peak's rate of inputs, and 11 indexers. All are estimates from [smaller runs](a-gate-among-forty-thousand.md) |

## Each phase

In ms after the tick's start, for the typical tick and, in brackets, the slowest 1%.

| Phase | Machines | Half have finished | Nine tenths | The last | The long tail |
|---|---|---|---|---|---|
| Provisional pass | 8 | 17 (24) | 22 (41) | 22 (41) | |
| Frames sent | 40 | 38 (59) | 51 (83) | 85 (174) | **34** |
| Sealed | 4 | 313 (319) | 318 (336) | 318 (336) | |
| Stepped | 8 | 322 (341) | 326 (346) | 326 (346) | |
| Heard to be final | 40 | 328 (348) | 332 (352) | 345 (406) | **13** |

With under ten machines, nine tenths are all of them.

## What the machines did

Shares of all cores' time after the warm-up, from `/proc/stat`. Phases overlap, as ten ticks are under way at once, so this is not split by phase.

| % | Computing | In the kernel, mostly sending | Waiting for the host | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| 15 of the log, with 3 cores | 12 | 19 | 8 | 4 | 56 |
| 14 of sim nodes, with 6 | 9 | 8 | 4 | 0 | 79 |
| 40 of gates and their bots, with 8 | 18 | 16 | 11 | 0 | 55 |

An idle machine waits for the clock: for the next look at its sockets, entry, seal or frame. By thread, from `schedstat` over 12 s of the peak:

| Cores on the mean machine | Own code | Kernel | Waiting for a core of its machine |
|---|---|---|---|
| Log: main threads; workers | 0.29; 0.02 | 0.08; 0.03 | 0.09; 0.05 |
| Sim: final lanes; passes | 0.29; 0.23 | 0.08; 0.00 | 0.06; 0.00 |
| Gate: frontends | 0.46 | 0.42 | 0.09 |
| Gate: indexer and coder; backend | 0.13; 0.07 | 0.01; 0.04 | 0.02; 0.04 |
| Bots | 0.83 | 0.39 | 0.28 |
| The tunnel, on each kind | 0.06 | 0.32 to 0.39 | 0.4 to 0.8 |

## Why the last were last

**Slower machines.** One gate, whose machine lost 61% of all its cores' time to its host, was the last to hear of half of all ticks. Two that lost 40 and 32% were last for another fifth. The same three, or their like, ended the frames.
The last sim nodes and leaders were on sound machines, and took turns: that is the spread of their work. No fault was struck.

## What stands in the way

- **The tail, for a pass.** With nine tenths of the gates a tick is final at 332 ms. A gate that loses most of its time is found and emptied in seconds, and which one it is changes within a run. Until then partners cover its final ticks, but
  nothing covers its answers or its provisional state. Three guards are on those, and one is on the worst of 44 million inputs. Only a second copy of every input, sent at once, would hold it on such hosts.
- **Packets, for the cost.** A player sends 53 a second and gets 49. Half of a frontend's time is the kernel's, which alone is two thirds of the 625 µs that 1,600 players a core would allow.
