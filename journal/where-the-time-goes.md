# Where the time goes

The main job at full size: `peak.toml`, with 40,000 players on connections of their own and 400 sim nodes, on 81 shared virtual machines as they came.
*Before* is [af424dcd](../benchmarks/runs/shared-machines/y4-peak-af424dcd.json), and *after* is [83ef539d](../benchmarks/runs/shared-machines/y7-peak-83ef539d.json), which has the twins. Each is the middle one by late ticks of [three runs on one set](a-full-house-on-shared-machines.md#the-twenty-fifth-question), and had three.
Figures are the typical one and, in brackets, the slowest 1%. [An earlier table](runs/where-the-time-went-at-70326fe3.md) says how the limits are counted.

## Against the limit

| | Before | After | Limit | Target |
|---|---|---|---|---|
| A tick is final, beyond its window of 300, ms | 39 (71) | 39 (72) | 17 | 25 (34) |
| An input is answered, beyond its line, ms | 26 (49) | 27 (50) | 10 | (35) |
| An input shows, ms | 59 (92) | 64 (99) | 36 | |
| Players for a server core | 651 | 531 | About 2,350 | 700, and then 1,600 |

**No target is met.** Another set's processors gave af424dcd 779 players for a core.

## Each phase

In ms after the tick's start. The time from nine tenths to the last is the long tail. A pass now counts when it is sent, and waits to share a packet with a final scene.

| Phase | Before: half of the machines | Nine tenths | The last | After: half | Nine tenths | The last |
|---|---|---|---|---|---|---|
| Provisional pass | 17 (25) | 23 (39) | 23 (39) | 23 (29) | 26 (47) | 29 (57) |
| Frames sent | 37 (56) | 44 (65) | 66 (115) | 41 (58) | 53 (73) | 83 (165) |
| Sealed | 313 (318) | 316 (336) | 316 (336) | 312 (319) | 315 (343) | 315 (343) |
| Stepped | 323 (339) | 327 (346) | 327 (346) | 323 (344) | 325 (347) | 327 (350) |
| Heard to be final | 329 (349) | 331 (352) | 339 (377) | 331 (356) | 334 (360) | 343 (390) |

## What the machines did

Shares of all cores' time after the warm-up, from `/proc/stat`. Phases overlap, as ten ticks are under way at once. An idle machine waits for the clock: for the next look at its sockets, entry, seal or frame.

| % | Computing | In the kernel, mostly sending | Waiting for the host | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| The log, before | 12 | 20 | 9 | 1 | 59 |
| The log, after | 15 | 23 | 9 | 1 | 53 |
| Sim nodes, before | 13 | 11 | 3 | 0 | 73 |
| Sim nodes, after | 17 | 11 | 8 | 0 | 63 |
| Gates and their bots, before | 14 | 14 | 7 | 0 | 66 |
| Gates and their bots, after | 16 | 16 | 10 | 0 | 57 |

## Why the last were last

**Slower machines.** Before, three gates whose machines lost 36 to 47% of their time were the last to hear of three ticks in four. After, the three that were most often last lost 36 to 51%, and were last in under half. No fault was struck.
The last leaders and lanes were on sound machines, in both.

## What stands in the way

- **Each twin adds work to the machines that stall.** Hosts take most from a machine that wakes often. Gates' machines went from 28% busy to 33%, and the log's from 32% to 38%. Seals and answers are later at p99 than before.
  Every twin won by itself in virtual time, where a packet or a wake makes no host take more. None has been played by itself on a fleet, and that is the next thing to do: one of them, [the quick hand-over](a-twin-for-the-leader.md#the-quick-hand-over-lost-at-a-full-house), was a loss there.
- **The typical tick is no sooner.** It is announced at 329 ms against a limit of 317, after a commit, a mark, a step and three hops in series. [Taking a hop out](a-deputy-for-each-owner.md) was not built. Each hop passes six threads of the tunnel.
- **A bot shares its gate's machine and tunnel.** When that stalls for 150 ms, no partner can reach the player. Bots on machines of their own would put four million packets a second through tunnels that carry about 10,000 each.
- **The cost.** Deputies take about 4 cores, and the second copy of each input about 5% of the gates. A deputy that runs only when it is needed was begun, and failed a test. Half of a frontend's time is still the kernel's.
