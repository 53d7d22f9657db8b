# Feeding a crowd

## The problem

A full house needed 65 machines, and bots that fell behind often voided it there. On one computer, 40,000 players with connections of their own were reckoned at 53 cores.
Most of that is frames, at the gates and at the bots. The log and the sim nodes only need everyone's inputs, and those inputs have to come from players who steer.

## Options

Costs are microseconds of processor time for one player's second, at 30 inputs a second. They are of a build for tests, on a busy computer, so trust the ratios.

| Option | Gate or feeder | Bot | |
|---|---|---|---|
| A connection each | 430 | 630 | Measured earlier, on another computer |
| A process that speaks the gates' inner protocol itself | | | Not built. It would write joins, leases, relays and backpressure a second time, and drift from the gate's |
| A gate with no partners that shows each player only their own body. Bots as they are, on shared connections | 130 | 215 | Built first, in a few lines. No function had over 7% of either profile, so there was nothing to tune |
| That, with a frame in every second tick, as a hidden page gets | | | Not built. The fed would steer by older state than the connected |
| **That gate, with one pass a tick in place of frames. Bots that use their session only at the door** | 75 to 90 | 95 | Chosen |

In the chosen one the feeder writes the places of 63 players in one scene, and the bot hands each to the same `Sight` that a frame would, with the same delay.
Its script, its link and the tracker that checks each answer are those of any bot. What it does by itself is to stamp an input, and to repeat one that has no answer.

We had estimated 30 for the whole of it. That left out the gate's own ingress, which is about 45 and which we wanted to keep, and the bots' cache misses:
a player is touched four times in a tick, at unrelated moments.

## Keeping the report honest

| What would have flattered | What is done |
|---|---|
| Three quick answers through an idle feeder for each slow one through a gate | The fed players' delays are kept apart from the moment that their record is written |
| The same for the share of inputs that are accepted | Each kind has its own guard |
| 40,000 players over the cores of gates that serve 10,000 | The figure is null, and an estimate has another name |
| A feeder that takes players, or is a partner, or counts towards the venue's room | It tells the directors of no address and no load |
| Connected players chosen by a stride | They are drawn by the seed. A stride of four would have doubled the control, which is every 50th player, and others would have left none |

## Full size

`peak.toml --nodes 400`, with a release build on a virtual machine of 32 AMD EPYC cores (family 25). One run each, and no report was kept. Cores are from 31 to 48 s.

| Design | Connected | Stolen | Let in | Gates | Their bots | Feeders | Fed bots | Sim | Log | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| Own-body frames | 10,000 | 0.4% | 23,721 | 5.8 | 5.4 | 3.0 | 3.6 | 5.4 | 3.0 | void |
| Own-body frames | 7,500 | 4.8% | 31,045 | 4.2 | 4.0 | 2.8 | 3.9 | 8.0 | 3.1 | void |
| Own-body frames | 5,000 | 3.6% | 33,135 | 3.7 | 3.9 | 2.6 | 3.2 | 8.5 | 3.0 | void |
| One pass, one feeder | 10,000 | 32% | 15,004 | 3.4 | 3.3 | 2.4 | 1.4 | 5.0 | 3.0 | void |
| One pass, one feeder | 2,500 | 29% | 24,232 | 2.5 | 2.2 | 2.8 | 2.2 | 6.0 | 3.7 | void |
| One pass, a feeder for 12,000 | 10,000 | 0.9% | 26,514 | 4.8 | 6.3 | 2.7 | 2.1 | 6.4 | 3.8 | void |
| One pass, a feeder for 12,000 | 4,000 | 0.1% | 40,000 | 3.3 | 3.2 | 3.7 | 2.8 | 10.3 | 4.0 | void |
| One pass, a feeder for 12,000 | 1,500 | 0.8% | 40,000 | 2.5 | 1.8 | 4.7 | 3.4 | 9.4 | 4.3 | void |

In every run each input was answered, and the replay matched. The last two had all 40,000 in, an island of 19,000 and 44 million inputs.

**The aim was missed.** It was a run with 10,000 connected that is not void on 32 cores. Every run on a quiet host used about 27 cores, and fell behind with 13 to 18% of the time still idle.
The venue declared overload in all of them, so its cores are those of thinned frames, and a sound run would take more.

| For that run, on this machine | Cores | From |
|---|---|---|
| Sim nodes, the log and the directors | 15 or more | The last two rows |
| 10,000 connected, with their bots | 16 or more | The same, and 4,000 players by themselves, whose gates took 3.6 cores and bots 3.3 |
| 30,000 fed | 5 to 6 | 180 to 210 microseconds each, against about 370 with own-body frames |

So it would not fit with a feeder that cost nothing. The estimate of 23 cores had 11 for the sim nodes and the log, 11 for the connected, and 1 for the fed, on another processor.

## What is left to try

- A faster computer, a larger one, or `fleet plan --connected` on a few machines. None was tried.
- The same peak with 20,000 players. We did not find the largest crowd that is not void.
- With 1,500 to 4,000 connected the feeding is a quarter to a third of all the work. Each feeder still indexes and codes final ticks that nobody is sent, and its relay hashes every input three or four times.
