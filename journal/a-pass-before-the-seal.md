# A pass before the seal

## The problem

At [a full house on shared machines](a-full-house-on-shared-machines.md) provisional state was 53 ms old at the median, and players' own bodies were shown in 95 to 98% of ticks.
The events of one run showed why. A lane had its last seal 24 ms into a frame. Its pass then shared a machine with the final scene and the halos, and a gate waits for the slowest of 14 lots.

## What changed

1. **A preview.** An owner whose last seal usually takes over 8 ms past its grace asks each shard for what it has logged so far, and starts its pass from the tick before. It is an ordinary pull for a tick that is sealed already, so the log did not change.
   The final lane never reads it, as no mark vouches for it. [An early pass](rollback.md#when-a-pass-runs) had lost once before, chiefly on one computer, where it only makes inputs staler. There none is asked for now.
2. **Late scenes and halos are sent again as differences.** When an owner was 15 ms late, 36 gates each asked three nodes for the whole scene: 1,244 requests a second. An understudy can make the owner's very base from its own history.
3. **A final scene leaves before halos are made.** A late owner already has its neighbours' halos, so it used to move its crowd through the next tick first.

## Each by itself

`cargo run --profile hunt --example weather 6 24 narrow`: 3,600 ticks, hops of 1 to 4 ms, and an uplink on which each message takes as long as at a full house. Medians, in ms after the tick's start:

| | Announced | Heard by all | Slowest pass done | A gate has all provisional scenes | All final scenes | Messages a tick | Late ticks |
|---|---|---|---|---|---|---|---|
| Before | 328 | 333 | 37 | 45 | 333 | 893 | 15 |
| Preview | 328 | 333 | 28 | 35 | 334 | 917 | 15 |
| Differences | 328 | 333 | 37 | 43 | 332 | 903 | 20 |
| Scene first | 327 | 333 | 36 | 43 | 331 | 904 | 28 |
| All | 328 | 333 | 28 | 35 | 333 | 927 | 20 |

Late ticks come in a few bursts, which any change deals anew, so six shows do not rank them. With 8 lots on only 12 nodes the model's lanes fall seconds behind, with these changes or without: directors keep moving lanes onto links that are full already.

On real machines, all three together, and with other changes to the log and the frontends. The sets of machines differ, and the second lost a little less time. Medians and 99th percentiles of 900 ticks, from the parts' events, about 1 ms early:

| | 0c209f6d | 9b26b785 |
|---|---|---|
| A lane has stepped | 324, 358 | 318, 331 |
| A pass is done | 32, 55 | 11, 27 |
| The slowest is | 44, 90 | 18, 42 |
| Frames with no pass | 1.4% | 0.2% |
| Scenes; halos; inputs to lanes, MB/s | 117; 48; 29 | 90; 35; 33 |

The floor for a pass that knows the entry logged as its frame starts is a commit (4 ms), a hop (1) and ten steps (4). The slowest lot is twice that, which is stolen time.

## Wrong guesses

- **The preview was too early.** It was asked for 2 ms into the frame. Inputs then showed after 68 ms at the median, as before, and 104 at p99. An entry takes 4.5 ms to commit there, so many previews must have had the one before,
  and the finished pass waited for the final tick anyway. It is now asked for after three fifths of a seal's usual time, which is 6.6 ms there. By arithmetic that gains about 4 ms. It had not been measured when this was written.
- **The last gate is not late for the announcement's way.** The median gate heard 2.5 ms after the first director spoke, and the last after 13. A few gates were always the late ones. So announcing was left alone.

## Copies to a dead partner

`chaos.toml` had an input missing from provisional state for 110 to 154 ms, 2 s after a gate was killed. It looked like a regression, but takes a lost packet at the right moment. With 3% loss it came at once, and we logged each such input.
All 17 had lost their first packet, and their copy had gone to the dead gate, from when the bots time them. A replaced partner is sent copies until the next is reached, which takes a far player over the 2 s that are waived.

The guard could have left those out. But the player does wait, up to 130 ms for the next repeat. So a client now repeats to its own gate whatever it copies to a replaced partner. The same run then had 45 ms, against 114.

**A partner that is dead, and not yet replaced.** The simulator's test of this later had 9 slow inputs, and allows 8. We logged every packet, and none of the nine had been copied to a replaced partner.
A gate names another 1.2 s after the death, and its players hear that after 1.25 to 1.45 s, or later if a packet is lost. The test counts from 1.3 s, so it had always counted a few copies that no repeat followed.
A client now also repeats what it copies to a partner that has left a ping unanswered. Pings are 1.5 s apart, so by arithmetic a little over half have noticed by then.

| Inputs that took over 20 ms, in 56 shows | All | To a replaced partner | To one not yet replaced |
|---|---|---|---|
| Before | 46 of 557 | 3 of 424 | 43 of 133 |
| After | 18 of 492, and at most 5 in a run of eight shows | | |

The cost, which we did not measure, is a packet for each copy while a lost ping is made up for. Replacing a partner sooner would cost handshakes at every stall. The gate could tell its players that a partner is away, which it knows after 500 ms, but that takes a new message, and P7 waives this time.

## The whole crowd's worst frame

Three of four full houses had a frame over 100 cm out, 2 to 3 s after 2,000 had joined at once. In the `whole_crowd` benchmark they add 200 bytes to deltas of 450, where the tightest players have room for 570, and no frame is over 51 cm.
Real newcomers also have sizes to note, and real gates stall, so our guess is that deltas queue.

One run also had 302 cm while paths were 150 ms longer, and the benchmark had 307. There two chance losses on the longer path passed for a full queue, and the cut was never raised, as the queue never seemed to drain.
A delay that a cut does not drain is now taken for the path's, and the cut is undone. That takes 3 s, so that player is shown 92% of the crowd, not 62, but their worst frame is still 167 cm out.

It was reproduced once the benchmark had real newcomers, and players with less room. Deltas grow from 440 bytes to 584 in the worst second. The real players were sent at most 288 kbit, and 277 at the median, where the benchmark's had 292.
So we added budgets of 265 to 280 kbit, as stand-ins for gates that stall. The queue was not the error: 20 ticks of it cost 51 cm. But there the gate gives up five slices at once, and the client went on guessing at them
until another slice had had three showings. That is 2 to 3 s after the joins, as in the real runs. Their records do not say how much room each player had, so the match is one of time and size.

| Worst frame in cm, and % shown | 275 kbit, 150 ms | 200 kbit |
|---|---|---|
| As it was | 88, 93.68 | 101, 36.98 |
| The gate keeps slices through a burst (1a4dde3b) | 120, 95.24 | 80, 37.86 |
| The same, up to a queue of 29 ticks | 124, 95.07 | 92, 37.36 |
| The client guesses for 15 ticks once any later showing has come | 60, 93.32 | 54, 36.70 |
| For 25, once another slice has had two | 72, 93.65 | 69, 36.87 |
| That, and a queue of 29 | 107, 94.95 | 71, 37.32 |
| **For 20, once another slice has had two** | 62, 93.49 | 64, 36.78 |

A player with no room to spare never works a longer queue off. The rule of 15 ticks failed two tests, as it hid slices that were about to be repaired or to leap.
What we chose sends nothing more: bodies that were about to vanish do so a little sooner, and are not drawn a metre out first. No player with 280 kbit or more is affected. Fewer bytes for newcomers would cure both, and were not tried.

## What is left

An input that reaches a stalled gate is missing for the stall and about 40 ms more. Only a copy sent to the partner at once would cure that, at twice the packets from near players.
