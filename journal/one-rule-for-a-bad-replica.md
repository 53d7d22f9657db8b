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

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**With spares** ([the manual](../docs/repair.md))

```sh
quayside init --hosts a,b,c --spares d --out show
```

Start the spare like any machine, with `quayside run --machine 3`. Once a replica has been bad for a minute, the spare starts it with an empty folder, and it catches up from its group.

| A replica is | When | The minute counts |
|---|---|---|
| Dead | Most of its group have had its connections refused for a third of a second, or have not heard it for 10 s | From then |
| Stuck | Its disk is full or failing, or a write has taken 3 s | From 10 s later |
| Slow | Within the last second it has been 50 ms later than its leader to sync an entry, whether for its disk, its line or its cores | From 10 s later |

Time in which it is well is taken off again. So one that is bad in most seconds is moved, and one that has a bad moment now and then is not. One that is catching up is left to do so.

The machine's director and archive come with it, if they are dead or their disk is stuck. One that has no replica beside it is taken over too, a minute after most control replicas have not heard it for 10 s.
Gates and sim nodes are not, as the others share their work.

`status` has a line for each spare. It warns of one that is dead or whose disk is full, and names the replicas that no spare is left for. `targets` lists the spares, so they have the same alert as a part.

`status`, `operate` and the console find parts that have moved. To write the moves into your file, for `targets` or before you edit it, run `quayside repair --config show/cluster.toml`.

To add a spare later, add it to the file, run `quayside keys`, and start it with its bundle. No other machine needs to know.
Give it a line in `[supervisors]` too, such as `3 = "d:7399"`, or `status` cannot ask it, and `change` will refuse to begin.

```toml
repair_after_s = 60    # At the top of the file

[[spares]]
machine = 3
zone = "c"             # If parts have zones. `init --zones` lists the spares' after the hosts'
host = "d"
first_port = 7400
```

- A spare takes the parts of any number of machines, but never two of one group, nor one that would give its zone a majority. So with three zones, have one in each.
- Spares in the bad machine's zone go first, and then the file's order holds. Each waits 5 s longer than the one before.
- A replica that is only slow never goes back to a host that it has left.
- An archive that keeps its own copy is taken over only if a running archive *covers* it: that one has all history, or all that it last offered. One with no replica beside it also needs most archives to be heard. Otherwise its machine may have history that no other has, as just after a `restore`. Start it, or use `repair`.
- If a spare has a folder of the part from earlier, it moves that to `DIR/parts.replaced`, where you may delete it. Of a link it moves only the link. If the folder is a mount point, or on another disk, its files go to `replaced` within it.
- A spare that takes an archive rewrites its own `cluster.toml` if the running archives have another `broadcast`. Other settings are its file's, so make them with `change`, which reaches spares too.
- A spare must reach the replicas' `monitor` and `inner` addresses. Its bundle has the key of every replica, director and archive, so guard it as you do their machines.

**How a move is made** ([the manual](../docs/repair.md))

A group has one move at a time, the worst replica's first. It begins only if a majority is left that is trusted and no worse, and if the spare's own disk has room.

1. The spare asks the others to *excuse* the replica. Each does so only if its own disk takes a trial write, and only for 5 s unless it is asked again.
2. If the replica leads, it hands over. Two of three then evict it, and sync that. They have now *released* it.
3. The spare starts the new replica, which tells of the move. This shuts the old one out, and is the first step that cannot be undone.
4. Once a majority have synced the move, the new replica is let in.

If step 3 is not reached within 10 s, a replica that runs is let back, and the spare tries again a minute later.

From step 2 until the new replica has heard both others, which takes about a second, a group of three rests on those two. Either may restart, and both may lose power. But if one is destroyed just then, the group stops, though a slow replica
that had stayed could have gone on with the other. Five replicas have no such moment.

**Without a spare** ([the manual](../docs/repair.md))

```sh
quayside repair --config show/cluster.toml --machine 2 --host d
```

That gives all of machine 2's parts to a new machine, and says which bundle to copy there and how to start it. A gate gets a new public address, so give that to players. If the command is interrupted, run it again with only `--config`.

- The new machine starts its replicas once each group has released whoever holds their posts, by the steps above. Until then the cluster does not know of the move, so the old machine or a spare may hold their posts.
- If the new machine is to have no replica, the command itself tells the control replicas. Most of them must run, and it must reach their `inner` addresses. The old parts are shut out at once.
- It refuses to move an archive while your file's `broadcast` is not the running archives', and says what to write.
- It warns if your copy of the gates' certificate has expired. Give a new gate's machine a current one.
