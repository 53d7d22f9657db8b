# A full house

## How we got there

Our fear was the slowest of 100 machines: a bare barrier over 400 processes had taken more than 70 ms in a quarter of all ticks. We tried
to leave few machines in a tick's way. Only a few dozen of the 400 nodes own bodies, each with a twin; [nothing waits for a neighbour after the
seal](a-tick-in-two-halves.md); three directors announce on their own; and the log and the gates have machines to themselves.

The steps were one computer, then 12 machines with 5,000 players (worst tick 328 ms), then 100. The first run on 100, of `peak.toml`, had no late tick and
a worst of 346 ms. We had expected to spend most of our effort on the lanes. With understudies they have not been blamed for a late tick.

## The first five-minute runs

All are in [benchmarks/](runs/rehearsals.md). None passes. Stages are p50 in ms: sealed 313, stepped 317, announced 318, heard by the last gate 325.

| Seed | Worst tick, ms | What was missed, and why |
|---|---|---|
| 6 | 371 | Three guards. Traffic of 302 kbit; near players went on stamping ahead after a lag ended; whole islands. Each was worked on afterwards: [the edge](the-edge-of-the-window.md), [islands](what-has-lasted-a-second.md). |
| 101 | 376 | One player got 328 kbit in one second, at 265 s, just after a tenth of the plaza left. Not explained. And 43 inputs "accepted late": see below. |
| 102 | **521** | One shard took up to 469 ms to seal, for 13 ticks at the peak, with no election. A slow disk or a stall of the leader's machine would do that; we did not record which. 14 inputs "accepted late". |
| 103 | **424** | One gate heard one tick 82 ms after it was announced. Some gates were overloaded through the peak, probably those on the slowest machines, and final state fell behind (672 ms at p99). [Gates now catch up](catching-up-under-overload.md). |
| 104, with faults | 397 | Acceptance at 300 ms and more, 99.85%. Players of the cut gate took 8.9 s to play again, as their bots were on the machine that was cut. |

**The faults** of seed 104 came at the peak, for about 5 s each: two sim machines killed at once (17 processes), power lost on a shard leader's machine, the machine of the leading
director and the control group's leader cut off, and a gate's machine cut off. No promise was broken and **no tick was late.** The kills were not aimed at a handoff, but the
run made 17,000 a second.

**"Accepted late" was the measuring, and we first fixed it wrongly.** The bots time inputs by their machine's clock, with 10 ms of slack. Every such input came from one of two
machines, and only once the record showed that machine over 10 ms from the venue's clock: nothing kept these clocks in step, and the worst gained 3 ms a minute. Stepping the wall clocks
during seed 102 changed nothing, since bots count on the monotonic one. With clocks slewed, as NTP does it, seeds 103 and 104 had none.

## The second attempt

Those runs left two enemies: gates that had no room on slow machines, and the seal. We made [gates cheaper](the-cost-of-a-gate.md), had directors [relieve them](relieving-a-gate.md),
had followers [replace a slow leader](a-leader-that-is-slow-but-alive.md), made lots larger, and had gates batch every 5 ms in place of 2, since a leader hears from every gate. These went in together, and
were not measured apart on 100 machines.

**How many gates.** The machines that gates take are lost to the lanes. `peak.toml`, one run each, on one set of machines (893a1ac):

| Gates; sim machines | Worst tick, ms | Gate cores | An input shows, p99 (100 ms) | Own body in provisional frames (99%) | |
|---|---|---|---|---|---|
| 40; 48 | 396 | 30.3 | 2,675 | 56.5 | Overloaded for all of the peak; 97.4% of inputs accepted |
| **60; 28** | 359 | 33.4 | 99.5 | 99.2 | Passed, with 6 s of overload |
| 72; 16 | 374 | 35.5 | 110 | 97.3 | |
| 128, two to a machine; 24 | **402** | 41.4 | 122 | 92.6 | |

We had thought that more gates could only help. But each owner writes a scene for every gate with a player near its lot, and in the plaza that is soon every gate. So more gates make
the provisional lane late. [Running it earlier](rollback.md) cured only half of that.

**Machines differ more than our changes do.** The next set had machines that the host robbed of half as much time as they used, or more: eight of the hundred. On it no run of 40,000 passed, and a full house (seed 61) had 8 late
ticks. It also showed a flaw. A benched node's lot went to an idle node *on the same machine*, which looked healthy because it did nothing. A machine on which a node has been ill is now passed over for two minutes.
That fix was in seed 61, and was not enough.

**So for the last runs we picked the machines.** We added 14, dropped the 14 that had been most robbed or were slowest, and gave the log the fastest twelve. That is an operator's work, which the aim was to do without. The gates'
machines also run the bots, so a robbed one slows our instrument too, and no relief can cure that; but we dropped sim machines as well.

| Seed (d19ac91) | Worst tick, ms | Late | Guards | The late ticks |
|---|---|---|---|---|
| 201 | **418** | **3** | All held; 3 s of overload | One moment: a shard's leader had a 39 ms sync, 37 ms round trips and a 17 ms stall, and kept the lead |
| 202 | 379 | 0 | All held; no overload | |
| 203 | **411** | **1** | All held; no overload | Announced at 324 ms. One gate of 60 heard it 87 ms later |
| 204, with faults | **405** | **2** | 10 inputs stamped ahead by near players | Both announced by 321 ms and heard late by one gate, at 25 and 284 s, far from any fault |

In all four, about 14,000 inputs were stamped ahead just after the scenario's lag ended, before their players could know. [The check excuses those](../docs/checking.md).

The faults of seed 204: two sim machines killed 15 and 18 ms after a plan for their lots was proposed; power lost on a shard leader's machine; the machine of the leading director and the control
group's leader cut off; a gate's machine cut off. **None made a tick late,** and the 839 players of that gate were playing again in 1.7 s at most. We meant the last to fall in the peak, and it fell 0.6 s after it. That gate's 667 bots ran on
another machine, 20 to a connection, so their handshakes cost the other gates less than real ones. The report says "1 to each", wrongly.

`doors-open.toml` answered 4,159 joins in a second, with a worst tick of 357 ms; it failed because near players stamped 3 inputs ahead. In `half-the-house.toml` 20,000 players came back at once, in 1.9 s at p99 and 3.0 s at most.
The worst tick was 350 ms, and gates were overloaded for 4 s.

## The third attempt

The second had left two kinds of late tick: a leader that is slow for a moment, and a gate that hears late. We [shortened the way from the seal to the gates](from-the-seal-to-the-gates.md), had followers commit without their leader,
made [a slow gate bend](spells-of-slowness.md), and stopped picking machines. A real-time thread slept on every core, to show when the host stopped one.

| Seed | Gates | Worst tick, ms | Late | Latest announcement | Guards |
|---|---|---|---|---|---|
| 311 (f0b0fcb) | 60 | 384 | 0 | 365 | **Traffic, 368 kbit** |
| 322 (d6a0d72, and other machines) | 60 | **404** | **2** | 376 | All held |
| 323 | 60 | **401** | **1** | 365 | All held |
| 324 | 60 | **409** | **1** | 350 | All held |
| 325, with faults | 60 | **435** | **5** | 359 | All held |
| 326 | 40 | **412** | **5** | 367 | All held |
| 327, with the bots giving way | 40 | 399 | 0 | 364 | All held |

**The log and the lanes made no tick late,** in 63,000, though the host robbed some machines of as much time as they used. In 311 the two worst gates' machines were relieved of half of their players, unasked.
Those players' bots stayed behind, so their packets crossed the tunnels, and at one moment nothing came for over half a second and then all at once. Four players were over the ceiling on traffic. A gate now counts
what a path has held up from when it arrived. No later run broke the ceiling, but we do not know that any had such a stall. The second set of machines was faster, so 30 server cores against 40 is not our doing alone.

**Every late tick was one gate hearing late.** We looked at the 47 worst such ticks of the last six runs:

| We guessed | And found |
|---|---|
| The host stops a core | A core stood still for 20 ms or more in 19 of them |
| The program's own pages are read back from disk | Gates do take a few such faults. Of 160 long stretches in which a gate had no rest, one had any |
| The first touch of a huge page | Most of those had no page fault at all |
| The network | Once, of the few that we could match, packets stopped at the tunnel alone |
| | Looking again, at how long threads waited for a core: outside the peak a gate waited 50 to 90 ms of such a stretch, and two were at ticks on our list. In the few that we caught, everything on the machine had turned slow together, and the gate queued with its own bots and the tunnel |

So in the last run the bots gave way. It passed, by 1.4 ms. Its five worst ticks were 389 to 399 ms, against 396 to 412 in the run before. **That is one run, and may be luck.** Fewer gates did not help: forty
kept every guard, but stalled as often as sixty. Our probes ran on the gates' machines in parts of 323 to 326, and took a little of their time.

The faults of seed 325, all in the peak: two sim machines killed 7 and 8 ms after a plan was proposed; power lost on a shard leader's machine; the leading director's machine cut off, whose control replica had given up the lead 16 s
before; a gate's machine cut off. No tick was late within 2 s of any, and that gate's 880 players were playing again in 1.6 s at most. But two of the run's late ticks fell while a cut lasted, each 4 s after its onset and
at a gate far from it. We take them for the same stalls as in the calm runs. The check cannot know that, and fails P7.

`doors-open.toml` passed, with 4,173 joins answered in a second.

## What is in the way now

1. **One stalled gate makes a tick late.** We time a tick to the *last* gate. Nothing in the cluster can hide its stall from its own players; only a second live connection for each would, at twice the cost of gates.
   Timing a tick to its announcement would pass every run above, and we have kept the stricter measure.
2. **Gates are three quarters of the cores,** and nearly half of a gate is the kernel sending and receiving packets.

## How it grows

![Finality, cores and traffic, against players and against nodes](../benchmarks/scaling.png)

`peak.toml` at each size, one run for each point, with a gate for 667 players and machines in proportion. All are on the robbed set at 509867d, but for the point at 32 nodes, which is on the picked set at d19ac91.

- **Cores grow as players do:** 1.0 to 1.1 for each thousand, from 10,000 up.
- **Nodes hardly matter** once there are 27, as the rest are idle. Eight keep the deadline, but show only 85% of provisional frames, and take 167 MB each.
- **Traffic between machines grows faster than the crowd.** From 20,000 to 40,000 players messages grew 2.9 times and bytes 3.0 times: powers of 1.5 and 1.6. Three things grow as a product: gates × shards for inputs, lanes × shards for
  pulls, and gates × lots for scenes, once players have wandered from where their gate's other players stand.

**At 200,000 players,** by arithmetic from those figures, **the shards' leaders break first.** Each hears from every gate 200 times a second, so more shards do not lighten one. With 300 gates that is 60,000 batches a second, five times
what already makes late ticks, and more than the 45,000 messages that [we measured](before-the-design.md) two such machines to carry. Shards would have to go by gate, or gates be gathered behind relays. Next come the scenes, near 10 GB/s unless players
change gate as they walk. Then a director, at 0.2 of its one core now, and the replay, which at 3.2 times real time would fall behind the show.

## Two hours

![Memory and live log through two hours](../benchmarks/long-night.png)

`long-night.toml`, 5,000 players at 10 to a connection, on one machine of 8 cores, at b5dfb76 (before the second attempt). Of 216,000 ticks none was late, and the worst took 369 ms. All 373 million inputs were answered, the replay matches, and an input took 1.36 bytes of archive.
A shard's live log stayed between 42 and 105 MB. Memory is flat after the first peak, but for gates, which [crept](#what-creeps-in-a-gate). The verdict is *fail*: one input was stamped ahead, and an input took 100.3 ms to show. The venue called itself overloaded for a fifth of the time.

### What creeps in a gate

The three gates gained 5.2, 2.6 and 6.0 MB in the first hour, mostly in steps, and 1.0, 0.2 and 0.9 MB in the second. One stood at 24.1 MB for nearly an hour.
We looked for a leak and found none. We read the tables and queues of the gate's logic and of its WebSockets for one that nothing empties. Then
`crates/cluster/src/gate/tests/memory.rs` counted the live bytes of the logic while crowds of 200 came, acted, asked, met a stall and were cut off. Over 1,152 crowds, about an hour
of virtual time and 230,000 joins, the first 50 added 1.36 MB and all the rest 17 KB. So what we saw is most likely buffers growing to the most that they have had to
hold, and the allocator's pages. That is an inference: no heap of a real gate was profiled, and the WebTransport library was not in either run.
