# What a sim node costs

## The problem

With 10,000 players on 16 nodes, the solver was a third of what sim nodes did. Parts sent each other 35 MB a second, and at a full house on shared machines
438 MB in 267,000 messages, where each hop took up to 10 ms. Halos, inputs, scenes and pulls were three quarters of the bytes.

A profile showed that the rest was mostly work done twice, or done for each lot and each wake:

| Share of sim nodes' time | |
|---|---|
| 20% | The kernel: wakes, and writes of small messages |
| 10% | zstd for halos, and turning their bytes into planes |
| 7% | `malloc` and `free` |
| 5% | The sum of a lot's bodies, made again for each halo and each scene |
| 3% | Hash sets of the squares near a lot |

**The roofline** is the solver alone: three final steps and nine provisional ones for each body's tick, with halos and rims. That is 0.68 cores for this crowd,
or 2.3 µs for a body's tick.

## Each change by itself

`ten-thousand.toml` cut to 23 s, `--nodes 16 --players-per-connection 200`, without link-time optimisation, on 12 cores of a busy computer. One run each, and each row adds
to the one before. How busy the computer was shows in the gates' cores, which none of this changes, so the ratio is the figure to trust.

| | Sim cores | Over the gates' | Directors | MB/s | Age of frames: median, p99, ms |
|---|---|---|---|---|---|
| Before | 1.93 | 0.69 | 0.18 | 35.5 | 31, 49 |
| A lot is summed once, and its rim is found on a bitmap | 1.60 | 0.60 | 0.16 | 34.8 | 27, 46 |
| Planes in place of zstd, and halos as differences | 1.75 | 0.58 | 0.21 | 22.6 | A void run |
| Fewer wakes, and a pass that begins with the report | 1.41 | 0.54 | 0.10 | 22.8 | 27, 41 |
| Four lots, not eight | 1.17 | 0.42 | 0.11 | 18.1 | 29, 46 |

| MB/s | Before | Planes | And four lots |
|---|---|---|---|
| `Halo` | 12.3 | 5.4 | 2.1 |
| `Inputs` | 5.0 | 2.6 | 2.4 |
| `PullInputs` | 3.8 | 1.0 | 0.9 |
| `Scene` | 3.4 | 3.4 | 3.2 |
| `CheckpointPart`, `Survey` | 2.5 | 1.4 | 1.4 |

The solver is now 58% of a sim node's time, so sim nodes are 1.7 times their roofline. They were 2.8 times.

### On a quiet computer, and at a full house

The whole of `ten-thousand.toml --nodes 16`, with a connection each, on 32 cores: 0fe143aa and 4ce95c17 in turn, three runs each. All passed.
The later build also has fewer shards and the gates' changes, so this is not this page's gain alone.

| | Before | After |
|---|---|---|
| Sim cores | 2.25, 2.30, 2.28 | 1.41, 1.42, 1.42 |
| Directors' cores | 0.20 | 0.12 |
| Between parts, MB/s | 35.7, 36.1, 35.9 | 17.5, 17.4, 18.0 |
| Messages a second | 30,600 | 15,700 |
| Age of frames: median, p99, ms | 29, 39 | 29, 39 |

**The aim was 1.3 cores, and is missed by 9%.** A body's tick takes 4.7 µs, where it took 7.6.

`peak.toml` ran once before and once after, on two different sets of shared machines. Both runs were void, and were overloaded in part. Sim nodes took 14.2 cores and then 8.9, against a goal of 6.
Messages came to 438 MB a second and then 238, of which scenes are a third. All packets between machines came to 677 MB and then 447. From seal to announcement took 25 ms at the median and then 17, against an aim of 10.

### Planes

One code serves halos, pulls, inputs, surveys and checkpoints' parts (`protocol::planes`). A value is sent as its difference from a guess, and zero bytes cost a bit or nothing.
For a halo the guess is the same body in the last tick's halo, coasting. For the rest it is the value before. A pull's ids take a byte each, not four.

A difference needs a base, and a halo's can come from any of three lanes. But a halo is a pure function of final state, so all three have the same base, and it is named by the holder's sum.
A lane that has just started asks for its halos, and those answers stand alone. No step's bits depend on the guess.

### Wakes

- **An alarm that was no longer needed was left to ring,** to save setting it. A lane sets three in a tick, and a wake with cold caches costs far more than the call.
- **Three directors each woke every node in every tick,** with a footprint map that it needs three ticks later. Now they take turns, and each sends the last three in one write. So one director of three is still enough.
- **A heartbeat leaves in the same write as a report.** There are more of them, and they wake nobody.

These were measured together.

### Lots of 3,000

Halos, pulls, reports, scenes and wakes all go by the number of lots, and halos by nearly its square. A full house has 14 lots, not 27.
The cost is a longer pass: frames are 2 ms older at the median, and 5 at p99, which takes back what the earlier rows gained there.

4,000 was not taken. By arithmetic a pit's pass would take 16 ms on rented machines, and 23 on one that loses a third of its time, where 24 is strain and closes the doors.

Islands stay whole in all of `placement`'s shows. Handoffs swing both ways where a crowd is on the edge of being one island: `standing` went from 5,610 a second to 51 on one seed, but had 3,010 on another as it packed,
where lots of 1,500 have under 2,500. `gig` went from 1,859 to about 6,000.

Catching up is no slower. With all 16 nodes stopped for 180 ms, three times, finality was back in 129, 245 and 275 ms with eight lots, and in 33, 73 and 29 with four.
That is one run each, and the second also had the patiences below.

## Asking twice

A lane asked a second follower 28 ms after the window. At a full house the median seal came later than that, so 21,000 pulls were sent a second where 12,000 would do. On a quiet cluster the same 28 ms was far too long.
Now each lane follows the median of its own seals, and asks again when one is half as late again, and 4 ms more. Directors likewise ask for reports only once announcements have stopped for two ticks.

| In the simulator, a follower stops for 60 ms | From seal to announcement, at worst |
|---|---|
| 28 ms | 20 ms |
| **Learned** | 10 ms |

A stalled lane or director costs nothing: 4 ms, as in a calm. The first test of this passed with either patience. Its follower stalled so often that lanes never came back to it.

In the weather of `noisy-neighbours.toml` none of these moved the 99th percentile of announcements from 346 ms, as stalls of leaders set that: the learned patience, asking both followers always (7% more messages),
and asking for halos after 4 ms (2% more).

## What did not pay

| Tried | Result |
|---|---|
| mimalloc, preloaded | The allocator's share of sim nodes, directors and the log went from 6.1% to 5.5%, and their cores did not fall. No one caller has a tenth of it. We take it for cold caches |
| A larger thread cache in glibc | 6.3% |
| A longer least match for scenes in zstd | Under 2% smaller. A block for each plane gains 4 to 7%, and is kept. A riot then takes 1.04 bytes a body, against an entropy of 0.92 |
| A pass that waits 20 ms for its seal, not 30 | Behind a stalled leader frames are 9 ms sooner. But where seals are usually that late, every frame would lack its newest inputs |

Not built:

- **Thinner halos.** A step reads about 1 m beyond its lot, and is sent 3.1. But the sender cannot know how far the needer's bodies reach, and a proof that keeps that bound saves only a quarter.
- **Pulls without their lists.** They are 4 MB a second at a full house, by arithmetic, and any follower could no longer answer any pull.
- **An understudy that predicts for a stalled owner.** Frames of that lot still stop for as long as its owner does. Gates hear only the owner (P6), so that needs a rule of its own.
- **Idle nodes** still cost about a thousandth of a core each, for the clock, a heartbeat and the cluster state.
