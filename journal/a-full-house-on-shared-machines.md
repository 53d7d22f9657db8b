# A full house on shared machines

## The first question

On one computer no tick is late with noisy neighbours any more. Is that so for 40,000 players on machines as they come, and if not, at which step do the late ticks wait?
One computer cannot say: it holds a quarter of that crowd, and its pauses are our own guess at what hosts do. The smallest set that holds the crowd and its bots has 38 machines of 8 cores.

**No.** 0fe143aa played `peak.toml` once, built without link-time optimisation ([report](../benchmarks/runs/shared-machines/a-peak-0fe143aa.json)). There were 6 machines for the log, 6 for 400 sim nodes,
24 for gates of four threads and their bots, one for witnesses and one to check. The run was void, 600 of 1,800 ticks were late, and overload was declared at 38.6 s and never lifted.

| The median tick is | ms | The step took | On a quiet computer |
|---|---|---|---|
| sealed | 329 | 21 after the grace | 1 |
| stepped | 346 | 17 | 1 |
| announced | 354 | 8 | 1 |
| heard by the last gate | 373 | 20 | 2 |
| sent to the last player | 488 | 115 | 19 |

The wrong guess was that shared machines are quick ones that pause now and then. They lost 7% of their time at the median and 34% at worst, but the larger cost was their network.
All of a machine's traffic goes through one thread of a tunnel, which was half busy. A round trip between replicas took 2 ms idle, and 15 to 23 ms in the worst ticks.
So every step waits for the slowest of many slow hops, and the cure is fewer messages and fewer hops in series. Parts sent 267,000 messages a second.

## The second question

Parts now send far fewer messages. Is that enough, if the log and the sim nodes are also on more and smaller machines, so that no tunnel is busy? And do two shards seal sooner than four?

**Not enough.** ab1fa398 played on 15 machines of 4 cores for the log, 18 for sim nodes, and 24 of 8 for gates ([report](../benchmarks/runs/shared-machines/b-peak-ab1fa398.json)). This set lost 14% of its time at the median, and four machines over 40%,
so it cannot be held against the first. Messages fell to 155,000 a second, and the median tick was announced at 343 ms, 11 sooner. But the last gate heard it at 375, and 1,187 ticks were late.
Gates sent 25,152 players elsewhere. On this rig a bot that moves stays on its machine, so each move put its frames through two tunnels, and slowed both gates. Some bots fell 45 s behind.

The run with two shards was lost: it was started before the first had been checked.

## The third question

With gates' new threads, batches on a beat, one bucket and admission by room, and with 36 gate machines so that they have time to spare: does a full house pass, and how does d39c311a do on the same set?

**It does not pass, but it no longer collapses.** These ran in this order on one set of 71 machines, all built as for a release. [The reports](../benchmarks/runs/shared-machines) begin with `c`.

| Build | Let in; refused | Late ticks; by the receive stamp | Median: sealed, announced, final, last player | Worst | Cores | Stolen: median, worst % |
|---|---|---|---|---|---|---|
| d57f6aae, **which sent no whole crowd** | 40,000; 0 | 2; 0 | 315, 326, 335, 384 | 373 | 48.4 | 3, 41 |
| d39c311a | 25,931; 14,527 | 4 | 341, 353, 362, 411 | 408 | 51.2 | |
| d57f6aae, the same | 40,000; 0 | 0; 0 | 314, 324, 333, 381 | 374 | 46.8 | 3, 41 |
| d57f6aae, the same | 40,000; 0 | 0; 0 | 315, 329, 339, 395 | 371 | 48.5 | 5, 42 |
| 0c209f6d, with lots of 1,500 | 40,000; 0 | 21; 8 | 315, 333, 348, 424 | 410 | 54.5 | 4, 51 |
| 0c209f6d | 40,000; 0 | 46; 26 | 314, 327, 341, 407 | 467 | 51.0 | 6, 53 |
| 0c209f6d | 40,000; 99 | 6; 1 | 314, 327, 340, 409 | 400 | 50.6 | 4, 46 |
| 0c209f6d | 40,000; 0 | 6; 1 | 316, 331, 343, 415 | 392 | 52.1 | 5, 47 |

One more run was given too early a start, and never began.

**The runs with no late tick do not count.** They sent each player 146 kbit/s, not 278. The new bucket gave the whole crowd only what would overflow before the next round, and took a round that began late to be
followed at once by another. On these machines every round begins late, so nothing was ever left. No test had provisional state that was always late, and on one computer it never is.
A round is now late only against the usual start of recent ones. With the whole crowd back, gates took about 3 more cores, and the last player had the median tick about 20 ms later.

**Lots of 1,500 were worse,** in one run: the median tick was announced 4 ms later, sim nodes took 10 cores and not 7.5, and provisional state was no younger. We had guessed that large lots were why inputs show late.

## What was left then

- **The last player.** A tick is final at 341 ms and sent to the last player 70 ms later, so the 500 ms is missed more often than the 400. Provisional state comes so late that rounds begin at their limit of 50 ms, and a final tick waits for the next round.
- **Provisional state** is 50 ms old at the median, against 23 on one computer. It waits for a seal, then a pass, a hop and an index. That is what misses three of the guards.
- **Bots** on a machine that loses half its time read late, and P4 takes nothing off for that. 30 of the 58 late ticks had reached them in time.
- **The first 2 s of a sudden lag** lose over 1% of the farthest band's inputs, before those players have proved that they are far.
- **Gates are three quarters of the cost.** These 36 each follow the whole crowd, as the rig's bots need half of each machine. `init` would lay out 11, which has not been rehearsed. Nor has XDP on a fleet.

## The fourth question

Rounds now meet the nearest final tick, provisional passes do not wait for a slow seal, and entries overtake a sync. Each was tuned in a model of these machines. Does a full house pass now, and what does each guard gain over bbb0cd13 on the same set?
And do a grace of 14 ms, or five threads in a gate, pay?

**No tick was late, and three guards were missed** ([report](../benchmarks/runs/shared-machines/d-peak-9b26b785.json)). That was 9b26b785, without link-time optimisation, on a new set of the same 71 sizes. It lost 4% of its time at the median, and its worst machines ran sim nodes, not gates.
The median tick was final at 330 ms and with the last player at 361, and the worst at 385 and 437. Provisional state was 36 ms old.

The other three runs were lost, so the rest of the question stayed open. Two were started before the run before them had let go of its ports, and the set was given back while the third was being checked.

## The fifth question

Does that hold three times in a row, on another set?

**No.** The median machine of this set lost next to nothing, but a few lost half their time or more, and which ones changed from run to run. Some had older processors. The same work took 60, 64 and then 74 cores, so the hosts grew busier throughout.
[The reports](../benchmarks/runs/shared-machines) begin with `e`.

| Build | Late ticks | Median, worst | What it waited for |
|---|---|---|---|
| 5aecc60d | 1,644 | 332, 901 | One gate's machine lost 82% of its time. Its bots fell 17 s behind |
| 5aecc60d | 249 | 354, 548 | Two log machines lost 57%, and the witnesses' 46% |
| 5aecc60d | 1,430 | 427, 741 | Two of shard 0's three replicas stalled, with round trips of 150 to 400 ms |
| bbb0cd13 | 1,693 | 499, 1,761 | The same shard, and a gate's machine that lost 58% |

A run of bbb0cd13 after the first was lost, as that one had not ended. The last row shows that the older build is no better there. With hosts that drift so, it does not show by how much the newer is.

Rule 7 holds against one slow member of a group, and this set had two. What it asks for:

- **Move a replica off a machine that stays slow.** [Repair](../docs/repair.md) can move one now, but only off a dead machine. With 15 replicas on 15 machines of which three are bad, two share a group about two times in five.
- **Bots apart from their gates.** On this rig no partner can help a player whose own process does not run. So the first row's 43,601 unanswered inputs and 227 intents that outlasted their 2 s may be the bots' doing. We did not keep its record, and cannot tell. [Later experiments](a-starved-gate.md) found faults in both.

## The sixth question

Nothing below has met a full house, and one computer cannot hold one. Does it keep its answers right with a zone cut off, through a real power cut of every log machine, and with a show's rules, and what do rules cost?
Do 18 gates in place of 36 carry more players for a core? The same set, enlarged, then plays [the larger crowds](a-hundred-thousand.md).

These ran on 65 machines, with 0b2181b5 built as for a release. The worst lost a third of its time. [The reports](../benchmarks/runs/shared-machines) begin with `f`.

| Run | Late ticks | Median, worst | Cores | Guards missed | |
|---|---|---|---|---|---|
| `peak.toml` | 3 | 333, 363 after warm-up | 48.8 | 1 | All three were at one gate, while the crowd joined. The worst took 451 ms |
| 18 gates of four threads | 2 | 330, 437 | 40.4 | 8 | 980 players for a core, against 810. But with their bots, those machines were four fifths busy, and only 88% of the crowd was shown. So it does not count |
| A zone is cut off for 12 s | 37 | 331, 996 | 46.7 | 10 | None was late until [the zone came back](a-zone-comes-back.md) |
| With the demo's games | 0 | 331, 369 | 50.2 | 3 | Rules cost 3% more cores. Their bytes left too few for the far crowd: 83% was shown, and at worst 53% |
| All 15 log machines lose power for 4 s | 45, of which 26 for the cut | 334, 5,870 | | 7 | All 74 million acknowledged inputs were applied once, none went unanswered, and the replay matches. Ticks were final again 1.6 s after the parts were started. Half a minute later one gate sent 18 late, for a reason that we did not find |

## The seventh question

Are [a zone's return](a-zone-comes-back.md) and [a rush at the doors](a-rush-at-the-doors.md) mended? Neither fault shows on one computer. And does that build hold the whole of `full-house.toml`, and the peak three times in a row?

**The rush is: see [the festival](a-hundred-thousand.md). That set could not answer the rest.** Three or four gates' machines lost 50 to 72% of their time throughout, with their bots, so every run is void. [The reports](../benchmarks/runs/shared-machines) begin with `g`.

| Run | Build | Late ticks | Median, worst | Cores |
|---|---|---|---|---|
| A zone is cut off | 876b9023 | 1,508 | 380, 862 | 64.5 |
| `peak.toml` | f40498a0 | 1,510 | 378, 544 | 67.9 |
| The same, as a control | 0b2181b5, without link-time optimisation | 1,312 | 370, 628 | 70.0 |

No input was lost or unanswered. Ticks were announced at 334 ms, and the rest was spent at those gates. Gates asked for 2,500 scenes a second, against 150 on sound machines:
a gate that is slow takes what waits in its own queue for missing, and is sent it three more times. That is the next thing to try, with [moving its players](a-starved-gate.md).

## The eighth question

The same, after the last fixes, on one more set as it comes. It is played once, whatever it is like.

That was fe03f491, on 65 machines. [The reports](../benchmarks/runs/shared-machines) begin with `h`, and were made in this order.

| Run | Late ticks | Median, worst | Cores | Guards missed |
|---|---|---|---|---|
| `peak.toml` | 0 | 333, 395 | 50.1 | 5 |
| Again | 0 | 335, 384 | 49.8 | 7 |
| Again | 1 | 334, 409 | 49.3 | 6 |
| A zone is cut off for 12 s | 56 | 342, 440 | 49.1 | 9 |
| `full-house.toml` | 3 of 9,000 | 335, 415 | 45.3 | 7 |
| `peak.toml` on d39c311a | 87 | 367, 494 | 76.2 | 14 |
| All 15 log machines lose power for 4 s | 83, of which 27 for the cut | 339, 6,065 | | 8 |

**So a core carries 1.5 times the players that it did, and not three times.** A tick is final 33 ms sooner. No input was lost or unanswered in any run.
Each of the 56 other late ticks of the last run was final in time or nearly, and late at some player. We did not trace them.

What is left, by what it would gain:

1. **Gates on slow machines** miss the guards on provisional state and the far crowd, and spoil a bad set altogether. The rig puts bots on the same machines, so it cannot show what partners are worth there.
2. **A replica on a slow machine** is harmless until its group loses another. It should be moved.
3. **Gates are three quarters of the cores,** and half as many gates take a fifth fewer. That needs the bots elsewhere, and a real network.

## The ninth question

Reports now say who was short of time, and parts record each stall. On real shared machines, are the late ticks and missed guards the servers' doing or the bots', and how long and how frequent are the stalls of each thread?
Shedding, the timing of rounds and the sizing of lots are about to be designed against `bad-hosts.toml`, which is only our guess at those. One computer cannot say: [the peak is void on 32 cores](feeding-a-crowd.md), and has no hosts.
The smallest set that has carried the crowd and its bots is the usual 65.

**Both, and the stalls are not as we guessed.** 4ed52995 played `peak.toml` once ([report](../benchmarks/runs/shared-machines/i1-peak-4ed52995.json), with its first 40 late ticks). The median machine lost 14% of its time, and the worst 58%.
The run is void: 1,116 ticks were late, 547 joins were refused, and 25 guards of 41 were missed. A server's machine was short of time in 665 of the late ticks, the bots' in 11, both in 359 and neither in 81.

| A gate's machine lost | Stalls of one frontend in a second: over 5 ms | over 20 | over 50 | Its frontends lost, while the venue was empty | and when it was full |
|---|---|---|---|---|---|
| 4% | 0.1 to 0.4 | 0 | 0 | 0% | 0.1 to 0.3% |
| 11% | 1 to 1.5 | 0.02 | 0 | 0.1% | 0.3 to 1.6% |
| 26% | 8 to 11 | 0.2 to 0.7 | 0 to 0.05 | 0 to 0.4% | 4 to 18% |
| 45 to 58% | 18 to 32 | 0.9 to 2.4 | 0.01 to 0.2 | 0 to 0.8% | 11 to 35% |

- **Stalls are many and short.** `bad-hosts.toml` has them at 5 to 120 ms. Here one in ten was over 20 ms at worst.
- **A machine loses time only when it is used.** So an empty gate always looks healthy, and a slow one may be cured by giving up a part. Two machines went bad only after 30 s.
- **The tunnel backs up before the threads do.** It takes about 0.9 of a core for 8,000 packets a second. Probes waited up to 1.7 s, and the median tick was announced at 351 ms but heard at 390. A gate must be judged by what reaches its players.
- **Sending players on made it worse,** as their bots stayed behind. [Newcomers' bots now follow](bots-that-follow.md).

## The tenth question

Frames are now a third as long, lots are sized by time, slow gates send newcomers on, and a late part asks one node. Each was tuned in virtual time or on a small crowd. Does a full house pass with them, and if not, what is missed first?
Newcomers can go only where there is room, so the set has 48 machines for gates, and 16 for sim nodes. Do 48 gates do better than 36 on it, and two threads than three?

**No, but a fifth as many ticks are late.** 3cf2e2bf, built without link-time optimisation, played once in each layout, on 81 machines of 8 cores ([48 gates](../benchmarks/runs/shared-machines/j1-peak-3cf2e2bf.json), [36](../benchmarks/runs/shared-machines/j2-peak-3cf2e2bf.json); each has its first 40 late ticks).
The set was about as bad as the last, but it is another and larger one, so the gain is not the build's alone. Two threads were not tried, as both runs were void.

| | 4ed52995, the ninth | 48 gates | 36 gates |
|---|---|---|---|
| Stolen: median, worst % | 14, 58 | 11, 65 | 6, 61 |
| Late ticks; joins refused | 1,116; 547 | 241; 0 | 222; 826 |
| Guards held | 16 of 41 | 25 of 40 | 23 of 40 |
| Median tick: sealed, announced, final | 320, 351, 390 | 323, 339, 364 | 318, 328, 351 |
| Acknowledgement; an input shows, p99 | 171; 261 | 105; 164 | 122; 173 |
| Whole crowd shown, % | 60 | 95 | 94 |
| kbit/s: mean; the worst second | 251; 611 | 206; 328 | 209; 416 |
| Sent on; of those, newcomers | 7,781 | 19,975; 6,727 | 21,616; 4,983 |
| Server cores | 71 | 79 | 69 |

What is missed first, in order:

1. **The bots.** Those on a machine that loses 60% fall 2 s behind, which voids the run, and no venue can send them a tick in time. Newcomers follow their gate, but those who joined before it was found slow stay.
   No set with such a gate's machine can pass until a bot can [move in mid-show](bots-that-follow.md#then-everybody).
2. **The log.** Seals took up to 452 and 485 ms. In the three that we read, two replicas of one shard took 36 to 82 ms over a sync. That is probably the tail of the acknowledgements too. A move after 70 s does nothing for a peak of 60.
3. **Gates cost no less.** A healthy machine's frontends took 1,000 µs for a player and second at the peak, as before.

## The eleventh question

Home shards have met only the model: do they cut a full house's batches of inputs to a quarter on real machines? And do five replicas, of which a seal needs the quickest three, take the slow disks out of seals and acknowledgements, and at what cost?
One computer has no slow machines, and cannot hold the crowd. Five replicas need 25 machines for the log, so both run on one set of 81, with 40 gates.

**Home shards do, and five replicas help the seals but not the acknowledgements.** 2b8d8997, built as for a release, played once each, three replicas first ([three](../benchmarks/runs/shared-machines/k1-peak-2b8d8997.json), [five](../benchmarks/runs/shared-machines/k2-peak-2b8d8997.json)).
[The benchmarks](../benchmarks/README.md#a-full-house) have the table. Both are void, as some bots fell 0.7 and 1.7 s behind.

- Batches of inputs fell from about 20,000 a second to 5,300, against the model's 4,500. All packets fell from 345,000 to 285,000, with four more gates.
- With five replicas the seal's p99 was 343 ms against 360, and 22 ticks were late against 72. The log took 9.6 cores against 6.2.
- Acknowledgements stayed at 88 to 90 ms. So our guess that their tail is the log's slow disks was wrong, or is not all of it.
- The second run had ten fewer machines for sim nodes, and cut the crowd into 25 lots against 15. So it differs in more than its replicas.

## The twelfth question

Before choosing what to speed up: where does each machine's time go at the peak, thread by thread, and why does a host take time only from a busy machine? Does the host count more work than the machine sees?
And what breaks first at 100,000, which has met only the model since home shards? One computer has no hosts and holds neither crowd. The 81 machines of the last question carry 100,000 if 60,000 are fed.

**A host takes time from a machine that sleeps and wakes, not from one that is busy.** This was the worst set yet: the median gate's machine lost a quarter of its time, and a quarter of them over 60%.
[The peak](../benchmarks/runs/shared-machines/l1-peak-08a0e10c.json) had 815 late ticks and is void. A sim machine that used 0.3 of a core lost 66%, so our earlier reading, that only busy machines lose time, was wrong. Then all 81 ran a probe at once:

| On each machine | Time lost by a thread: the median machine | The worst five |
|---|---|---|
| One thread spins | 0% | 5 to 11% |
| Six spin, which is twice the show's load | 1% | 17 to 44% |
| One sleeps 1 ms at a time | 3% | 19 to 31% |
| Six work and sleep for 0.3 ms in turn | 3% | 41 to 60% |

The show switches threads 20,000 to 34,000 times a second on each machine, and most of that is the tunnel's. The hosts' own count of the busiest machines, 60 to 64% of eight cores, is about what the machines saw.
[Where the time goes](where-the-time-goes.md) has the threads.

**At [100,000](../benchmarks/runs/shared-machines/l2-hundred-thousand-08a0e10c.json) the doors shut at 87,000,** and 1,523 of 2,700 ticks were late. It is void too. The cliff of retries did not return: the median tick was announced at 358 ms, to the end.
Sim nodes on machines that lost their time declared overload. Gates sent 45,755 players on, of 30,000, which undid the home shards, so there were 40,000 batches a second. A frontend computed 2.6 times as long for a player as at 40,000.

## The thirteenth question

A thread that spins loses next to nothing on those hosts, and one that sleeps loses a tenth or more. Does a full house do better if idle cores poll in place of halting?
It is played with and without, in turn, on one set. Machines are only as large as their work, so that little is spent on polling: three cores for the log's, four for sim nodes' and six for gates'.

**No. But on those smaller machines no tick was late without it.** 08a0e10c, without link-time optimisation, on 69 machines, in this order:

| Cores that poll | Verdict | Late ticks | Median, worst finality | Acknowledgement, p99 | Guards missed |
|---|---|---|---|---|---|
| [All](../benchmarks/runs/shared-machines/m1-peak-awake-08a0e10c.json), by `/dev/cpu_dma_latency` | fail | 12 | 343, 440 | 74 | 7 |
| [None](../benchmarks/runs/shared-machines/m2-peak-08a0e10c.json) | void | 0 | 329, 390 | 49 | 4 |
| [All but one](../benchmarks/runs/shared-machines/m3-peak-awake-08a0e10c.json), which the parts were kept off | fail | 0 | 336, 394 | 63 | 5 |

With all polling, every machine lost about a quarter of a core, whatever its size. That looks like a quota which the machine's own emulator also draws on. With one left out, machines lost as much as with none. So nothing was built.
The set differs from the last, so we cannot say how much is owed to smaller machines. They cost half as much, and later sets are like them.

## The fourteenth question

No input may be missing from provisional state for over 100 ms, but every run has a round that ends after 200. Does the host take the core, or does the thread wait for another, for a page or for its own work?
It does not show on one computer. Ten gates with their full load will do, so the other 30,000 players are fed, on 28 machines.

**The host takes a core for up to 65 ms, and the guest's scheduler makes 200 of it.** That came in one episode of two seconds, on one machine of ten, and cost 23 of [the run's](../benchmarks/runs/shared-machines/n1-peak-fed-08a0e10c.json) 25 late ticks.
[Real-time priority](who-goes-first.md#real-time-priority) removes the second part. [That run](../benchmarks/runs/shared-machines/n2-peak-fed-real-time-08a0e10c.json) is void, as a feeder fell behind, and had four late ticks while the crowd joined, when the host took one core for 195 ms.

## The fifteenth question

Bots now move with their player, and parts can have real-time priority. Does a full house pass with both, and what does the priority gain when every part has it? It is played with, without and with, on one set of the smaller machines.

**No. This set was as bad as the twelfth's, and both runs collapsed,** so the third was not played. A third of the 70 machines lost 40 to 80% of their time. That was bf693292, without link-time optimisation.

| | [Every part in real time](../benchmarks/runs/shared-machines/o1-peak-real-time-bf693292.json) | [None](../benchmarks/runs/shared-machines/o2-peak-bf693292.json) |
|---|---|---|
| Late ticks; joins refused | 1,380; 1,791 | 883; 1,999 |
| Median tick: sealed, stepped, final | 319, 631, 701 | 321, 331, 365 |
| Players sent on | 8,973 | 45,427 |
| The bots fell behind by, s | 31 | 9 |
| Cores: gates, bots | 68, 56 | 61, 52 |

Work did go where there was time, until there was none: the sound gates' machines used five of their six cores. Bots took half as much again as before, partly as each now has a connection of its own to its partner, where 250 shared one.
The first run also has two breaches of P6, 12 s after the script's end, at bots that were half a minute behind.

## The sixteenth question

Shedding now stops when it no longer helps, fewer inputs are copied, previews wait less, and bots catch up after a stall. Does a full house pass, on machines with room to take a bad third's work?
So gates' machines have eight cores, and sim nodes' six. Gates have real-time priority in the first and third run, and in the third have two threads, whose frames should cost less.

**No, but it no longer collapses on a bad set.** 996cc47c, without link-time optimisation, on 72 machines, in this order. All three are void.

| | [Real time](../benchmarks/runs/shared-machines/p1-peak-real-time-996cc47c.json) | [Without](../benchmarks/runs/shared-machines/p2-peak-996cc47c.json) | [Real time, two threads](../benchmarks/runs/shared-machines/p3-peak-two-threads-996cc47c.json) |
|---|---|---|---|
| Gates' machines that lost over a quarter of their time | 13 | 10 | 18 |
| Late ticks; joins refused | 114; 0 | 13; 0 | 396; 0 |
| Median finality | 338 | 340 | 369 |
| Guards missed | 8 | 6 | 20 |
| Acknowledgement; an input shows, p99 | 79; 128 | 69; 117 | 172; 167 |
| Players sent on | 6,593 | 4,459 | 22,244 |
| Players for a server core | 680 | 660 | 580 |

- **Real-time priority showed no gain here.** Frontends waited less for a core, 0.02 against 0.09, but 71 of the first run's late ticks were at one gate whose machine lost 81%, before it was emptied. The hosts grew worse for the third run, so it does not judge two threads.
- **The second run is void for its relays alone.** Its bots were never over 0.31 s behind, but some relayed packets left 5.3 s late, and under one in a thousand over 90 ms.

## The seventeenth question

No fault has been played at a full house since gates shed and bots move. With a log's leader, the busiest sim node and the busiest gate killed in turn, does every answer stay right, and what is late?
A plain peak comes first, to compare with, and to see whether TCP is what holds a relay up for seconds. The set is like the last.

**Every answer stayed right, and the gate's death cost about 30 late ticks.** 2b5befd1, without link-time optimisation, on 72 machines with a core fewer for gates and sim nodes. Eleven gates' machines lost over a quarter of their time in the first run, and 17 in the second.

| | [Plain](../benchmarks/runs/shared-machines/q1-peak-2b5befd1.json) | [With kills at 25, 35 and 50 s](../benchmarks/runs/shared-machines/q2-losses-2b5befd1.json) |
|---|---|---|
| Verdict | Fail | Void: the bots were 37 ms behind at p99 |
| Late ticks; joins refused | 73; 0 | 111; 0 |
| Median tick: sealed, announced, final | 323, 338, 350 | 325, 340, 358 |
| Guards missed | 7 | 19 |

Processes were killed, not whole machines. With two late ticks a second anyway, only the gate's kill stands out. P7's 2 s were passed after it and after the leader's.

The relays' hold-up did not return, so it is not traced. TCP had no timeout on any gate's machine in either run: all that it sent again were probes, which the other end already had. Twice a trunk had 150 KB waiting. Our guess is
bots that move, tens of KB each, queued before other bots' packets in a slow tunnel.

100,000 was not played again: no set of this day carried 40,000 with this rig, so it could only have failed for the same reason.

## The eighteenth question

`init --players` now lays a cluster out from these runs' figures, but no such layout has been played. Does the one for 10,000 carry `ten-thousand.toml`, a machine for each host that it asks for?

**It lets all in and keeps the median tick in time, but did not pass.** 45d22db8 played twice, with `--like-init --cores 4`, on the 16 machines that it asks for if the log is to have five replicas. Gates' machines had four more cores, for the bots.
[The first run](../benchmarks/runs/shared-machines/r1-ten-thousand-like-init-45d22db8.json) is void, with 19 late ticks of 930 in one second. [The second](../benchmarks/runs/shared-machines/r2-ten-thousand-like-init-45d22db8.json) had one, and missed five guards, the same as a full house does.
The median tick was final at 325 and 323 ms. Half of the machines lost a quarter of their time or more, which the sizing does not allow for. The layout for 40,000, and a power cut of such a one, have not been played.

## The nineteenth question

Only the peak has been played since lots were sized by time and gates began to shed. What does the whole five-minute show miss that the peak does not? Do 24 large gates cost less than 40, and are fewer ticks late with fewer machines to wait for?
And what breaks first at 100,000, now that shedding stops when it no longer helps? One computer holds neither crowd, and has no hosts. One set of 72 machines plays all of them in turn.

**Nothing passed, though the set was good:** the median machine lost 1 or 2% of its time. a662728f, without link-time optimisation, in this order. Every input was answered, and each replay matches.

| | [Peak, 24 gates](../benchmarks/runs/shared-machines/s1-peak-24-gates-a662728f.json) | [Peak, 40](../benchmarks/runs/shared-machines/s2-peak-a662728f.json) | [100,000, with 70,000 fed](../benchmarks/runs/shared-machines/s3-hundred-thousand-a662728f.json) | [The whole show](../benchmarks/runs/shared-machines/s4-full-house-a662728f.json) |
|---|---|---|---|---|
| Verdict | Fail | Fail | Void | Void |
| Late ticks | 6 | 0 | 1,669 of 2,700 | 130 of 9,000 |
| Median and worst finality | 335, 388 | 336, 391 | 586, 866 | 331, 510 |
| Guards missed | 6 | 10 | 23 | 7 |
| Acknowledgement; an input shows, p99 | 68; 110 | 72; 108 | | 56; 92 |
| Mean kbit/s | 192 | 193 | 255 | 158 |
| Gates' cores | 42.2 | 47.1 | 65.1 | 42.0 |

- **Larger gates cost a tenth less,** but their rounds end 6 ms later, and the busiest machines were 85% full.
- **A shard of 10,000 has no room to be slow.** With 40 gates, one leader's machine lost a tenth to a third of its time, and fell behind. Its ten gates sent everything again, which trebled their batches, so its successor was behind too.
  In that second 120,000 inputs missed their seal, and that alone missed seven guards. The cause was [the leader's own pace](bugs/bug-a-stall-taken-for-a-slow-leader.md), more than those resends.
- **Most of an answer's time is the log's.** A gate's slowest answer in a typical tick took 30 to 39 ms, and the gates of one shard rose and fell together.
- **The control group's lead went round every 3 s.** A leader's lag includes its own busy turns and its machine's tunnel, so a follower always looks three times as quick. Its seals have 200 ms to spare, and we found no tick that it cost.
  We left it: to remember a replica's lag from when it led would keep the lead from a machine that has recovered.
- **The whole show** missed its guards mostly in half a minute, in which one gate's machine lost a third to a half of its time. Relays were held up for 5 s again.
- **At 100,000 the machines were too small.** The log's, with two replicas on three cores, were nearly 90% busy, and sealed at 367 ms. Sixteen sim machines each sent about 10,000 messages a second, half of them scenes, and their lanes ran 190 ms behind the seals. The doors shut at 89,600.

## The twentieth question

Most slow answers are shared by a whole shard, and home shards have made shards cheap for gates. Do eight shards of 5,000 answer sooner than four of 10,000, and what do they cost?
And do [hedged inputs](hedged-inputs.md) help on real hosts, where they also add to the log's load? Both turn on hosts that stall, which one computer lacks. One set plays eight shards, four, the build before hedging, and eight again.

**Neither showed a gain, on a set that was too bad to show a small one.** 037c5f94 and a662728f, without link-time optimisation, on 84 machines. The hosts grew better from run to run, so the first and last columns, which are alike, differ most.

| | [Eight shards](../benchmarks/runs/shared-machines/t1-peak-eight-shards-037c5f94.json) | [Four](../benchmarks/runs/shared-machines/t2-peak-037c5f94.json) | [Eight, before hedging](../benchmarks/runs/shared-machines/t3-peak-eight-shards-a662728f.json) | [Eight again](../benchmarks/runs/shared-machines/t4-peak-eight-shards-037c5f94.json) |
|---|---|---|---|---|
| Machines that lost over a quarter of their time | 17 | 15 | 10 | 12 |
| Verdict | Void | Fail | Void | Fail |
| Late ticks | 403 | 209 | 264 | 170 |
| Median tick: sealed, final | 327, 369 | 322, 354 | 324, 361 | 319, 345 |
| Acknowledgement: median, p99 | 33, 158 | 34, 97 | 33, 106 | 30, 81 |
| An input is missing, at worst | 354 | 248 | 301 | 219 |
| The log's cores | 8.8 | 6.1 | 8.6 | 8.5 |
| A relay's worst delay | 826 | 435 | 5,043 | 357 |

- **Shards stay at 10,000.** Eight cost two fifths more, and a tick then waits for the slowest of twice as many leaders.
- **Hedging did no harm that we could see.** Gates sent the log 4 to 15% more bytes.
- **[Trunks that redial](trunks-that-redial.md) ended the relays' hold-up.** They did so 31 times in the three runs that had them, and the run without them had its 5 s again.

## The twenty-first question

100,000 last failed on machines that were too small for the log and too few for the sim nodes. Are its ticks on time on 100 machines of eight cores, with 60,000 fed? And with a connection for each player, which has never been played?
The same set then plays the cluster that `init` lays out for 40,000, with every part killed at the peak. One computer holds none of these.

**No. Two ticks in five are late, and the doors shut.** 20683584, built as for a release. All three runs are void, as bots fell seconds behind. Every input was answered, only P4 was broken, and each replay matches.

| | [60,000 fed](../benchmarks/runs/shared-machines/u1-hundred-thousand-fed-20683584.json) | [A connection each](../benchmarks/runs/shared-machines/u2-hundred-thousand-20683584.json) | [`init`'s layout for 40,000](../benchmarks/runs/shared-machines/u3-peak-power-cut-like-init-20683584.json) |
|---|---|---|---|
| Machines of the log, sim nodes and gates | 21, 31, 40 | 18, 20, 60 | 25, 15, 18 |
| Machines that lost over a quarter of their time | 22 | 15 | 8 |
| Let in | 91,289 | 78,796 | 38,075 |
| Late ticks | 1,090 of 2,700 | 1,210 of 2,700 | 986 of 1,675 |
| Median tick: sealed, stepped, announced, final | 338, 362, 374, 395 | 326, 357, 382, 406 | 317, 325, 331, 362 |
| Players sent on | 54,571 | 70,676 | 54,197 |
| Cores: gates, sim nodes, the log | 77, 22, 15 | 137, 22, 15 | 39, 8, 8 |

- **More machines took 190 ms off the median tick,** if the other set and build count for little. Lanes no longer fall behind. What is left is spread over every stage, as each waits for the slowest of 10 leaders, 30 lots or 60 gates.
- **Gates are what shuts the doors, we think.** Their machines were idle for only a fifth to two fifths of the time, so those who left a slow gate made another slow. A gate cost 1,800 µs for a player and second, against 1,200 at a full house. Each follows the whole crowd, and covers for late partners.
- **From 39,600 players to 76,900, cores grew by the power 1.5,** and traffic between machines by 1.4. The aim was 1.1. That compares a late show with one on time, on other sets.
- **`init`'s 18 gates could not be judged.** Each had 2,200 players and their bots on eight cores, which were four fifths full, and the doors shut at 13 s. The log and the sim nodes were on time.
  After every part was killed the world went on, but ticks were late to the end. That was SIGKILL, and no real power cut.

We did not play `festival.toml`, which could only have failed in the same way.

## The twenty-second question

This is the proof of the build as it stands. On one set, taken as it comes: does the peak pass three times running, and the whole show once? What is late when a machine of each kind is killed, or a zone is cut off? And do four performers' poses cost a guard?

**It does not pass.** 70326fe3, built as for a release, played seven shows in turn on 72 machines, of which 8 to 12 lost over a quarter of their time. [The benchmarks](../benchmarks/README.md#a-full-house) have the tables.

- **The peak had [80](../benchmarks/runs/shared-machines/v1-peak-70326fe3.json), [7](../benchmarks/runs/shared-machines/v2-peak-70326fe3.json) and [15](../benchmarks/runs/shared-machines/v3-peak-70326fe3.json) late ticks.** In the last two, every tick after the warm-up was final in time, and acknowledgements held their guard at 48 ms. No earlier build did that on hosts as bad, but we have no pair on one set.
  Nearly all their late ticks were sent to some player after 500 ms, by 4 to 100 ms.
- **Two guards failed in all seven, and both are on the worst case:** the longest that an input is missing, and the oldest final tick at any player.
- **[The whole show](../benchmarks/runs/shared-machines/v4-full-house-70326fe3.json) took 155 kbit/s,** which meets the aim of 170. It is void, as some bots were 1.3 s behind once.
- **[Killing a machine of each kind](../benchmarks/runs/shared-machines/v5-peak-losses-70326fe3.json) left 15 late ticks,** where the plain runs had 7 to 80. The check counts any late tick that follows a fault, so it gives 6 to 9 s for P7.
- **[A zone that was cut off](../benchmarks/runs/shared-machines/v6-peak-zone-70326fe3.json) was not ridden out.** Nearly every tick of the cut was late, overload was declared, and 3,529 final ticks were skipped over all players. Each gate that was left had half as many players again, and their bots, on seven cores.
  We take that for the cause, but did not trace it.
- **[Four performers' poses](../benchmarks/runs/shared-machines/v7-peak-poses-70326fe3.json) cost 60 kbit/s,** and 83% of them were shown. It missed 11 guards, where the plain runs missed 3 to 15.

## The twenty-third question

Twins are about to be built, on other machines or on other threads. When a host takes time, does it take one core or all of a machine's at once? Only in the first case can a second thread stand in.
And on today's build, which stalls are behind the worst ticks and inputs, and does a TCP connection that stands still show in the kernel's counters? One computer has no such hosts, and cannot hold the crowd.
The peak is played three times on one set: plain, with a probe on every core, and with gates in real time.

**One core at a time.** That led to [threads that stand in](threads-that-stand-in.md), which has the probe's figures. 5032a608, built as for a release, played six times on 81 machines: 15 of 3 cores for the log, 15 of 5 for sim nodes, and 48 of 8 for gates.
The median machine lost 5 to 8% of its time, and the worst 41 to 61%.

| | Late ticks | Final: median, p99 | Answers, p99 | An input is missing, at worst | Guards missed |
|---|---|---|---|---|---|
| [Clocks apart](../benchmarks/runs/shared-machines/w1-peak-clocks-apart-5032a608.json) | 41 | 337, 375 | 55 | 203 | 6 |
| [The same, with Reno for BBR](../benchmarks/runs/shared-machines/w2-peak-reno-clocks-apart-5032a608.json) | 22 | 335, 373 | 51 | 126 | 8 |
| [The same as the first, with the probe](../benchmarks/runs/shared-machines/w3-peak-probed-clocks-apart-5032a608.json) | 123 | 344, 406 | 62 | 166 | 8 |
| [Reno](../benchmarks/runs/shared-machines/w4-peak-reno-5032a608.json) | 8 | 337, 375 | 52 | 162 | 4 |
| [As built](../benchmarks/runs/shared-machines/w5-peak-5032a608.json) | 92 | 336, 396 | 54 | 266 | 8 |
| [Reno, and gates in real time](../benchmarks/runs/shared-machines/w6-peak-reno-real-time-5032a608.json) | 18 | 345, 395 | 58 | 307 | 5 |

- **The machines came with clocks up to 150 ms apart,** and the check then blamed the venue for 208,214 inputs accepted after their window. We set the clocks for the last three runs, and began a seventh that we stopped to do so. Such a run is now void.
- **BBR was our first guess for the connections that stand still.** Runs with Reno had fewer late ticks, but 2,000 sampled connections showed no small window and no slow pacing. The larger cause was the receive window.
- **The log's tail is its syncs.** In one run a replica waited over 20 ms for a sync in 186 tenths of a second, for a round trip in 44, and for its own thread in 33.
- **The worst second for answers has a change of a shard's leader in it.** We first blamed the 2,000 who rejoin at 53 s, as two runs had it there.
- **Every run loses about 1% of the farthest band's inputs** in the first two seconds of the sudden lag.
- Real-time priority again showed no gain.

## The twenty-fourth question

Gates, shards and owners now have twins, each tuned in virtual time or on a small crowd, and each adds packets. Is a full house on time with them, and what is missed first? Do fewer, larger gates meet fewer stalls?
One computer has neither the tunnels nor room for the crowd. The set is like the last.

**No, and the twins gained nothing at p99: all else waited for marks.** d0695101 played four times, and then the build before the twins, on a new set with slower processors. Six to ten machines lost over a quarter of their time.

| | [First](../benchmarks/runs/shared-machines/x1-peak-d0695101.json) | [32 gates](../benchmarks/runs/shared-machines/x2-peak-32-gates-d0695101.json) | [Again, with 48](../benchmarks/runs/shared-machines/x3-peak-d0695101.json) | [Two threads a gate](../benchmarks/runs/shared-machines/x4-peak-two-threads-d0695101.json) | [5032a608](../benchmarks/runs/shared-machines/x5-peak-5032a608.json) |
|---|---|---|---|---|---|
| Late ticks | 8 | 27 | 67 | 5 | 11 |
| Final: median, p99 | 341, 384 | 344, 393 | 344, 396 | 342, 387 | 344, 393 |
| Answers, p99 | 64 | 81 | 74 | 67 | 69 |
| The slowest lot's pass: p99, worst | 42, 48 | 47, 71 | 50, 64 | 46, 65 | 55, 73 |
| An input is missing, at worst | 175 | 122 | 142 | 132 | 155 |
| Players for a server core | 578 | 588 | 524 | 556 | 628 |

- **Every shard waited for the same two control machines,** which keep [its marks](a-mark-and-its-second-disk.md). No model had shown that, and it was not among the three stalls that we had set out to cover.
- **The twins cost about a tenth more cores.** Fewer gates saved next to nothing, and were slower.
- **Single players got a tick a second late,** in both builds, as [each gate had left it to the other](bugs/bug-each-gate-left-a-tick-to-the-other.md).
- The clocks drifted by 2 ms in 100 s, so the later runs of the new build were 10 ms and more apart. Three had breaches of P6 just after the script's end, which we put down to packets that were still with a relay.
- The new build's bots [count the copy that came first](the-copy-that-came-first.md), and its accepted shares may read high, by an error that was mended afterwards.

## The twenty-fifth question

With a shorter wait for marks, and ticks no longer left to each other: does the peak pass three times running, and the whole show once? How does af424dcd do in turn with it, and where does the time go in each?
One computer cannot hold the crowd. The set is like the last two, taken as it comes, and its clocks are kept in step throughout.

**The peak passed once in three runs, and so did af424dcd. The twins cost a fifth more cores, and no fewer ticks are late.** 125067c3 and af424dcd played in turn. That showed [the quick hand-over](a-twin-for-the-leader.md#the-quick-hand-over-lost-at-a-full-house) to be a loss.
So we stopped the whole show as it began, took that out, and played 83ef539d four times, on the same set but not in turn with the others. The hosts grew somewhat worse as the runs went on.

| | af424dcd: [first](../benchmarks/runs/shared-machines/y2-peak-af424dcd.json), [second](../benchmarks/runs/shared-machines/y4-peak-af424dcd.json), [third](../benchmarks/runs/shared-machines/y6-peak-af424dcd.json) | 125067c3: [first](../benchmarks/runs/shared-machines/y1-peak-125067c3.json), [second](../benchmarks/runs/shared-machines/y3-peak-125067c3.json), [third](../benchmarks/runs/shared-machines/y5-peak-125067c3.json) | 83ef539d: [first](../benchmarks/runs/shared-machines/y7-peak-83ef539d.json), [second](../benchmarks/runs/shared-machines/y9-peak-83ef539d.json), [third](../benchmarks/runs/shared-machines/y10-peak-83ef539d.json) | Its whole show: [report](../benchmarks/runs/shared-machines/y8-full-house-83ef539d.json) | Limit |
|---|---|---|---|---|---|
| Machines that lost over a quarter of their time | 4, 6, 4 | 2, 7, 7 | 9, 7, 6 | 6 | |
| Verdict | pass, fail, fail | fail, fail, fail | fail, fail, pass | fail | |
| Late ticks | 0, 3, 4 | 0, 8, 14 | 3, 29, 0 | 3 | 0 |
| Guards missed, of about 40 | 0, 2, 2 | 1, 2, 6 | 3, 5, 0 | 2 | 0 |
| Median finality, ms | 338, 339, 338 | 331, 338, 341 | 339, 341, 336 | 337 | Aim: 325 |
| Finality p99, ms | 378, 371, 364 | 360, 387, 397 | 372, 406, 363 | 372 | Aim: 334 |
| A tick is with the last player, p99, ms | 446, 443, 440 | 407, 447, 453 | 434, 460, 411 | 436 | |
| Acknowledgement p99, ms | 45.1, 49.3, 45.7 | 59.5, 57.9, 71.1 | 50.3, 66.3, 47.5 | 56.3 | 50 |
| An input shows, p99, ms | 91, 92, 94 | 88, 97, 98 | 99, 103, 90 | 96 | 100 |
| An input is missing from provisional state, at worst, ms | 100, 164, 108 | 96, 100, 131 | 154, 210, 82 | 166 | 100 |
| Traffic to a player in the worst second, kbit | 280, 288, 293 | 283, 290, 280 | 295, 306, 278 | 290 | 300 |
| Server cores | 58, 61, 61 | 66, 70, 74 | 75, 73, 72 | 65 | |
| Of those, gates | 43, 44, 45 | 46, 50, 52 | 53, 52, 49 | 46 | |
| Of those, sim nodes | 9, 10, 9 | 13, 13, 14 | 14, 14, 15 | 12 | |
| Players for a server core | 677, 651, 654 | 604, 562, 531 | 531, 539, 553 | 615 | Aim: 1,600 |
| Between machines, bots included, MB/s | 363, 379, 367 | 518, 546, 562 | 542, 561, 554 | 405 | Aim: 250 |

- **This was a good set,** and af424dcd had never passed before. So the machines decide more than the build does, and three runs cannot show a small difference.
- **What the twins gave:** the far bands of delay held their guard in all four runs of 83ef539d, and in one of af424dcd's three. Part of that is the bots' new counting. No relay stood still, and no run was void.
- **What they did not give:** the worst input is missing for as long as before. Seals are later at p99, with 338 to 356 ms against 330 to 334, as is the answer. A leader now reads two copies of every input, and its followers' tunnels carry them too. We take that for the cause, and did not trace it.
- **In the first run of 83ef539d two players were never sent one tick,** at 44.5 s, while a gate's bots waited 129 ms. af424dcd skipped none here. It is open.
- In that run one control machine was slow, and only 13 of 1,200 ticks were stepped 20 ms or more after their seal, against 222 on the last set. That is all the evidence for [the shorter wait for marks](a-mark-and-its-second-disk.md).

## The twenty-sixth question

No fault has been played at a full house since the twins. How long are ticks late after each one, and what do they wait for? Does a zone's return still refuse inputs?
Does a real power cut of every log machine, with five replicas, lose an acknowledged input? One computer holds neither the crowd nor the tunnels, and its kills keep unsynced writes.
`peak-losses`, `peak-zone`, `bad-night` and the power cut are played once each, on a set like the last, taken as it comes.

**Nothing was lost, and P7 was broken in three ways.** cf3f1151 played on a good set: the median machine lost 3 to 5% of its time.

| | Late ticks | Until ticks were on time again |
|---|---|---|
| [`peak-losses`](../benchmarks/runs/shared-machines/z1-peak-losses-cf3f1151.json) | 140 of 1,800, 3 excused | A log machine: **10.0 s.** A sim machine, or a gate's: at once |
| [`peak-zone`](../benchmarks/runs/shared-machines/z2-peak-zone-cf3f1151.json) | 47 of 1,800, 31 excused | The cut: **2.3 s.** The return: at once |
| [`bad-night`](../benchmarks/runs/shared-machines/z3-bad-night-cf3f1151.json), void after everything was killed | 234 of 4,905, 143 excused | A gate's machine, or a sim machine: at once. A log machine: **6.5 s.** A wiped replica: **4.1 s.** A paused gate: 1.99 s. Everything: 9.6 s |
| [A real power cut](../benchmarks/runs/shared-machines/z4-peak-real-power-cut-cf3f1151.json) of all 15 log machines for 3.4 s, with five replicas | 100 of 1,767, 12 excused | 10.4 s from their return, of which 5.4 went to one replica reading its log |

- **With one replica of three dead, every stall of another is a late tick.** After the first kill the one follower was on the worst log machine, and [stale pulls](bugs/bug-stale-pulls-keep-a-replica-behind.md) then kept it behind.
- **A silent or cut-off gate cost a few players 2 s,** as [their partner had stopped covering](bugs/bug-a-partner-that-never-covers-again.md). Every tick was final in time meanwhile.
- **The zone's return refused nothing this time.** But a leader sent a returned replica 25 MB in one second, and the wiped replica's return made ticks late.
- **The power cut lost nothing:** all 41.8 million acknowledged inputs are in the history once, none went unanswered, and the replay matches. The cut was made from outside, and written into the run's manifest by hand.
  Afterwards 13 million old inputs were still being refused 14 s later, and 1 to 11% of timely ones with them.
- The ceiling of 300 kbit was passed only just after an outage, by up to a tenth.

## The twenty-seventh question

Stale pulls, catching up, partners that stop covering, the order of a shard's inputs and the sharing of islands have all been changed since, each tested in virtual time or with a small crowd.
Is each fault now over within 2 s at a full house, and has a healthy peak paid for it? The first three scenarios are played again on a set like the last, and the peak twice, in turn with cf3f1151.
Two more were asked on the same set, once the first runs were in. Is it the rolls that make ticks late? And do five replicas, which `init` gives, ride out what three do not?

**No. The long stalls are gone, but a shard that has lost a replica still makes single ticks late, and the healthy peak has paid.** The median machine lost 1% of its time. dea25e46 is 3edac681 with [the rolls spread out](bugs/bug-every-gate-called-its-roll-at-once.md), which we found in the first runs' events.
Each cell has the late ticks that nothing excuses. The builds did not play strictly in turn, and the seed picks other victims each time.

| | cf3f1151 | 3edac681 | dea25e46 | The same, with five replicas |
|---|---|---|---|---|
| `peak` | [0](../benchmarks/runs/shared-machines/z9-peak-cf3f1151.json), [0](../benchmarks/runs/shared-machines/z19-peak-cf3f1151.json): both pass | [0](../benchmarks/runs/shared-machines/z8-peak-3edac681.json) | [1](../benchmarks/runs/shared-machines/z12-peak-dea25e46.json), [0](../benchmarks/runs/shared-machines/z14-peak-dea25e46.json) | |
| Its seals, p99, ms | 332, 332 | 347 | 348, 360 | |
| Its answers, p99, ms | 41, 44 | 50 | 50, 66 | |
| `peak-losses` | [6](../benchmarks/runs/shared-machines/z15-peak-losses-cf3f1151.json), and 0.2% of timely inputs refused | [26](../benchmarks/runs/shared-machines/z5-peak-losses-3edac681.json) | [50](../benchmarks/runs/shared-machines/z10-peak-losses-dea25e46.json) | [3](../benchmarks/runs/shared-machines/z17-peak-losses-five-dea25e46.json) |
| `peak-zone` | | [65](../benchmarks/runs/shared-machines/z6-peak-zone-3edac681.json), void | [18](../benchmarks/runs/shared-machines/z11-peak-zone-dea25e46.json) | [125](../benchmarks/runs/shared-machines/z18-peak-zone-five-dea25e46.json) |
| `bad-night` | [1,061](../benchmarks/runs/shared-machines/z16-bad-night-cf3f1151.json) | [105](../benchmarks/runs/shared-machines/z7-bad-night-3edac681.json) | [293](../benchmarks/runs/shared-machines/z13-bad-night-dea25e46.json) | |
| There, until ticks were on time after everything was killed | 6.7 s | 3.9 s | 4.9 s | |

- **The control group's leader no longer stalls.** In the two runs of dea25e46 that we traced it had no stall over 18 ms and no election. Before, it had a stall about every 3 s.
- **We saw no replica's answers to lanes run away,** and no player was sent over 285 kbit, after an outage either.
- **What is late now is a seal.** Nearly all waited for a shard with one follower, on machines of three cores that also run an archive or lose time. Five replicas on the same 15 machines rode out one machine's loss best, and a zone's worst.
- **Home shards decay.** In `bad-night` a gate sent 1,020 batches a second until half of the pit reconnected, then 2,300, and 3,340 after everything was killed. Each goes to every replica.
  The log's machines then spent 45% of their time in the kernel, and most late ticks came after that. Nothing sends a player back to a gate of their shard. That is the next thing to mend.
- In `peak-zone` two inputs were stamped ahead by players nearer than 250 ms, a second after their lag had ended. We did not trace it.

## The twenty-eighth question

The healthy peak's seals and answers are later than cf3f1151's. Is it [the new order of a busy shard's work](a-seal-goes-first.md), or one of the other changes to the log? One computer's replicas are never slow enough to show it.
702ab1df has all of the others. It plays the peak in turn with cf3f1151 and the new build, on a set like the last.

**It is the new order.** The set's processors were slower, and no run passed.

| | cf3f1151: [first](../benchmarks/runs/shared-machines/z22-peak-cf3f1151.json), [second](../benchmarks/runs/shared-machines/z25-peak-cf3f1151.json) | 702ab1df: [first](../benchmarks/runs/shared-machines/z20-peak-702ab1df.json), [second](../benchmarks/runs/shared-machines/z23-peak-702ab1df.json) | dea25e46: [first](../benchmarks/runs/shared-machines/z21-peak-dea25e46.json), [second](../benchmarks/runs/shared-machines/z24-peak-dea25e46.json) |
|---|---|---|---|
| Late ticks | 2, 0 | 0, 0 | 0, 5 |
| Seals, p99, ms | 349, 343 | 347, 347 | **360, 361** |
| Answers, p99, ms | 75, 55 | 58, 59 | 65, 70 |
| An input is missing, at worst, ms | 174, 107 | 100, 107 | **195, 178** |
| Guards on accepting far players' inputs that were missed | 1, 0 | 3, 0 | 0, 0 |

A share of up to 20 ms now counts as quick, where it was 10, so seals share turns with longer ones. That is from reading. dea25e46 differs from 702ab1df in smaller ways too.
The order refuses fewer inputs, and costs seals about 14 ms at p99. P4 comes first, so it should be undone, or its limit put back. "Keep a flooded shard's seals on time, and serve closing ticks first" reverts cleanly, but the simulator's tests have not been run without it.
