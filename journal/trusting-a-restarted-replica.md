# Trusting a restarted replica

[docs/recovery.md](../docs/recovery.md) has the rules. This page says why they replaced [the first ones](old-disks.md), and how far they have been checked.

## The problem

The first rules had passed 18,000 storms of random faults. A review then wrote five stories by hand, and each broke them.

| Finding | What happened | Why |
|---|---|---|
| L2 | A group of five changed sealed ticks, with never more than two old disks | Its witnesses had spoken at different times, and three had been old in turn |
| L3 | A group of three served a seal that later changed | Counts begin again at 1, so a dead incarnation outranked the living, and its delayed messages counted |
| L4 | A group of five committed on an acknowledgement from a wiped disk | A replica raised its own count, and no witness knew the new one |
| L5 | One full disk stopped a healthy majority after a power cut | The others voted only for the best log, whose holder could not write, and so could not stand |
| L6 | One term had two leaders | A replica was trusted before its witnesses' term was synced |

So random faults say little about this protocol. Each of the first three needs several restarts in one order, with the right nonces.

## Options

| | |
|---|---|
| A patch for each story | The review's sketch did that. It leaves no argument that there is no sixth. |
| Trust a disk unless an operator says that it is old | Plain Raft, with nothing to prove. But P10 is about the disk that nobody knew was old. |
| The published crash vectors, as they are | They need a majority that never restarts at once. A power cut must not end the world. |
| **Crash vectors, with "all the others" as a second kind of witnesses** | Chosen. What differs from the paper is three rules, and those are what the model is for. |

Two things went, as they did not pay for their proof. A replica that is catching up no longer votes. And nothing but `consensus/safety/` touches the Raft library, so
the choice of a leader, which has most of the code and all of the timing, needs no proof at all.

Two things came. A replica with no leader copies a witness's log, which cures L5. And a group in which most disks are empty asks the rest of the cluster
whether there has been a world, where it used to begin one.

## The model

It is written for `stateright` and not in TLA+, so that it runs the real `Recovery` and the real count of followers' acknowledgements. The Raft around them is a copy of 260 lines,
with elections, hand-over, copying of logs, and writes that a crash can lose. After every step a committed entry must be on a majority of the disks (an old one counts), none may change,
a term has one leader, and a follower holds what it has acknowledged. Each run must also reach a state in which all have recovered.

The old rules are kept beside the new, and both are run within the same bounds. The figures are distinct states.

| Bounds | Old rules | New rules |
|---|---|---|
| Five, three rewound in turn (L2) | lose an entry, after 13,971 | safe in all 32,174 |
| Three, all restart, one wiped, two late messages (L3) | lose an entry, after 406,902 | safe in all 1,276,278 |
| Five, one starts three times (L4) | lose an entry, after 23,109 | safe in all 29,590 |
| Three, two rewound in turn, any write lost (L6) | two leaders, after 49,198 | safe in all 100,612 |
| Three, two wiped at once | lose an entry, after 3,124 | stop, or are safe, in all 367,885 |

Those bounds were drawn round faults that we knew. These were not:

| Bounds | New rules | CPU time |
|---|---|---|
| Three, any one restart amid an election or a hand-over | safe in all 588,476 | 5 s |
| The same, with any two restarts | safe in all 27,149,725 | 165 s |
| The same, with one restart and any one late message | safe in all 26,400,965 | 186 s |
| Three, any one restart amid two elections, with one entry | safe in all 2,706,658 | 20 s |
| Five, a wiped voter | safe in all 2,905,056 | 44 s |
| Five, two rewinds while a follower counts | safe in all 913,009 | 21 s |
| Three and five, six restarts, five terms, six late messages | safe in 20 million random steps each | 270 s |

The first runs with the tests, and the others with `--ignored`. One restart amid two elections, with two entries, was given up after 15 minutes, with nothing found.
The model has no snapshots, no time and no roll call, and says nothing of a group that is merely stuck, as in L5.

### With evictions and courses

The wide searches were run again on rules 1 to 10, as they are after the third fixes of bugs 24 and 45. All were safe. The model has no receipts: to it they are marks.

| Bounds | Distinct states | CPU time |
|---|---|---|
| Three, any two restarts amid an election | 42,029,597 | 407 s |
| Three, any one restart and any one late message | 39,154,656 | 409 s |
| Three, any one restart amid two elections | 2,706,658 | 30 s |
| The same, comparing courses | 2,339,484 | 33 s |
| A copy's log amid an election, in four orders | 5,684,791 in all | 131 s |
| Any eviction and any restart amid an election | 22,571,789 | 202 s |
| An eviction, a restart and any one late message | 14,820,474 | 158 s |
| An eviction and two restarts amid an election, with any write lost | 12,704,230 | 152 s |
| Two evictions and any three restarts | 36,281,024 | 499 s |
| The same, from disks that have an eviction | 10,889,100 | 155 s |
| Two evictions and two restarts, with statuses one at a time | 3,180,928 | 27 s |
| Five, a wiped voter | 2,905,056 | 76 s |
| Five, two rewinds while a follower counts | 1,532,886 | 50 s |
| Anything, for three and for five | 20 million random steps each | 305 s |
| Anything with evictions, and with evictions on old disks | 5 million random steps each | 56 s |

## Do the tests know?

Each old fault was planted in today's code. The *adversary* schedules the real group one step at a time (5,000 seeds), or one scene at a time (10,000), for three and for five.

| Planted | The model | Its story | Adversary: seeds that fail |
|---|---|---|---|
| L2: witnesses need not agree | finds it | **passes** | **none** |
| L3: promises go to anyone | finds it | finds it | 1 |
| L4: an outranked replica stays trusted | finds it | finds it | 27, and only as a stuck group |
| L5: no copying of logs | cannot | finds it | 8,844 |
| L6: trusted before the sync | finds it | finds it | 2,548 |

So L2 and L3 rest on the model. L6 is easy to find now only because the first write also marks the disk as recovered.

## Wrong guesses

- **That an acknowledgement of an earlier term does no harm in a group of three.** It does, with no fault at all, but it takes four terms: a follower's old acknowledgement of index 2 arrives
  when a new leader has put another entry there and not yet synced it. A search for that ran out of 14 GB, so a test walks the model through it. The code never counted one.
- **That a shard which is behind the kept checkpoint has lost entries.** An empty venue's ticks become final without any shard. So a slow first write let a checkpoint overtake the
  shard, whose leader then stopped for good. It struck one seed in a thousand, and several real clusters on a busy disk. A shard now goes by the control group's seal and the stored history, which do wait for it.
- **That a stale crash vector is best answered to everybody.** In a group of five each answer could be stale for someone else, and they multiplied: a search that takes 35 s had not ended after 4 minutes.
- **That the favourite would still win the first election.** The roll call ends up to 20 ms apart on the replicas, and they stood 15 ms apart. That cost a hand-over 20 s into many shows.
