# A long night

`long-night.toml` on 0b2181b5, without link-time optimisation: 5,000 players at ten to a connection, eight sim nodes, four gates of one thread, and a fault every two minutes.
It had eight cores of a virtual machine for servers and bots, and its disks were in memory. The other 24 cores were full throughout. [The report](../../benchmarks/runs/eight-cores/long-night-seed-40121-0b2181b5.json)

**No answer was wrong.** 357 million inputs were all answered, and the replay matches in every tick.

**Nothing leaks.** The most that any part of a kind held, in MB, in each 20 minutes:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A gate's memory | 173 | 177 | 179 | 179 | 179 | 179 |
| A replica's | 140 | 142 | 140 | 140 | 138 | 138 |
| A sim node's | 68 | 84 | 75 | 69 | 69 | 74 |
| A director's | 26 | 25 | 26 | 26 | 26 | 26 |
| An archive's | 126 | 129 | 123 | 132 | 131 | 135 |
| A replica's disk | 100 | 96 | 96 | 95 | 98 | 99 |
| History | 87 | 177 | 266 | 355 | 444 | 534 |

Faults restarted most parts, which would hide a slow leak in those. An archive may gain 5 MB an hour.

**The run is void, and 6,322 of 216,000 ticks were late.** None was late to become final, or to reach any gate: the worst took 378 ms, through all 60 faults. Each was late between a gate and some player, by up to 4.6 s.

We put that down to too few cores, but did not trace each tick. The first came after 15 minutes. The bots, which run at a lower priority, were up to 1.3 s behind. Overload follows how idle those cores were:

| Idle, in half a minute | Such half minutes | With overload | Bots behind, median of the worst p99s, ms |
|---|---|---|---|
| Under 15% | 17 | 13 | Over 230 |
| 15 to 20% | 30 | 19 | 194 |
| 20 to 25% | 44 | 15 | 39 |
| 25 to 30% | 66 | 10 | 17 |
| Over 30% | 83 | 6 | 11 |

Overload was declared 57 times, once for ten minutes, and 306 who came back were turned away. Gates sent players on 44,149 times, though all four shared the same cores, so that cannot have helped.
The run should be made again on twelve cores of a quiet computer.
