# Admitting against room

**Problem.** The doors closed 1.5 s after a strain had begun, by when a rush had let in far more than could be carried, and nothing can be done for a crowd that is inside. Yet on 51 rented machines with two thirds of their cores idle,
2,100 joins were refused, by gates whose hosts stalled them, and 7,000 players were moved in a minute.

## Places

The leading director divides the crowd of a second ago by its load, and the control group keeps newcomers beyond that count waiting (`director/room.rs`). Only if they wait for 1.5 s at a load of over 0.9 are they refused.

| Option | |
|---|---|
| Close sooner on the same signs | A rush of 3,300 a second overshoots whatever the threshold. Rejected by reasoning |
| A capacity in the configuration | It is there already, and is wrong on the next machine |
| Fit a fixed cost and a cost for each player | A ramp of twelve seconds gives too few points. Rejected by reasoning |
| **Take all work for the crowd's** | Chosen. It errs low, and less so the fuller the venue is |

Players who have just come stand still. So load is scaled to 30 inputs a second, taking that for 1.6 times the work of none. That figure is an estimate, and is the same for every part.

In the simulator 64 players come within 2 s to a cluster in which about half of them would take all of one part's time. One show without places, and three with. The first were played before the last changes to the rule:

| The limit | Without: let in, and what they suffered | With: let in, and the worst tick |
|---|---|---|
| Final lanes | 64. Ticks late by up to 4.8 s | 20. 339 ms |
| Gates | 64. A tick of 451 ms, and 128 inputs refused | 7 to 11. 382 ms |
| Shards | 64. 3,383 inputs refused | 15 to 21. 355 ms, and 15 to 77 refused |
| Provisional lanes | 61. Three frames missed before overload was declared | 23. 321 ms, and none |

Gates let in few, as the rest keep knocking, and that is load too.

On real processes, `twice-the-load.toml` with the servers on two of six cores and the bots on the rest, one run each on a noisy computer. The crowd and the cores changed between runs, so the rows do not show each rule's gain by itself:

| | Offered | Let in | Late ticks of 1,200 |
|---|---|---|---|
| By the load of single threads | 3,000 | 1,402 | 347, by up to 4 s |
| And by that of whole computers | 3,000 | 883 | 14, all as 2,000 came back in one second |
| And closing again at once | 2,600 | 845 | 26, each time that the doors opened to a wave |
| And staying shut through the lull between waves, on three cores | 4,000 | 1,348 | None. The worst took 335 ms |
| And leaving handshakes out of the load, as now | 4,000 | 2,001 | 35, by up to 3.4 s |

**The scenario has never passed.** The fourth row missed only two guards on provisional state, in one second. But its rule, which counted handshakes as the crowd's work, let in 500 of 8,000 who came at 3,300 a second to twelve cores.
To refuse a crowd that there is room for is worse, so the time spent on strangers is now left out, and those who wait share the gates' load. All 8,000 then got in, after up to 5.8 s, with the cores saturated by servers and bots together.
The two changes were not measured apart. What is missing is a cheap refusal: those outside cost a handshake each time that they knock, in waves, and nothing keeps that off full cores.

`too-much.toml` passed with the third row's rule, and was not played after it. It had failed once before, when the doors opened between two crowds.

**What we got wrong.**

- The crowd and its load were both medians over a second. The crowd's median moves first, and for that moment the places were three times too many: 32 got in, and ticks were late. The crowd is now the least of that second.
- A part that is nearly idle says nothing, which read as endless room. No load now counts for less than a quarter.
- Threads that each had half of their time to spare filled two cores between them. The system's own figure for idle cores was no use, as bots and strangers count in it.
- Handshakes pass, so they are taken off a gate's load. With none taken off, three cores refused 513 of 2,000, and all inside were served. With a newcomer weighed as two players they refused 23, and 22 ticks reached players late, on a noisier computer. We took one.
- To wait is dear. Those who wait are connected, and those who are refused together come back together. So for 10 s after they have closed, the doors close again at once.

## Four faults found afterwards

The first three were traced in the simulator, each from a test that failed in one show.

**A newcomer left the gate that held them.** One had waited for 2.8 s, and gave up on a sound gate at 3.50 s, about as their body began. The next gate welcomed them at 3.83 s, and their first tick was sent after 939 ms.
To a client a queue looked just like a gate that is cut off from the log, so more patience would have been wrong. Now the control group answers each repeated request with word of the queue, and the gate passes that on as `Backlogged`.
A gate that is cut off has none to pass on, and is left as before. No tick was late in the three shows. With gates as the limit 18 to 24 now get in, where the table has 7 to 11, probably as fewer knock twice.

**A shard's load was read too low, at two moments.** One low reading is enough, as all who wait then come in at once. Newcomers act up to half a second after they are counted, so the median of a second was 16% when the last readings were over 20%.
And a full shard changes its leader, whereupon the old one read 3% and the new one 34%: ten more came in, half a second after a reading of 97%.

| | Shows | Let in | Most inputs refused for 100 accepted |
|---|---|---|---|
| The median of a second | 3 | 14 to 21 | 7.1 |
| Or the lower of the last two readings, if that is more. With word of the queue | 16 | 12 to 28 | 15.1, and over 5 in two shows |
| And a load that left no place is remembered for a second | 16 | 11 to 17 | 2.3 |

The second row passed the test's own three shows. We rejected, by reasoning, to freeze the places whenever the venue has been full: a rush's handshakes would then close the doors. To reckon a shard's work as all inputs would refuse a full house.

**Full lanes were taken for idle ones.** Final lanes that need 36 ms for a tick were 98% busy from 4.8 s on, and overload was declared at 7.7 s. Their owner told of no frame at all in two periods running, and too few ticks were late yet,
so the count of strained periods began again. Lanes that are over 90% busy on the median machine are now a strain in themselves. The price is that the doors may close if most machines spend over 1.5 s catching up.

**A stolen gate key could close the doors,** by claiming to fill the only computer. Reading the code showed a second way: to name the machine of the only other gate, and be its worst. No gate's figure now counts for more than the second highest.
Honest gates are evenly loaded, so little is lost. A lone gate is still believed.

## One slow machine

Every load is that of the median machine. None of these was measured by itself on rented machines.

| Change | Why |
|---|---|
| A gate that knows of another refuses nobody | It was the source of the refusals. Its newcomers are sent on, and the directors close when most gates are overloaded |
| Only a slow round after a slow round counts towards a gate's overload | Stalls of 5 to 120 ms began it in gates that were 30 to 47% busy, and then 30 timely rounds in a row never came |
| To be woken late is rest | It had counted as work, so a noisy host looked like a crowd. This undoes a choice in [relieving a gate](relieving-a-gate.md) |
| An owner whose passes are slow while it uses little processor loses its lots, and counts against nobody | Where it owned every lot, it had closed the doors for as long as it was slow |

## Relief

A pressed gate gave up an eighth of its players five times a second, and its load showed that only 2.5 s later, so it gave up nearly all. Five seconds on it was the idlest, and was filled again. Now it gives up what leaves it 70% busy,
reckoned once and counted down, and is not filled beyond that for a minute. In a model, a gate that can carry 280 of its 500 gives up between 170 and 260 in a minute. In the simulator one with 16 players and time for 11 cost 8 to 11 moves.

A full house with these rules, on machines of which four lost 41 to 54% of their time, still counted 25,152 requests to move. 20,777 came from two gates whose players never went, and were asked again and again, by the director and for stale ticks.
The director now waits 15 s if fewer than half have gone. That has not been played on such machines. The doors were shut for 4.6 s of that show, and the record does not say why.

## Which load it was

Of 25,000 who came to one computer, 14,770 were let in while the servers used 14 of its 32 cores. We suspected the rule, and above all the provisional lanes' load, which does not grow with the crowd.
The leading director now logs each load while anyone waits. In a new run the doors closed with the gates at 140%, the computer at 78 and those lanes at 49. Servers and bots together had 28.7 cores, and ticks were already reaching players late.
`peak.toml` with 200 to a connection was alike, at 24,196 players. So the doors were right, and the cores were not spare.

## Not solved

- A crowd that is inside and becomes too much is still late if the final lane is the limit (`lanes_that_have_no_room_make_no_tick_late`), and so is a shard that is suddenly eight times too slow (bug 81).
- A crush costs more than 1.6 times a crowd that stands apart. Provisional lanes then thin, which leaves the final lane its time.
- A wave of handshakes on cores that are nearly full still delays those inside. [A fair queue](a-fair-queue.md#knockers) goes on from here.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Overload** ([the manual](../docs/operating.md))

The leading director reckons how many bodies the venue has *places* for, from the time that gates, sim nodes and shards spend on those who are in, each by itself and all together where they share cores. It goes by the median machine,
and as if every player made 30 inputs a second. A thread is then full at 90%, which is 67% at ten inputs a second and 56% at none. Newcomers beyond the places wait, so a crowd grows
at most fourfold in a second. There are always 500 places for every four gates. No gate's load counts for more than the second busiest's, so one stolen gate key cannot close the doors.
While anyone waits, the leading director logs each load once a second, so you can see what to add.

If they have waited for 1.5 s and no places are coming, or if those inside become too much, the venue declares *overload*.
Joins are refused with a time to retry, and parts that are short of time send provisional state less often. Final state stays right, and overload ends by itself when the load does.

| Cause | What to add |
|---|---|
| Provisional state is not computed in time, and no idle node can help. A heavy lot is first cut smaller, and a slow machine's lots are first moved to others | Sim nodes |
| A shard is backlogged, so inputs are refused as late at every gate | Shards, with `quayside change --shards` |
| The sim nodes of most machines spend over 90% of their time on final ticks, or ticks are nearly late because they are behind, and they are not catching up | Sim nodes |
| No tick becomes final | See `quayside status` for the part that is missing |
| Most gates are full or strained | Gates |
| The parts of most computers take nearly all of their cores | Computers |

Neither slow disks nor one slow machine close the doors, unless that machine is the only one that can do its work.
Gates and sim nodes can be added during a show, and `quayside operate close-doors` holds newcomers back meanwhile.
Late inputs at a gate that is not busy mean that its players' network is slow.
