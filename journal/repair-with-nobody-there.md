# Repair with nobody there

**Problem.** To replace a dead log machine took four steps, one of them on every machine, and the operator had to make sure that the old one never came back. Until then a second loss stopped the show.

## Options

| | |
|---|---|
| Raft's own change of members | Not built. Crash vectors, evictions and marks are all indexed by replica. A replica with an empty disk is already safe, so only its *address* has to change |
| The control group logs each move | The first plan. But a replica must refuse the old process before its group has recovered, when no log can be read. And the leader would have to know which spares are alive |
| **A post lists those that it replaces, the longest list wins, and replicas spread that in their hellos** | Built. Spares decide for themselves, so a dead one is never chosen. Two that act at once are just two moves. The command is the same move, made in the file |

While nothing has moved it costs two bytes in a hello, and two look-ups in an empty map in each turn. A spare asks each replica, director and archive for its moves twice a second. Neither was timed.

## What the model found

The model now has a replica with two processes. The old one runs on, and may restart, until it meets somebody who knows.

1. **A move must be synced.** Otherwise both teammates restart, recover with the old process, and commit what the new one lacks.
2. **That was not enough,** though it passed an exhaustive search of 6 million states. A random walk broke it after 975,864 steps. The old process had been *witness enough* for one teammate, as the other was evicted. That teammate's disk went back and forgot the move,
   and the two committed. So a move has two steps: the group shuts the old process out, and the new one is let in only once both teammates say that they know of the move and have evicted the old.
3. Thinking that through showed a third fault. Three replicas that cannot reach each other are each missed by the other two, and three spares would have emptied them all. A replica now misses another only while it has a leader.

With those, a move and two restarts are safe in all 83,571 states, and a move and any restart amid an election in all 3,583,656. And 3 million random steps each for three and five replicas found nothing.

## On real processes

The story test was late by 90 ms in every tick, in two runs of fifteen. A part that had learnt of a move in an earlier life forgot it on rereading its own stale file, and could then be dialled but not dial. After the fix 20 runs in a row had no such lag.

With 700 players on three machines, one was frozen for 25 s and then woke. The spare's replica was trusted 0.7 s after it first started, half of which is the spare's next look.
The worst tick took 346 ms during the repair, and 333 as the old machine came back and gave up. History replayed clean.
One took 456 ms nine seconds later, on a disk that other work shared, and was not explained. A second run, with its folders in memory, had 322 and 318, and nothing worse.

The first run also showed that a part which was started again on the old machine took its successor's post from `moves.json` for its own. Now only a launcher can give it a post that its file lacks.

## Going on after a power cut, by the marks

[Bug 45](bugs/bug-45-one-down-and-one-restarts.md) was tried once more: two of three go on if a log reaches the mark, where the keepers are on other machines and all have been heard. **It is not safe, and the venue still waits.**

- **Marks say nothing of votes.** The model was given perfect ones, which are never behind and never lost, so no layout of machines, zones or twin shards could do better. C is elected with B's vote and logs an entry. B's disk goes back. A and B go on in a lower term, and commit.
  Then C boots after all, its log has the later term, and they copy it. That is one old disk, which P10 says is survived. Rule 9 stops this only once one of the two knows of its commit.
- **One keeper's disk is enough for an overdue reply,** by reading, and that disk may be its own group's one old disk.
- **Much that is committed waits for no mark,** by reading: tick events, the cluster state, and the closing of a body. Lanes and shards act on those.

To close all three, keepers would have to sync every election and every commit before anything follows from it. That puts a sync and two hops into each election, which has 100 ms, and the control group could no longer ban without a shard.
So `init` lays machines out as before. What an operator must do is now one command.
