# The baseline

Later versions are measured against **d88012f**, tagged `baseline`. It is the first commit on which we saw all three first shows pass
on one computer, each once, on 32 shared cores:

| | `club.toml` | `crush.toml` | `churn.toml`, without faults |
|---|---|---|---|
| Nodes; players to a connection | 8; 1 | 16; 100 | 12; 1 |
| Guards held | 26 of 26 | 22 of 22 | 26 of 26 |
| Finality after warm-up p50 / p99 / max, ms | 311 / 312 / 316 | 313 / 318 / 326 | 311 / 313 / 323 |
| Server cores; bots' cores | 2.5; 1.3 | 7.0; 3.0 | 3.9; 2.3 |
| Largest island, and its most pieces | 1,200 in 4 | 8,500 in 10 | 38 in 3 |
| Merges, splits and bodies handed off a second | 392, 345, 392 | 636, 544, 508 | 1,453, 1,451, 274 |
| Inputs a tick that are six or more ticks late, p50 | 73 | 4,165 | 121 |
| Whole islands, %; by heir | 100; 98.4 | 100 (of 9 bodies); 45.5 | 100; 99.9 |
| Replay matches uncut and in 37 pieces, at times real time | 155, 17 | 32, 11 | 131, 17 |

Rollback was one pass a frame in each. Ten minutes earlier, on c579b34, the crush was void twice, once with a connection for each player and once
shared: its bots fell behind. Other work was running then, and a bot's thread had 2,000 players where it now has 1,000; we changed both at once
and do not know which mattered. The crush is the touchiest scenario that we have, since all its players sit within 100 ms of the window's edge.

## The second baseline

The rebuilt gate is measured against **e44e145**: the old gate, with a measure that is true to the player. Bots choose their gates at random and acknowledge
packets as browsers do, and a tick is timed to the players that it is sent to.

| `peak.toml`, 400 nodes | 56 gates, on a quick set of machines | 60 gates, on a slow set |
|---|---|---|
| Server cores (gates) | 38.7 (30.0) | 59.4 (46.2), overloaded |
| Between machines, MB a second | 2,420 | 2,600 |
| Late ticks of 1,800, at the players | 160 | 648 |
| The same, timed to the last gate as before | 0 | 0 |

The last two rows are why the measure had to change. With 10,000 players at 30 inputs a second on one 32-core computer it held 764 to 829 players for each server core, in three runs that
were all void.
