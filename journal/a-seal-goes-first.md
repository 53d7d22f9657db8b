# A seal goes first, and then the inputs that it would close out

## The problem

Two bugs of a shard that is short of time were open.

- At twenty times its capacity every simulated show had late ticks ([bug 81](bugs/bug-81-a-sudden-overload.md)).
- A busy leader that stalled refused timely inputs, and answered some after a second ([more](bugs/bug-a-stall-taken-for-a-slow-leader.md)). It served the newest first, dropped the rest after 200 ms, and was sent them again after 400. The window is 300.
  After a power cut at a full house, leaders refused 1 to 11% of timely inputs for 14 s, while they worked off 13 million old ones. One place in eight went to old inputs, but a run of them is up to five inputs' work, so they could take two fifths of the time.

## What was built

| Rule | Where |
|---|---|
| Inputs that a wake leaves over are sorted by tick, and the earliest goes first. Once the backlog has stood for 100 ms, that holds for the next three ticks only, and otherwise the latest goes first | `shard::intake` |
| None is dropped for 400 ms. Those that can only be refused get an eighth of the time, by their weight | `shard::intake` |
| A slow leader begins a share only if, taking as long as the last did, it would not hold a seal up too long. A seal counts until the turn that commits it has ended. It rests for one or two shares' time at most, or a slow disk would starve it | `shard::pace` |
| One that stays slow decides or answers in a turn, and never both. A message of answers is cut to a share | `shard::pace`, `held_replies` |
| A replica that a seal waits for reads none of its backlog. That makes commits and elections take a few ms, and not twelve slow turns | `unread` |
| A follower with a backlog of its own expects to be slow as a leader, and waits 20 ms longer before it campaigns | `shard`, `election` |

**Credit for each gate was not built.** We reasoned that it cannot act before a round trip and a measurement, and the traces put the worst ticks at the onset. A leader needs its queue anyway, against a stolen key.
So this is not a comparison of the two, and `shard::pace` has grown where the review hoped to delete it.

## The flood, step by step

The example `flood`, at 20 inputs a second. A share is one input there: 5 ms to read two, 20 to decide and 30 to answer. Six shows a row unless it says otherwise, and each row adds to the last.

| | Shows with a late tick | Worst ticks, ms |
|---|---|---|
| Before | 6 | 482 to 559 |
| One kind of work in a turn | 6 | 469 to 1,398 |
| A share only if the seal can wait | 6 | 454 to 563, and only at the onset in the one that we traced |
| No backlog is read while a seal waits | 5 | 391 to 539 |
| The replica is told that inputs are unread | 1 | 368 to 401 |
| Patient followers | 0 | 366 to 375 |
| With the allowances for stalls below, in 24 shows | 3 | 375 to 408 |

Holding reads back first made things no better, for two reasons. An empty intake passed for having caught up. And a gate whose batches were unread passed for [cut off](a-way-round-a-cut-link.md), so its answers were sent three times.
After the last row a presumed-slow successor was made to seal before it decides, which two of those three traces called for.

## The busy leader

The example `shaky_leader`, six shows of about 15,800 inputs in all. Two deals differ by a third.

| Refused in time; answers over 100 ms; slowest, ms | Stalls of up to 15 ms | 25 ms | 40 ms |
|---|---|---|---|
| Before | 64; 961; 798 | 100; 1,954; 1,103 | 95; 1,310; 1,001 |
| Only the earliest tick first | 3; 1,313; 628 | 30; 2,396; 1,090 | |
| And kept for 400 ms | 0; 1,239; 464 | 20; 2,634; 1,138 | |
| The flood's rules, in full after one slow share | 174; 5,511; 2,310 | 518; 7,466; 3,926 | |
| **All, as kept** | 0; 637; 342 | 3; 2,441; 572 | 87; 1,989; 1,470 |

**One slow share cannot tell a stall from a slow machine,** and whatever protects the flood's first seal costs a stalled leader its inputs. So a share is slow from 20 ms and not 10, which took the first column from 1,222 slow answers to 826.
And until a second is slow, deciding waits only for a tick that would surely be late. With 45 ms there, in place of 80, the last column had 311 refused.

**What it costs.** Serving by deadline makes more answers a little slow, in place of a few very slow or refused. A leader that dies in an overload is replaced 20 ms later. While a leader keeps up nothing is sorted, and nothing more is sent.

**Wrong guess.** We took `shaky_leader` to end in a hand-over, as its test's name says. With stalls of up to 15 ms the lead never moves: the test's count of elections includes the director's.

## What the copies cost

One shard's machine alone, with 10,000 bodies and 1.5 million inputs, from decoding to encoding the answers. It has no Raft, sockets or TLS. This is the thread's processor time for one input, in the dev profile on a very crowded computer, so trust only the ratios. The harness was not kept.

| | Each run, ns |
|---|---|
| A leader that is sent each input once | 1,048; 916; 723 |
| Twice, as now | 1,655; 1,191; 1,348 |
| A follower that is sent no batches | 187; 180; 192 |
| One that stands by with both copies | 306; 321 |

So **the second copy costs a leader about half as much again** (30 to 86%), and the standby copies cost it nothing. They cost a follower 0.13 µs an input, or 0.04 of a core at a shard's peak, besides their packets.
Neither was made cheaper. A profile of the scale model was flat. The one large saving that we saw is to leave a partner's copies unanswered until it covers for a gate, which changes what a partner knows, and was not built.

## What is left

- About one show in ten at twenty times has a tick of up to 410 ms, at a change of leader. The simulator charges a share for every turn that asks to be woken at once, whether or not it decided any, and those charges are in all three traces.
- A share is still a count. One that shrank with the machine's speed would need few of these rules, but the simulator's is already one input, so it could not be tested there.
- With stalls of up to 40 ms nothing is gained. We did not trace that.
- The power cut has not been played again.

## At a full house

It makes a healthy peak's seals [about 14 ms later at p99](a-full-house-on-shared-machines.md#the-twenty-eighth-question), which no model had shown. That is open.
