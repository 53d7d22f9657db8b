# Catching up on spare network

## The problem

At a full house, a zone came back after 15 s. For 2 s, 3.5% of all timely inputs were refused, answers took 838 ms at p99, and the returned replica took the lead. In another run ticks were late for 1.5 s as a wiped replica came back.
Three tries on one computer had shown nothing, and neither had the scale model.

**Why they had not.** Loopback carries gigabytes a second, and the model's networks carried 670 MB. The real machines' carry some tens, on one thread, for everything that they send and receive.
Raft sends a follower that is behind 32 messages of 128 KiB ahead, and we read old entries for it at 100 MB/s. So 4 MB stood in front of every answer, mark and heartbeat of that leader. Its round trips grew, and it was taken for slow.

The model now has `--kilobyte-ns`. `cargo run --example healing` has one shard at 270,000 inputs a second, on machines of 40 MB/s, and brings a zone back after 15 s. It showed the bug at once, and worse than the real run.

**Snapshots were worse still.** With 50,000 bans the control group's has 20 MB. The leader copied it three times on the thread that seals, and sent all of it again every 500 ms until it was acknowledged. A witness with no leader sent it again for every request, which is every 10 ms.

## The rule

*A follower that is behind is sent as much as one that is level, and one piece of 64 KiB more in each round trip* (`consensus::catching_up`). The first half makes sure that it gains on any line. The second sets no rate: it takes more of a faster network, and less from a follower whose disk is slow.

A snapshot goes without its summary, which its receiver fetches piece by piece. On a long line it asks for the next after 20 ms, without waiting ([why](bugs/bug-bc1-a-snapshot-that-never-comes.md)). So a repeat costs a few bytes, and the leader copies nothing. If nothing has been committed for 200 ms the group may need that follower, and entries go at full speed.

It only delays or drops Raft's messages, as a network might, so the model checker's rules are untouched.

| Other options, none built | Why not |
|---|---|
| A fixed rate | Too fast for some network, and too slow for another |
| One piece in each round trip, and no more | With 30 ms round trips that is under the log's 3.4 MB/s, so it never catches up |
| A window that follows the measured delay, as in LEDBAT | On shared machines delay mostly measures the host |
| Fewer messages in flight, by Raft's own setting | Each answer to a heartbeat frees one more, which is 13 MB/s whatever the network |
| The other follower sends the old entries | While one replica is behind, every commit waits for that follower too |
| A second connection, or a small socket buffer | The queue is in the machine's network, not in the connection |

## What each change gained

The first second after the zone's return, in the model, on one seed. Before it, answers take 31 ms at p99.

| | Late ticks | Accepted | Answers, p99 | Afterwards |
|---|---|---|---|---|
| As it was | 20 | 91.5% | 539 ms | Every tick late and under 70% accepted, for the 7 s more that we ran |
| With the rule | 0 | 99.86% | 110 ms | Answers in 35 to 40 ms, and level after 6 s |
| And answers from the disk bounded | 0 | 99.99% | 63 ms | The same |

The last row was a second bug. An answer of old inputs is to stop at 65,536, but only those were counted that had been logged just before their seal, which few are. So a returned archive was sent 1.5 MB at a time, by the one follower that commits needed.
On a case that we had not looked at before, another zone for 5 s, that made three ticks late. It now makes none, and answers take 54 ms.

**A wrong guess:** that handing the lead back was to blame. That is done 20 s later, and costs nothing that the model can show. The early change of leader was an effect.

In `catching_up::tests`, three replicas on 30 MB/s:

| | The longest that any message waited to leave, before | Now |
|---|---|---|
| Cut off for 15 s | 305 ms, and then they were dropped | Under 10 ms |
| Restarted after 8 s | 221 ms | Under 10 ms |
| Wiped, with a snapshot of 20 MB | 998 ms | Under 10 ms |

On real processes on one computer, with 20,850 bans of 400 bytes, a control replica that had been down for 45 s was ready 0.6 s after its start. No tick was late, and the lead did not move.

## What it costs

A replica is behind for longer, and its group has one to spare that much later. It gains about 9 MB/s in the model: 15 s take 6, and a wiped replica's 75 s of a peak would take about 30.
It is *trusted* once it has what the others had when it started, which is now seconds before it is level. A rolling restart would have gone on then, and stopped the show. So a replica that is far behind now says so, and is not ready.

While all are level there is no more work, and no more messages.

## What is left

- In the first second, returned lanes and archives ask for old inputs, up to 400 KB at a time. On a network that the show already half fills, answers then take 54 to 63 ms at p99, against the guard's 50.
- A replica decodes a snapshot on its main thread. It serves nobody for that long, as while it was away.
