# From the seal to the gates

## The problem

In [a full house](a-full-house.md) the median tick was sealed at 313 ms and heard by the last gate at 329. On 16 machines that was 311 and 318. The worst ticks were of two kinds: a shard's leader that was slow
for a moment, and a single gate that heard late.

## Why a gate hears late

We had only guessed. So on 16 machines each gate logged its long turns, with the time that it ran and waited and its page faults, beside a real-time thread on each core that only slept.
In the one turn of 50 ms the gate waited 2 ms for a core and had one page fault, and that core's real-time thread lost 44 ms too. The host had stopped one core. That is one case, and the three others were under 27 ms.
[On a hundred machines](a-full-house.md#the-third-attempt) it was under half of the story.

A second thread could hear announcements while the first stands still. It would improve our figure and no player's lot, so we did not build it. What is left is to be done sooner, so that a stall has more room.

## What leaves first

A write to a socket costs tens of microseconds, and nothing left before a part's turn was over. Then it left in the order of addresses: sim nodes, gates, directors. That was the worst order, twice:

- A lane's report waited for the next tick's halos and for sixty gates' scenes to be made and written. Now a turn ends with the report.
- An announcement went to 54 lanes, which need it three ticks later, before any gate. Now messages leave as the part has said them, the log's first, and each of the three directors begins with another third of the gates.

At full house the median from the last lane's step to the announcement went from 3.2 to 1.5 ms, and from the seal to that step from 6 to 3 or 4. Those are different machines, and the change below is in them too.

## A seal that crosses its leader once

Lanes get seals from followers. In Raft a follower learns of a commit from its leader, so a seal crossed the leader's machine three times: out, back as an acknowledgement, and out again.

| Option | |
|---|---|
| Replace a slow leader sooner | [Done](a-leader-that-is-slow-but-alive.md) as far as it goes. An election takes longer than most slow moments |
| No leader: gates write to every replica | Nobody would decide an input's one answer. Another log, not a change to this one. Not built |
| Lanes count acknowledgements themselves | A lane would need two replicas' words, and to know about terms and lives. Not built |
| **Followers tell each other what they have synced** (kept) | One more small message for each write. The rule is the leader's own, and so is forgetting a replica that has restarted |

`cargo run --profile hunt --example slow_replicas`, the worst tick of 24 simulated shows, in ms:

| A shard's leader | Before | After |
|---|---|---|
| runs for 3 ms and stalls for 15, 25, 35, 60 | 343, 362, 381, 391 | 330, 340, 352, 361 |
| has a queue on its line of 10, 20, 40, 80 ms | 346, 379, 373, 373 | 346, 338, 346, 346 |
| is paused | 362 | 358 |

A slow follower costs what it did, and there are no more elections. Players' answers still wait for the leader.

## Trying to break the followers' commit

A second review went through it against old disks, groups of five, entries overwritten before their sync, failing disks and terms, and found no fault. But the simulator
checked disks only as a *leader's* answer left. It now checks them as any replica hands out inputs, and with that finds a copy that is sent before its sync in 969 seeds of 1,000.

Counting an acknowledgement of an earlier term was still missed in all 1,000. In a group of three it seems to do no harm: what one follower has synced is never overwritten, as a
leader that restarts is bound by it. It needs five, with a follower that stays with a deposed leader and is still heard. With that fault, the *schism*, 12 seeds find it.
**That guess about three was wrong:** see [trusting a restarted replica](trusting-a-restarted-replica.md#wrong-guesses).
