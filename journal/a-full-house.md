# A full house

## How we got there

Our fear was the slowest of 100 machines: a bare barrier over 400 processes had taken more than 70 ms in a quarter of all ticks. We tried
to leave few machines in a tick's way. Only 48 of the 400 nodes own bodies, each with a twin; [nothing waits for a neighbour after the
seal](a-tick-in-two-halves.md); three directors announce on their own; and the log and the gates have machines to themselves.

The steps were one computer, then 12 machines with 5,000 players (worst tick 328 ms), then 100. The first run on 100, of `peak.toml`, had no late tick and
a worst of 346 ms. We had expected to spend most of our effort on the lanes. With understudies they have not been blamed for a late tick.

## The five-minute runs

All are in [benchmarks/](../benchmarks/README.md). None passes. Stages are p50 in ms: sealed 313, stepped 317, announced 318, heard by the last gate 325.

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

## What is in the way now

1. **Gates.** They are 70% of the server's cost (21 to 27 cores of 30 to 38). With 1,000 players a gate takes up to 0.8 of its one core on a slow machine, and a busy gate
   hears of ticks late. Nothing yet moves players off a gate that is struggling, and a struggling gate refuses joins. More gates, or an ear of their own for announcements, come next.
2. **The seal.** Each shard's leader is a single point in every tick, and one that is slow for 400 ms is not replaced in time. Its machine ran at nearly 80% at the peak, most of it, we think,
   carrying packets for the 96 lanes that pull from it and its followers. Fewer, larger lots would [halve those](halos-and-understudies.md).

## Not measured yet

Cost against players and against nodes; 4,000 joins a second (these runs had 2,000 to 3,300); half of the house reconnecting at once; a two-hour show.
