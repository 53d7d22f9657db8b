# A twin for a shard's leader

## The problem

At a full house answers took 51 to 62 ms at p99, and seals 331 to 354. In four runs of seven one shard had a second in which answers took 146 to 272 ms at p99, and up to 3% of far inputs were refused.
Each of those seconds that we could place had a change of leader in it.

We had expected stalls of 30 to 100 ms, ended by elections. The replicas' events of two runs showed something else. Of nine changes of a shard's leader, two were elections after a stall. Three gave the lead back to the preferred replica.
The other four ended a **bad spell**: for 0.3 s or more the leader's machine was slow at everything, with syncs of up to 33 ms and round trips of up to 22, and no stall of over 21.

| Ten seals in a row, ms after their ticks' starts | And the successor's first |
|---|---|
| 338, 338, 358, 333, 315, 331, 325, 323, 315, 314 | 312, 312, 312 |
| 326, 349, 327, 330, 345, 328, 318, 322, 317, 315 | 314, 313, 314 |

So the leader did hand over, in 7 ms, but only as the spell was ending. It was that patient because a change of leader was dear: every gate sent the successor all that was unanswered, on top of what it had sent again after 50 and 100 ms.

## What was built

1. **The twin.** A gate sends each batch to every replica. A follower keeps it for 200 ms, unread. It looks into it only for a preview that the leader has not answered, or when it is elected.
   Gates no longer seek a shard's leader, give followers urgent copies, or send a successor anything again. They send an input again once later ones have been answered, or after the 200 ms, and otherwise eight at a time to find out.
2. **A quick hand-over.** A shard's leader gives way once the median of its last seven heartbeats' lags is over 8 ms, and twice a follower's. That takes about 50 ms of a spell, and one stall cannot do it. It still happens only once in 3 s. **It was [taken out again](#the-quick-hand-over-lost-at-a-full-house).**
3. **Catching up.** A leader that has emptied its queue is no longer taken for slow. It serves the newest first only after 100 ms, and not 30. A copy's answer takes a quarter of a place in an entry, as every input now comes through two gates.

A follower previews only what its log does not rule out: nothing for a body that has left, from a replaced session, under another schedule, or with a number that has its answer.
An input that is then refused all the same stays in provisional state until its tick is final, as one that a fallen leader had accepted always has. Raft's rules and the marks are as they were.

## What each gains

These tables are in virtual time, and none of it has been timed by itself on real processes. The first step has the twin and the rule for resends together.

[The scale model](../docs/scale-model.md) with a full house's messages and noisy hosts, one seed of 8 s. With `--spell-ms 600 --spell-percent 55` each leader has a spell every 3.5 s, which is far worse than the fleet. Figures are p99 and worst, in ms.

| Each row adds to the last | Late ticks of 240 | Sealed | Answer | Input in a view |
|---|---|---|---|---|
| Before | 15 | 408, 431 | 132, 265 | 115, 226 |
| The twin | 17 | 396, 437 | 142, 276 | **83, 111** |
| The quick hand-over | 12 | **382**, 424 | **119, 215** | 82, 107 |

The example `shaky_leader`, six shows of about 15,800 inputs in all. Its leader is busy, and loses a third of its time in stalls of up to 15 ms, or 40.

| | Refused in their window | Answers over 100 ms |
|---|---|---|
| Before | 68, 125 | 1,466, 1,332 |
| The twin | 60, 127 | 1,350, 1,518 |
| With that, only the quick hand-over | **34, 48** | **371, 436** |
| Only the end of being taken for slow | 74, 180 | 1,245, 1,605 |
| Only newest first after 100 ms | 67, 73 | 1,689, 1,073 |
| Only entries of twice the size, since replaced | 61, 100 | 1,370, 956 |
| All, with that day's other changes | **10, 22** | 428, 434 |

Two deals of one design differ by a third. So **the hand-over is the gain in answers, and the twin in what shows.** The three parts of catching up cannot be told from noise by themselves, and are kept for their reasons.

With one shard of 10,000 players, two copies of each input, its real work and the same spells, the leader was out of time even between spells, as the model ran on a crowded computer. Answers took 493 ms at p90 before, and 151 with the twin.
93.5% and 94.2% of inputs were accepted, and 96.7% with the rest, which then included the closing tick's turn below. That is one run each, and those runs do not repeat.

At eight times what a shard can do (`flood`), none of 32 shows had a late tick, and the worst took 388 ms. **With two copies of every input, 4 of 96 had one,** of up to 413, always as the flood began. Four changes followed, each added to the last:

| | Shows with a late tick |
|---|---|
| No quick hand-over of a leader whose own load slows it | 4 of 96 (the figure above; the test had also failed without it) |
| A successor's overdue seals wait only for their own ticks' inputs | 4 of 64 |
| An entry is again one turn's work, and not two, with copies counted for less | 1 of 128 |
| No seal waits for inputs once that would make its tick late | None of the test's 128 |

So only the last two are seen to help, and the margin is thin. The second copies also put a shard that had two fifths of its time to spare over its capacity, again each time that it had caught up.
So for 10 s after a backlog, a client copies an input to its partner only at its last chance. Near players then do without [their twin](a-twin-for-every-input.md).

**On a fleet,** with that day's other changes and on other machines, the seals of each of nine leaders took 318 to 334 ms at p99, and 351 at worst. The two earlier runs had 316 to 346, and 367.
The lead changed 15 times in 30 s, a few times for no gain. Batches came to 17,600 and 109 MB a second, and the log took 6.1 cores. Answers were no quicker, as [they waited for marks](a-mark-and-its-second-disk.md).

## What it costs

| In the scale model, with no spells, two seeds | Before | After |
|---|---|---|
| Batches a second | 6,600 | 16,800 |
| All writes to sockets | 113,600 | 122,500 |
| The median seal; announcement, ms | 316.5; 332.8 | 317.1; 334.1 |
| The median answer; p99 | 24.7; 67.4 | 25.2; 66.7 |
| An input in a view, p99 | 80.2 | 76.4 |
| One shard's two followers with their real work, cores (one seed) | 0.6 | 0.8 |
| Its batches, MB a second | 7 | 21 |

So where leaders only have short stalls, **the twin makes the typical tick a millisecond later,** and most of its bytes cross zones. Sending to the next in line alone would halve that, and was not built: a hand-over goes to whichever follower is well.

## What lost

| | Gain | Why it is not kept |
|---|---|---|
| Followers drop each input as its entry is applied | None | A look-up for each input doubled their work, from 0.6 cores to 1.3, and lanes wait for them. Announcements were 4 ms later. Not committed |
| Owners ask both followers for every preview | An input shows 0.5 to 1.4 ms sooner at the median, and the leader saves up to 0.1 core | Twice the previews, and 0.2 cores more at followers. Its effect on the seal had either sign. Not committed |
| They ask one follower | The same saving | Inputs show 2 ms later, as followers are on the worse machines. Not committed |
| When a quick seal is late, owners ask the leader and a follower at once ("Ask a follower for a preview at once when a quick seal is late") | With stalls of 60 ms, passes end at 27 ms at p99 and not 28 | We had expected 10 ms, and did not find out why not |
| An election after 19 ms of silence, not 31 ("Try an election after 19 ms of silence") | With stalls of 60 ms the worst seal is at 336 ms and not 347, and answers take 22 at p99 and not 31 | When every machine loses half its time: 71 elections for 18, 33 late ticks for 21, and a worst seal of 484 ms for 377. More patience at slow replicas may mend that. The fleet's leaders had no stall of over 50 ms to gain from |
| A closing tick's inputs are decided first, and the seal waits for no others ("Try deciding a closing tick's inputs first, and sealing without the rest") | None | `shaky_leader` had 110 and 184 refused, for 60 and 127, and one flood in six had a late tick. With that example's tiny shares it may not have been a fair trial |

**Wrong guesses.** We took the twin for the cure of slow answers. It cures none, as a successor was sent its inputs within a few milliseconds anyway. It only makes a change of leader cheap enough to be made early.

Two rules for resends failed tests of recovery. A probe that went at most every 50 ms left answers slow for 2.6 s after an outage. And when probes backed off, a quiet gate took 2.1 s to find that a shard had a new leader.

## What is left

- **An answer still waits for a commit and then a mark.** A keeper that is told before the commit cannot tell a power cut from a loss, [unless it holds the entry](entries-that-overtake.md#how-far-physics-allows). We found no way round that.
  With the twin, followers could answer gates. By arithmetic that saves a hop and two of the leader's three chances to stall, about 4 ms at p99, for twice the answers and marks.
- **Credit for each gate was not built,** so `shard::pace` still guesses, and a leader that is out of time still drops inputs after 200 ms.
- **A leader's time for each input.** Its profile is flat, and mostly waits for memory. We found no easy third.

## The quick hand-over lost at a full house

It was the largest gain in virtual time, and a loss on real machines. At the peak a leader's own turns make its lag over 8 ms, so a follower always looks twice as quick. [On one set](a-full-house-on-shared-machines.md#the-twenty-fifth-question):

| | Changes of a shard's leader in a run | Answers, p99 | Seals, p99 | Late ticks |
|---|---|---|---|---|
| af424dcd | 1, 3, 4 | 45, 49, 46 | 334, 334, 330 | 0, 3, 4 |
| With the quick hand-over | 19, 19, 18 | 60, 58, 71 | 345, 352, 358 | 0, 8, 14 |
| The first run without it | 0 | 50 | 340 | 3 |

We had taken a change of leader to be cheap now. In the seconds that had one, answers took up to 0.5 s, which we did not trace. The commit "Take out the quick hand-over of a shard" removes it.
Its test, `a_leader_that_begins_to_lose_a_third_of_its_time_hands_over_before_many_answers_are_slow`, still passes, so the other changes give much of that gain. A better rule must tell a leader's own load from its host's.
