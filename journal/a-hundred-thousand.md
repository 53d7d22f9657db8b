# A hundred thousand, and a festival

**The question.** What breaks first with 100,000 players, and with 250,000, on 100 machines? One computer holds 15,000.

What we expect, from a full house's 50.6 cores and 240 MB/s between parts, with 65 gates in place of 36:

| | 100,000 | 250,000, with 50 to a connection |
|---|---|---|
| Gates' cores | 100 | 170 |
| The rest | 33 | 90 |
| MB/s between parts | 800, half of it scenes | 2,100 |
| What breaks first | Gates on machines that lose time | Each gate's one thread that decodes all scenes, or its tunnel. The doors should then close |

## What happened

**Neither works.** Each was played on two sets of 100 shared machines, with 71 gates. On the second, several gates' machines lost 60% of their time. [The reports](../benchmarks/runs/shared-machines) are `f6`, `f7`, `g1` and `g2`.

| | 100,000 | Again | 250,000 | Again |
|---|---|---|---|---|
| Build | 0b2181b5 | 876b9023 | 0b2181b5 | 876b9023 |
| Shards; cores of a log machine | 10; 4 | 5; 8 | 14; 4 | 14; 8 |
| Let in | 83,604 | 87,306 | 31,868 | 41,184 |
| Late ticks | 1,647 of 2,700 | 2,320 of 2,700 | Stood still from 24 s | 2,958 of 3,000 |
| Median: sealed, announced, final | 342, 387, 405 | 348, 496, 538 | | 378, 501, 616 |
| Worst | 651 | 806 | | 1,824 |
| Unanswered inputs | 0 | 0 | 32 million | 0 |
| Cores: gates, the rest | 129, 30 | 161, 38 | 75, 41 | 79, 27 |
| MB/s between machines, bots included | 1,280 | 1,790 | 3,190 | 1,040 |

Every replay matches. The first festival was stopped while it stood still, so 11,678 acknowledged inputs were in the log and not yet in history, and the check counts those against P1.
The second 100,000 counted 60 intents as ended too soon, all after the script, with bots up to 44 s behind. [The mended check](a-starved-gate.md) finds none in the same record.

**What broke first was the log's packets, which we had not expected.** Every gate sends every shard's leader 120 batches a second, and is answered as often. With ten shards that was 280,000 messages a second, the log's machines were two thirds busy, and the median seal came 27 ms later than in a full house.
Five shards on larger machines sealed no sooner, but that set was too slow to tell.

**Cost grows too fast.** From 40,000 to 83,600, cores grew as the crowd to the power 1.6, and traffic to the power 1.9. The aim is 1.1. Twice the gates each follow twice the crowd.

**The festival's doors let in 4,500 to 5,000 a second, and shut within ten.** The first time, those outside then [stopped the show](a-rush-at-the-doors.md). With that mended, `Heard` fell from 3,212 MB/s to 11, and `SessionRequest` from 709 to 1.
All 209,000 were told no, and ticks went on, though late: `Submit` was still 196,000 a second.

**What would come next:** relays between gates and shards, or a gate's players all in one or two shards; and gates that decode only the lots near their own players. Both are redesigns, and neither was begun.
