# Layouts start from what runs

## The problem

One greedy pass gave machines to the log, then to gates, then to sim nodes, and the result was used whatever it was. Five bugs came of it:
all gates in one zone, a growth that replaced every gate, one that took a needless switch, one that was refused with 15 machines idle, and a smaller crowd that took more machines.

## What we do

1. **Make several layouts, and judge them.** `config::pools` gives the ways to share machines out, best first, and the first that lacks nothing is used. `lacks` now names a zone or machine that has all gates or all sim nodes.
2. **Each role takes from the zone with most machines left,** and in a running cluster gates choose first, as they are dearest to move.
3. **The eldest gates stay.** New gates are numbered after all others. `--players` never removes one of the first N, where N is how many the crowd needs. If it has no use for one, it says so, and the operator deletes it.
4. **Sim nodes come in one change, and go in the next.** That second step used to be the gates'.
5. **Replicas move only if they must,** and never when `--shards` asks for the present number.
6. **The log gets as many machines as the next smaller number of shards needs when full.**

## Options that lost

| Option | Why not |
|---|---|
| Remove an old gate once the new ones have players | Partners and redirects put players on gates that no login service lists. An empty venue shows nothing |
| Keep one old gate | All players would then hang on one machine |
| Mend "fewer players need more" with a fifth shard at 40,000 | 30 machines for 32, but it is not the layout that was measured, and a shard costs most of a core when idle |
| Deal replicas by cores, not by count | It would change every layout that `init` gives |

## What the property tests found

With rules 1 to 6, the hosts for a crowd still failed to carry a smaller one at seed 47: gates kept their machines, and left the sim nodes uneven zones. So a choice that ignores what runs is tried next.
Then 6 of 3,000 seeds failed, as the deal put three shards beside a director and an archive. `even_out` moves such a replica. None of 6,000 fails now.

| Property | Seeds | Fail on af424dcd's logic |
|---|---|---|
| No zone has all gates or all sim nodes | 300 | 18 |
| The hosts for a crowd carry every smaller one | 40 | 4 |
| With the same shards, the two eldest gates stay | 200 | 36 |
| And sim nodes never come and go at once | 200 | 27 more |

**Cost.** 41,000 players are told to have 32 machines, and were told 30. A cluster that grows out of shared machines keeps its old gates until the operator deletes them.
