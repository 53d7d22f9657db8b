# Lanes that fell behind on idle machines

## The problem

In an oversold house ticks were late for 6 to 15 s after each single fault, and between faults too. Sim machines were 70% idle, 373 of 400 nodes owned nothing, and owners were on 7 machines of 15.

We guessed that a lane which is behind gains only one round trip a tick. **That was wrong.** `cargo run --example catching_up` models 27 lots, 48 gates and 15 sim machines, each with one thread for its packets.
With no fault at all it is on time for 3 or 4 s, and then never again, with owners on 7 to 10 machines. The real run's events were not kept, so the match is one of symptoms.

## Three loops

1. **Slow machines were emptied onto the others.** A slow machine gave its lanes to any idle *node*, and there are always hundreds. But a machine's nodes share its network. The machines that took them became slow in turn, until seven of fifteen were empty, which is the most that may be.
2. **A halo that was only queued was asked for,** after 12 ms. On machines whose networks were two thirds busy that was up to one halo in three, and each costs two more packets.
3. **The new [deputies](a-deputy-for-each-owner.md) sent frames twice** when their owners' words were queued.

## The first

Late ticks of 30 in each second, in `catching_up` with seed 1. The faults follow each other in one run.

| | No fault | The whole log stops for 0.5 s | A sim machine stops for 2 s | Machines with owners, at the end |
|---|---|---|---|---|
| Before | 0, 0, 0, 0, then all | All | All | 8 |
| Two scenes in one packet, alone | 0, 0, 0, 0, 25, then nearly all | All | All | 8 |
| No machine is ever emptied | None | 26, 30, 30, 11 | None | 14 |
| **A machine gives up work only while the others have room** | None | 26, 30, 29, 0 | None | 14 |
| That, and two scenes in one packet | None | 26, 30, 21, 0 | None | 14 |
| With the first deputies too | 5, 20, 0, 0, 0, 0, 1, 0 | 26, 30, 27, 0 | 10, 28, 0, 0 | 14 |

With seed 2 the old code was late from its fourth second on, and the last row had 6, 87 and 34 late ticks. That example was not run again after the third loop was mended.

A slow or avoided machine now gives up lanes only while the sound ones have at most one lot's load more than it has. So in a small show it is still emptied, and in a large one it is only lighter.
Owners are also evened out over machines, by changing places with their understudies. A cap on each machine that halves when it is slow was rejected by reasoning: it finds the limit by passing it.

## The other two

A model of 24 lots on 12 machines, with 18 gates and 55 µs a packet. One sim machine stops for 400 ms. Late ticks in the next 4 s:

| Seed | 2 | 3 | 4 |
|---|---|---|---|
| After the first was mended | 51 | 51 | 49 |
| A halo is asked for after 20 ms | 31 | | |
| **And deputies learn from words that are frames late** | 0 | 0 | 0 |

These gained nothing that showed, and were dropped: asking at once when a halo's sender has been silent; an owner that skips the scenes of ticks that are final already; no quarantine for lag while ticks are late.

## What is left

- **Catching up goes only as fast as packets are spare.** With networks 70% busy, half a second's stop of the log makes ticks late for 3 s, against P7's 2.
- **A zone's lanes stayed in their zone.** If it had two machines and lost one, the other got all of its lanes. In a model of six machines that were 55% busy, ticks were then late for seconds in some runs.
  A machine now takes a lane for its zone's sake only while it has no more than the mean load and one owner's. Of 27 lots it then has 21 lanes, where the mean is 16, and six lots are in two zones until the machine is back. With a whole lot of slack it had 23. The model was not run again.
- **Lots are sized by processor time alone,** though each more lot is 96 scenes a tick.
