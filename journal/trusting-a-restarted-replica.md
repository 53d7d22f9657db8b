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

## The rules in full

[The manual](../docs/recovery.md) has the fault model, and the idea of each rule. These are their exact conditions. A *promise* is any of Raft's messages, or any replica's acknowledgement to a follower.

### 1. Incarnations

Each start is a new *incarnation*: a count, and a random nonce that breaks ties. Every message carries its sender's *crash vector*, the greatest incarnation of each replica that it has heard of.

On hearing of a greater one, a replica forgets what the lesser acknowledged, gives up any ballot, and drops what it was about to send it. A replica that finds *itself* outranked takes a higher count, and starts over at rule 3.

### 2. Both ends

A message counts only between the present incarnations of its sender and receiver. A promise is sent only to an incarnation that has already named its maker.

### 3. Witnesses

A replica starts *suspect*, and takes no part in Raft. It needs reports from *witnesses*: f + 1 others who are trusted, or else all the others. Each gives its term and the end of its log,
and must have **exactly the asker's crash vector**. Any replica can be a witness, whatever its state, and need not write to be one.

### 4. Catching up

The replica takes its witnesses' highest term, with its vote in that term spent. Their best log is its *bar*, which a later set of witnesses may lower. Now it follows and acknowledges, but neither votes nor campaigns.

With no leader, it copies a witness's log if that ends later than its own. If it must drop entries for that, it first leaves its term.

### 5. Trust

Once a log that reaches the bar is synced, with that term, the replica is *trusted*. It votes, campaigns, commits with other followers, serves reads, and is ready. The same write flags the disk as *recovered*.

### 6. A majority without logs knows nothing

If most disks lack that flag, "all the others" do not count as witnesses. The group then begins only if this is really a first boot: every replica of every group, and most archives, must know of no world
in their logs, folders, memory or store, and have no log set aside. Otherwise it stops, and writes nothing.

### 7. Marks

If most of a group's disks are rolled back together, nothing inside the group can tell. So a *mark*, the last entry that the group is known to have committed, is kept on disks outside it.
These *keepers* are the control replicas for each shard, and each shard's replicas for the control group.

**Saving a mark.**

- A leader tells the keepers of each commit. They save it with their log's next write.
- A mark that a reply waits for goes into a *slot* at once, whatever the log is doing, unless the disk makes syncs queue: one of the files `log/marks-N`, never the one that has its latest marks. A keeper starts with the furthest marks in its log or any slot.
- A reply waits until a majority of another group have saved the mark of what it tells. That holds for answers to inputs, seals, welcomes, endings, names, cues with their verdicts, and calls, reads included.
- After 50 ms a reply is *overdue*. One keeper's disk is then enough, and the control group also asks the archives to keep its mark.
- With no keeper's disk, nothing is confirmed. A call still takes effect, and is in force, but not confirmed.
- A replica that is only waiting for witnesses saves marks too. They count once its disk has agreed with its group's.

**Using it.**

- "All the others" count as witnesses only once a majority of every other group have told their marks (or of one group, 500 ms ago), and some log reaches the furthest. Otherwise the group stops, and writes nothing.
- A mark is raised to a later term only by a replica whose log holds it. A leader that hears of a mark which it lacks stops too.
- A lane is also given inputs of open ticks, which wait for no mark. So its next pull names the last entry that it was given, and a replica whose log lacks that entry does not answer.

**Receipts.** Other parts are trusted less, so their marks are *receipts* for the control group's last commit, which they cannot forge.

- A part shows its receipt whenever it asks for news, and a control leader that lacks the entry stops.
- Archives keep one with each checkpoint and stored segment. If no running part has one, a control replica waits up to 5 s for the archives', and only a second once half have answered.
- A receipt names the last start before its entry. If the log lacks that start, the receipt may come from a copy of the world.
  It then stops only a group that has not yet resumed. One that has resumed logs a new start, which shuts that copy out.

### 8. Eviction

This applies to a group of three. When two replicas both miss the third, either *evicts* it, by raising its place in the crash vector as if it had restarted.
They do so after a third of a second if its machine refuses connections, after 10 s of mere silence, and at once if it is to be moved.

A trusted replica is then *witness enough* for the other by itself, until the third has a new incarnation. For that it must have had a report from the other, trusted and with that vector, which its own term and log cover.
The third needs both of them to come back.

Also, in a group of three, an untrusted witness counts only once both others have named its incarnation. Its next incarnation then outranks it, whichever is the one witness.

### 9. Courses

A copy of the world that has run has taken another *course*, and its logs must not mix with the original's. So a candidate raises its term by a *stride* of up to 2^28, drawn from the crash vector,
and two courses never share a term. Each report says where its log's last 64 terms begin.

- Two logs *contradict* each other if they have committed different entries. They also do if the better one lacks what the other has committed, and no third, better still, agrees with both.
- A log that contradicts a majority is *foreign*. Its replica stays suspect, and to the others it counts as an empty disk.
- Replicas that contradict each other otherwise are not witnesses, so the group stops.
- A replica copies only a log that has passed this test, and tells its marks only once its own log has agreed with a majority.

### 10. Evictions last

A replica that is witness enough by rule 8 writes the eviction to its disk. Two that start with the same replica evicted on their disks evict it again, and are each other's witnesses, subject to rule 7.

Once the evicted replica has been heard of again, a report counts only if its sender has synced the end of that eviction. A full disk does that by deleting a file.

### 11. Moves

A replica may be moved to an empty disk on another machine while its old process still runs. Nobody who knows of the move talks to the old process.

- A replica tells all moves that it knows of in each hello, and greets its group anew when it learns of one of theirs.
- The new process is kept from its group until a majority have synced the move, are trusted, and have a leader other than the old one. Of three, each must also be witness enough by rule 8, with the eviction on its disk.
- A teammate talks to the new process only once it has synced the move. To rules 1 to 10 that is then a restart with an empty disk.

### 12. First starts

After a switch, a replica's very first start needs no witnesses, as it has promised nothing in that generation. It is trusted after one write.

- No disk can say that it has never run. The word comes from the memory of the supervisor that synced the new disks before the vote, and has run ever since. It gives that word to one process of each replica.
- That process believes it only if its hard state is an opening's.
- Its incarnation has the count 0. So any other start outranks it, and so does an eviction by two who have never heard of it.

### 13. Giving one up

This applies to a group of five, and only if the operator has said that disks never roll back. When four have not heard the fifth, and one of them has not for 10 s, they *give it up*. For as long as that lasts it counts as an old disk, and the other three are witnesses enough for each of the four.
Rules 7 and 9 apply as to "all the others", and at most one of the four may be empty or foreign.

The fifth may be running, and hold promises that the four have forgotten. So they first begin a new *era*, a number that every incarnation in a crash vector shares, and that outranks all incarnations of earlier eras.

- A replica takes three witnesses only if its process has itself begun an era, having heard all three in the one before, or has been trusted.
- The era is in the hard state, and a start begins in its disk's. Witnesses who are not trusted count only once a majority have synced it.
- The fifth finds itself outranked as soon as it hears one of the four, and starts over at rule 3 with its own disk.

No log line says that a replica has been given up, so take one that `status` has shown as unreachable for 10 s to be so.
With lost writes, this rule's model checking is exhaustive only for two restarts. The rest is on the proof below, and on random runs.

### Why it is safe

We need this: whatever is ever decided on a promise of an earlier incarnation of X is covered by the term and the bar that X takes in rule 4.

- **With all the others as witnesses.** Each had heard of every incarnation in the vector before it spoke. So there was one moment at which all of them were running, and at
  that moment at most f were old. Whatever a majority held by then, somebody who was not old still held. Whatever was decided later was decided by a replica that
  had yet to speak, and so is in its recovery report, or by one that had already heard of X's new incarnation.
- **With f + 1 trusted witnesses,** the paper's argument holds. Any quorum that X was in has a witness in it. That one's promise came before it spoke, and is in its recovery report; or after, and
  then its vector voids X's. If it restarts, its own witnesses give both back to it.
- **The new incarnation outranks every old one that can still be counted.** Nothing is on disk, so after a restart of everybody the counts begin again. But by rule 2 a promise is counted only by a replica that
  knew its maker while that lived, and that replica takes part in every recovery in which the others could have forgotten. A dead incarnation that turns up later can make a replica start over, and nothing more.
- **Copying a log** that ends later is safe for the reason that voting for it is: it holds all that has been, or will be, committed on the copier's word.
- **With one witness after an eviction.** What X promised before it knew of the eviction is in the report that the witness covers. Since then, and in every later incarnation, X's promises count only with the witness, or with a new incarnation of the third,
  which cannot recover without the witness hearing of it.
- **With an eviction on two disks.** One of them is not old. The third cannot have come back unless that one had synced the end of the eviction, so it holds all that was committed.
- **With one given up.** Whatever a majority held, two of the four held, and one of those is not old. No promise is made in an era before a majority have synced it, so one of the four knows the latest in which X has promised anything, and X's new era is later.
  Promises of two eras are never counted together, and whoever has been X's witness makes no more in an earlier one.
- **A stride** is as if the elections in between had timed out. **A sound log that is taken for foreign,** for a tail that can never be committed, holds nothing of worth that those who contradict it lack, and its term still counts.
- **A first start** has no earlier incarnation. However late it comes, it is like a replica that has been trusted, and cut off, since the opening.
- **A first boot.** A world opens only when every disk of every group is flagged as recovered. So once there is a world, a disk without it is an old one.

The code is `crates/consensus/src/safety/`, the only code that touches the Raft library.
