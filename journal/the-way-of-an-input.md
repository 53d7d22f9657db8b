# The way of an input

## The problem

At [a full house on shared machines](a-full-house-on-shared-machines.md) an acknowledgement took 33 ms at the median and 88 at p99, against the guard's 50, and an input showed after 68 and 138, against 100.
On a better set they took 26 and 49 to 63, and 54 and 90 to 99. The aim was 10 ms off each. **We got 1 to 2,** and none of it has been timed on a fleet by itself.

## The path

In ms, for a typical input on the better set. The totals and the moments of a frame are from its report. The rest is arithmetic, with 1.3 ms for a hop and 1 for a sync.

| An answer | Takes | Floor | The rest is |
|---|---|---|---|
| Until a frontend looks | 4.2 | 0 | Four looks in a tick |
| Until the batch leaves, and is in an entry | 4 | 1.3 | Slack. One that misses it waits 8.3 more |
| Commit: two hops and a sync | 5 | 3.6 | A follower applied the entry before, and only then began its sync |
| Mark: the same again | 5 | 3.6 | The leader applied this entry, and only then asked |
| To the gate | 1.5 | 1.3 | |
| Until the frontend looks, or a frame takes it | 6 | 0 | Fewer wakes and packets. It ends 32 ms after the arrival, so it is not in the tail |
| | **26** | **10** | |

| An input shows | Takes | Floor | The rest is |
|---|---|---|---|
| Until the next frame's inputs are cut off | 17 | 17 | One pass in a frame |
| Through the slowest leader to an owner | 7 | 2.6 | The owner's timer and its pull, and the leader's turn |
| The pass | 8 | 8 | |
| The slowest lot's | 7 | 0 | Its size, and its host |
| Scene, hop and index | 5 | 4 | |
| Until the round starts, and reaches the player | 10 | 4 | The wait for a final tick, and the round |
| | **54** | **36** | |

An answer passes about twenty threads, counting tunnels, and its leader's machine six times. The p99 is their stalls, and no wait in these tables.

## A model of it

[The scale model](../docs/scale-model.md) now has frontends that stall by themselves, follows inputs into a gate's view, and has the hosts of the run `k1`.
With those, five replicas and 33 µs for a packet, a tick is sealed at 319 ms, announced at 332 and at the last gate at 353. The fleet had 320, 337 and 352.

Each row is one run of 6 to 18 s of one seed, with the same stalls as its neighbours. **Differences under a millisecond are noise, and so are those under 3 at p99.** Figures are the median, p90 and p99, in ms, at the gate.

| Noisy hosts, five replicas. Each row adds to the last | Announced | Answer | Input in a view |
|---|---|---|---|
| Before | 331.9, 339, 349 | 24.5, 45, 73 | 56.0, 75, 96 |
| **A late seal cancels no preview** | 332.4, 340, 349 | 25.8, 46, 73 | 54.9, 73, 92 |
| **Previews are asked for ahead of time** | 332.0, 339, 347 | 24.4, 45, 73 | 54.3, 73, 90 |
| Keepers tell a whole shard of a seal's mark | 331.4, 338, 347 | 24.6, 45, 73 | 53.9, 72, 89 |

| The hosts of `h1`, three replicas. Likewise | Announced | Answer | Input in a view |
|---|---|---|---|
| Before | 325.1, 331, 336 | 18.5, 28, 43 | 49.8, 67, 89 |
| **A late seal cancels no preview** | 325.1, 331, 337 | 18.5, 28, 43 | 49.6, 67, 88 |
| **Previews are asked for ahead of time** | 324.9, 331, 337 | 18.3, 28, 42 | 47.8, 66, 89 |
| Keepers tell a whole shard of a seal's mark | 324.8, 331, 338 | 18.2, 27, 41 | 48.8, 67, 89 |

| One shard of 10,000 players, with its real work | Announced | Answer | Input in a view |
|---|---|---|---|
| Before | 323.8, 328, 332 | 21.9, 29, 35 | 42.7, 55, 63 |
| **A sync begins, or a mark is asked for, before a long entry is applied** | 322.5, 326, 331 | 20.9, 27, 33 | 42.5, 55, 62 |

The three in bold are kept, and add no packet.

- The seal of tick T-10 was taken for the preview of frame T, if it came after that was asked for. So just when a shard was slow, its players' newest inputs missed a frame.
- A leader keeps an owner's pull until 3.2 ms into the frame.
- Nothing leaves a part before its turn ends. A replica now ends its turn before it applies an entry of over 4 kB.

## What was tried, and is not kept

| Each against its own baseline | Gain | Cost |
|---|---|---|
| Keepers tell a whole shard of a seal's mark | Above: within the noise | On disks with a cap on operations 5 ticks in six shows were late, against 1. We did not find out whether that was chance |
| Of three replicas, one follower tells the keepers of each commit, which saves a hop | Answers: 0.7, 0.8, 0.6 | A fifth more marks' packets |
| Both followers do | 0.7, 1.3, 1.2 | Two fifths more |
| Eight entries in a tick, for four batches | Answers: -1.1 to 0.1, 0.6 to 2.1, 0.8 to 1.3 | 4 to 6% more packets in all, and all at the log |
| Six of each | Answers: 1.4, 2, 1.4. In a view: 3.4, 3, 4 | 7% |
| Eight of each | Answers: 2, 2.8, -1.8. In a view: 3.8, 3, 3 | 13% |
| Batches leave 2 ms sooner | None | |
| A lane asks a second follower by its quickest shard's usual time | None | |
| A leader gives way to a follower that has been twice as quick for seconds | None: with it and without, runs were alike | |
| Filling the log's files with zeros ahead, so that a sync changes no extent | None: 3.9 ms either way, on a busy computer's ext4 | Twice the bytes |

**Wrong guesses.** We took most batches to miss their entry on these hosts, and that to be the tail. But where a hop's time is spread widely, a batch waits half a beat however the two are phased.
We also expected a saved hop to be worth 3 ms. Probably the slowest of the others then takes its place.
And for a while the simulator's expected failure about an input that is missing for 31 ms on slow disks passed, which we took for a gain. It was a new deal: of eight seeds, seven have under 6 ms, and that test's has one input that misses a frame. 
## A frame that was missed at each handoff

A trace of that input showed its body being handed off. An owner pulled the inputs of the next tick's members and of its rim. But its pass starts from the tick before, so it showed the body that was going once more, without its newest inputs.
The owner now pulls those too, and the expected failure is a test. A full house has 4,000 handoffs a second, so by arithmetic up to one input in 300 showed a frame late for this. The tables above were made before it was mended.

The longest that an input was missing, over eight seeds, fell from 31 ms to 2.3. The new deal failed another test, of when the median tick's last pass begins. It counted a lot as late that was empty and rested for a moment,
which with twelve players in eight lots was so in nearly half the ticks. Such a lot is now left out, and four seeds have 7.6 to 7.8 ms. While lots are being dealt out some passes still wait their full 30 ms, which we did not trace.

## From the announcement to the last gate

That is 6 to 20 ms in the fleet's runs. The model has 20 on noisy hosts, 9 on those of `h1`, and 2 with ten gates that lose at most 8%. Each gate already takes the first of three directors' words.
So it is the longest stall among 40 tunnels and 40 backends, and only a partner that sends the tick sooner can shorten it.

## What is left

- **A slow gate is most of the tail.** An input passes six of its threads. The quickest of two could win only if its players copied each input to their partner, and that answered.
- **The mark is two of six hops.** To save it beside the entry, keepers would have to hold the entry itself, or a power cut would stop a sound group.
- **Lanes could step a seal while its mark is saved,** and directors wait for that. By arithmetic it takes 4 to 6 ms off finality. A lane that had stepped a seal which was then lost would have to be undone, with all that read its halos.
