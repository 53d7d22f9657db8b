# One rule for a bad replica

**Problem.** A spare replaced only a replica that was silent. Drills on real processes and disks, and full houses on shared machines, showed five faults of that.

| Seen | Why |
|---|---|
| A replica on a hung or full disk was never replaced, so the next fault stopped the show beside an idle spare | It still spoke |
| Two machines of one group that lost half their time made 28 of 70 ticks late | So did they |
| With one disk full, a spare shut out a replica that was only away, and inputs went unanswered when that came back. With no spare play resumed in 2 s | The move needed a write on the full disk |
| A machine that restarted within 10 s of a `repair` stopped the venue | The holder was shut out first, and evicted only once it had been silent for 10 s |
| With five replicas, a power cut in mid-move stopped the venue | The old replica was refused, and the new one not yet let in. [Rule 13](four-of-five-go-on.md) mends that |

The last three have one cause: the step that cannot be undone came first.

## Making a move that can be finished

| | |
|---|---|
| Take a move back if it is not finished | By reasoning only: with two spares, one's withdrawal can outrank the other's finished move, and give the post back to a disk that nobody has vetted. It would be a second consensus |
| Raft's learners and joint consensus | It would close the last second of risk for three replicas. But crash vectors, evictions and marks are all indexed by replica, and all thirteen rules would need a sixth member |
| Ask the bad replica to stand down | It is the one process that cannot be relied on |
| **The others excuse it, for 5 s at a time, and only then is it shut out** | Built. To consensus an excuse is an eviction and some lost messages, both of which the model already makes at any step. So safety needed no new proof |

A teammate excuses only after a trial write beside `moves.json`. The replica's own word that its disk is nearly full would not do: a disk that is down to its reserve can still note a move, and a dead replica should then be replaced.

The request was first made with the key of the replica that was asked, as a spare's other calls are. Seven process tests failed: the new machine of a `repair` has only its own replicas' keys. So it is made in the name of the one to be excused.

## What is slow

| | |
|---|---|
| The share of time that a machine's host steals | It misses slow disks. And on rented machines most of the delay was in the network, behind a thread that is not ours |
| A replica's own measure of its lag, by which the lead moves | That begins at 8 ms. It would spend spares on disks that are merely less quick |
| **The leader's: has it acknowledged what I had synced 50 ms ago?** | Built. It is end to end, and relative, so if every disk is slow nobody is moved. It is counted in the leader's heartbeats, so that one's own stalls blame nobody |

The spare adds up the time for which a replica is bad, and takes off the time for which it is well. That one balance also replaced the rule by which an election did not restart the minute.

## What it gains

In the simulator, where a spare waits only its 10 s:

| | Without | With |
|---|---|---|
| Two of a shard's three lose half their time | Ticks are late throughout | Both are moved in turn, and no tick is late after that |
| One is full, has slow syncs, has 80 ms of queue or stalls for 70 ms, and later another dies | The show rests on the bad one | No tick is late, in either move |

On real processes and ext4 disks, a replica whose disk was frozen, or filled to the last byte, was moved with its archive, and the show went on when another machine then died.

## What is left

- With three replicas, the group rests on two from the eviction until the new one has heard its witnesses. If one of those is destroyed in that second, the group stops.
- A slow replica is borne with for 70 s. On rented machines which ones are slow changed within 15 s, and followed their load, so a spare may be no better once it has the work.
- A machine that has been left for being slow does not become a spare.
