# A leader that is slow but alive

## The problem

In [one full house](a-full-house.md) a shard took up to 469 ms to seal, for 13 ticks, with no election, and we had not recorded why.
Three causes were possible, so we gave the simulator a fault for each: a slow disk, a loop that stutters, and a queue on the
machine's line that grows until every message waits.

Two of the three were already harmless. A leader's own disk is on no path: it sends before it syncs, and two followers are a majority.
A stutter is either a silence, and brings an election, or shows in the leader's own lateness, and brings a handover. **The queue was not.**
Heartbeats kept coming, only late, and the leader's own loop and disk were well, so nobody did anything for as long as it lasted. That run
looks the same: no election, and 39 ms from the seal to the last lane, against the usual 4. It is still only a likeness.

Reading found a likely way to such a queue. A lane stayed with whichever replica had last answered it. After a late seal it asks all
three, and the leader knows of a commit first. So every late seal moved lanes to the leader, for good. The archive read from it too.

## What we built

- **Lanes and the archive pull from followers**, a lot's two lanes from different ones. The leader is asked last, and never kept.
- **A late word counts as an old one.** Every word between replicas echoes the last one that came the other way, which times a round
  trip by one clock. A follower counts its leader as silent for as long as that trip exceeds twice its trip to another follower.
  No new time-out was needed, and where all lines are long nobody is blamed. We did not use the seal's own lateness, which is also
  what a follower's slow disk or wrong clock looks like.
- **A truce.** Raft lets any word of a living leader end a candidacy. So whoever stands, or backs a candidate, lets the leader's words wait for 20 ms.
- **Handovers come just after a seal**, and count single long stalls and round trips, not only means.
- **Replicas tell what held them up**, and a report lists that under each slow seal.

We also stopped replicas from beginning and freeing their files at the same entry, which would hold up all three disks at once. We have not seen that happen.

## Figures

`cargo run --profile hunt --example slow_replicas`: 24 simulated shows for each row, with the fault on for 4 s. The worst tick of all, in ms.

| Fault | Before | After |
|---|---|---|
| The leader's syncs take up to 250 ms | 330 | 330 |
| It runs for 3 ms and stalls for 15, 25, 35, 60 | 344, 362, 381, **404** | 344, 363, 380, 360 |
| Its line queues for 10 ms each way | 365 | 346 |
| ... for 20 ms | 382, and one show **broke a promise** | 371 |
| ... for 40 or 80 ms | **all 24 broke a promise** | 369 |
| The control leader's line queues for 40 or 80 ms | **all 24 broke a promise** | 319 |
| A follower has any of these | 318 to 331 | 330 to 332 |

Each fault of a leader now costs one election, and a follower's none. A slow follower costs 14 ms more than it did, as some lot waits out its lanes' patience.
With the same fault on every replica there were no elections, but for one with slow disks (4 before) and 41 with stalls of 60 ms (none before), in about 60 groups.

On real processes, with 2,000 players, both leaders were put on a tenth of a core four times, and no tick was late. **None of this has yet met a real queue.**

Is it more nervous when everyone is short of time? `log_load`, 8 s a run, before and after in turn, on a computer that others were loading too. Its
stand-ins for lanes still pull from every replica.

| | Elections, before | After | Accepted, before | After |
|---|---|---|---|---|
| Three shards and 300,000 inputs a second on two cores | 22, 21, 19 | 22, 20, 15 | 91, 81, 88% | 87, 95, 81% |
| Four shards and 1.2 million on 18 cores | 26, 26 | 6, 23 | 93, 95% | 100, 98.5% |

No worse, and too few runs to say more. In only one of the ten, that with 6 elections, did every tick reach its lanes in time.

## What failed

- **Split votes, in groups of five.** One show in about twenty had a tick of up to 460 ms. Two followers with longer logs than the first candidate's stood
  at once. Three guesses did not cure it; a trace showed one of them backing the other and standing all the same. Now the better log goes first, and whoever backs another
  withdraws. In 189 shows, 90 or so of them with groups of five, the worst was then 374 ms.
- **A stall of the whole computer moved the lead.** A rehearsal showed all three replicas stalled for 50 to 60 ms, an election, and a tick of 397 ms. We blamed the
  round trips, and tried two cures. Asking for two long trips in a row saved no election and cost up to 30 ms under a queue. Excusing the leader after a follower's
  own stall changed nothing. It was a handover: the leader set its fresh stall against what its followers had said before theirs. It now waits for two more of their
  standings, and 60 such stalls in the simulator bring no election, where they brought 72.

## Left alone

Raft's own words are about 1,600 a second at a leader, by our count from the code. Answers to 50 gates are 6,000, and their batches at least as many. Telling followers
only of the commits that seal would save 360, so we did not. Fewer batches in a tick would save more, and [cost the answers time](electing-log-leaders.md#how-many-writes-in-a-tick).

## A favourite on a slow machine

In a later full house (seed 311) one shard changed its leader nine times in five minutes. Its favourite was on a machine that the host robbed of a third as much time as it used. As a follower it looked well, got the lead back after 20 s,
and lost it again. None of those made a tick late, but a change of leader is among the worst ticks of most runs. The wait now grows fourfold with each return.
