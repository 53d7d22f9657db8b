# A full house with partners

## The question

Every late tick of [the earlier full houses](a-full-house.md) was one gate. Now each player has [a partner](partners.md), ticks are timed at the players, everyone is sent
the whole crowd, and the crowd moves. We wanted three full houses in a row with no late tick, at 1.3 times the players for each core of [the baseline](baseline.md#the-second-baseline).

**We have neither yet,** after [a second try](#the-second-try) too. Late ticks are far fewer than the baseline's, and the server costs about 1.4 times as much. [All the reports](runs/rehearsals.md#with-partners-and-the-whole-crowd) are kept.

## What was measured

`peak.toml`, one run each, the baseline first and on the same machines:

| Machines | Baseline: late ticks of 1,800; server cores; MB/s | Ours | Players for a core, against the baseline |
|---|---|---|---|
| Quick (24c6337, with 4, 2 and 1 threads in a gate) | 160; 38.7; 2,420 | 12, 1, 0; 61.4, 57.0, 53.9; 530 to 550 | 0.63 to 0.72 |
| Slow (46fc310) | 648; 59.4; 2,600 | 171; 84.8; 605. Void | 0.70 |
| Slow (5d9831c) | 655; 59.7; 2,630 | 53; 84.4; 614. Void | 0.71 |

The last two rows are rough both ways: the baseline was overloaded, and so sent fewer frames than it owed, and our bots shared their connections to partners. With nothing shared, the
machines' tunnels carried 930,000 packets a second, the bots fell seconds behind, and the run was void.

One whole `full-house.toml` ran, on the last set. Its worst finality was 372 ms, and no tick was late as timed to the last gate. Seven of 9,000 were late at a player, the worst at 526 ms. In the five worst the
packet had reached the bots' machine by 461 ms, and a bot was slow to read it. P4 takes nothing off for that, so they count. Seven guards were missed. We did not run the second and third seeds on machines that had failed the first.

## What was in the way

| Miss | What we know |
|---|---|
| Cost | Gates are four fifths of it. With 10,000 on one computer they rose from 6.6 cores to 9.5, and the whole-crowd stream was [no part of that](runs/rehearsals.md#players-for-each-core-and-the-whole-crowds-share). Threads cost up to 17%, and the backend over a fifth of a core in each gate. The share of partners' connections and of bit-packed frames has not been measured |
| 495 MB/s between machines, against 350 | It includes the bots' traffic to partners and to witnesses. It grows with the number of gates, and our rig needs 60, since bots take half of each gate's machine |
| 99.75 to 99.87% accepted from 250 to 300 ms away | Nearly all in the first seconds of a sudden lag, and also on idle machines. Either copies that cross a real network are counted as in time when they were not, or looking for packets every 5.6 ms loses some at the window's edge. Counting the network's least delay did not cure it. [Later told apart, in part](guards-missed-for-a-reason.md#the-windows-edge) |
| An input missing from provisional state for 150 ms | It comes at 53 s in `peak.toml` and 270 s in `full-house.toml`, at any size, just as those who left come back. So it is likely a fault in how a new body's first inputs are shown, and not a stall. [It was](guards-missed-for-a-reason.md#a-newcomers-inputs) |
| Up to 315 kbit in a second | Only on busy machines. We could not make it happen in virtual time, and guess that packets bunch after the gate has counted them |
| `hundred-thousand.toml` | **It collapsed** when inputs rose to 3 million a second, where 0b08bf4 had 53 late ticks. With 6 shards on 12 machines the log fell seconds behind, clients changed gate 353,000 times, and it never recovered. A slow log makes every answer overdue, and so has every input copied, which may feed it. The check also found 1.4 million inputs unanswered when the bots gave up, and two intents ended while their players were heard. Run once, on 24c6337. [Since traced](a-slow-log.md) |

With a gate frozen for 250 ms every ten seconds of `peak.toml`, the freezes made no tick late. That run's five late ticks were one slow seal.

## The second try

We traced and mended the misses that were not the machines' speed: [newcomers' inputs and the window's edge](guards-missed-for-a-reason.md), [skipped final ticks](every-final-tick.md),
[the traffic meter](the-whole-crowd.md#the-ceiling) and [the collapse](a-slow-log.md). [Five tries at a cheaper gate](what-a-player-costs.md) gained little. On ten machines with room to spare, `stalled-gate.toml` over both
transports, `closing-time.toml`, `churn.toml` and `homes.toml` then passed, and `chaos.toml` missed one guard by half a centimetre.

The full house did not pass. Both sets of machines were of the slow kind. These ran in a row on 9d24517, with 68 gates:

| `full-house.toml` | Worst finality, ms | Late ticks of 9,000 | Of those, to the last gate | Guards missed | Players moved | MB/s |
|---|---|---|---|---|---|---|
| The first try, on other machines | 372 | 7 | 0 | 7 | 567 | 495 |
| Seed 601 | **408** | 77 | 4 | 8 | 1,930 | 454 |
| Seed 602 | **433** | 85 | 21 | 6 | 3,777 | 501 |
| Seed 603, a gate frozen six times | **405** | 54 | 11 | 9 | 3,553 | 485 |

Every input was answered, every replay matched, and no tick was skipped. We left out the third seed without faults, as the row was already broken.

**That is worse than the first try, and we cannot say whether the code or the machines made it so:** the two never ran on the same set. What the reports do show:

- In 13 of the 15 worst ticks the packet was at the bots' machine within 500 ms, and a bot read it late. In one profile at the peak, with 60 gates, a gate's machine was four fifths busy: 1.4 cores for the gate, 1.2 for its bots and 0.6 for the tunnel.
- The slowest seals took 383 to 397 ms. And the last gate hears the median tick 11 to 13 ms after it is announced: a backend still decodes and indexes scenes on the thread that hears announcements.
- On this rig relief does harm. A bot that moves stays on its machine, so its frames then cross the tunnel as well.

With 100,000 the log no longer collapses: it sealed every tick within 374 ms, and no input went unanswered. But 44 gates could not carry that crowd. Their backends heard the median tick 113 ms after it was announced, the
venue stayed overloaded with 84,000 in, and 2,102 of 2,700 ticks were late.

What we would try next, in this order: run this commit and 5d9831c alternately on one set; take decoding and indexing off the backend's thread; and let a bot that is not a witness do less.

## Wrong guesses

- **That a small crowd would tell us the cost.** See [a-gate-for-each-machine.md](a-gate-for-each-machine.md#what-went-wrong).
- **That another set of machines would be quicker.** The second slow set was as slow as the first, to within 1%.
