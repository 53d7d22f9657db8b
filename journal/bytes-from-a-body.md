# Bytes from a body

## The problem

A studio's trial sent a performer's poses as cues, the only way that there was. 32 of 300 arrived, 2 to 7 s late: a cue is logged, is given for a later tick, and all performers share 8 in 4 s.
The aim was 128 bytes, 15 times a second, from each of four performers, at every player within 100 ms beyond both lines' delays. Gates are short of time and of packets,
so it had to cost nothing while nobody streams, and no packet for a player while they do.

## From one gate to all

These were reckoned, and only the last was built.

| Way | Packets a second with 40 gates | Wait | |
|---|---|---|---|
| As inputs, through the log and the sim nodes' scenes | None more | A commit and a provisional pass, and then the round | Every shard's log and every scene would carry bytes that are not state |
| In the directors' announcements | 180, to the directors | Up to a tick for the announcement, and up to another for the round | Over 100 ms on a busy gate. Poses would stop with finality, and lengthen the message that everything waits for |
| Along partners' heartbeats | None more | Up to a tick for each hop | Several hops |
| **Straight to every gate** | 60 into each gate, and 600 out of a performer's | One hop, and the round | Chosen |

A gate knew only its partners. The directors could have named all gates in each reply to a subscription, but that changes what is sent in every show. So only a gate that has a sample to send asks, twice a second.
A sample wakes no frontend: it waits in the mail until the thread's next turn, which comes before its next round.

## From a gate to its players

The floor is one wait for the next round, 0 to 33 ms, and the player's place in that round.

- **Only the newest sample of each body is kept.** A queue would show more of them after a stall, and make the one that matters later.
- **The room is what the whole crowd would have taken:** what would overflow the player's bucket before their next frame, and fits the frame's packet. So no new rule was needed to keep final ticks in time.
- **Four bytes for each player** say which streams they are owed, and which goes first. With no state, as for the board, whatever misses one packet is lost, though the next may be empty: four performers who all send in one tick
  and none in the next would lose half on a budget that fits their average. A single cursor into a queue starves the same performers every time.
- **One allowance for all streams,** a quarter of a full budget. Without it 16 performers at the limits could ask for 127 kB/s, and leave the whole crowd nothing.
- **There is no limit of rate besides the tick.** Stamps must rise and be within a second of the present, which bounds a sender to 30 a second.
- **The streams are those of the performers whom everyone is shown.** Every gate has that list already, so all agree on which 16 they are, and a stolen gate cannot fill the table with other bodies.

## Measured

In virtual time, among 3,000 bodies (`tests::streams` in the gate):

| Streams | Budget | |
|---|---|---|
| 4, of 128 bytes at 15 Hz, all in the same tick | 300 and 200 kbit/s | All 240 samples come, each within two ticks of its tick's start beyond the line. No more packets than without |
| The same | 120 kbit/s | Not all come, and the four differ by at most two samples |
| 16, of 256 bytes at 30 Hz | 300, 200, 140 and 100 kbit/s | No second is over its budget, and the latest final tick is no later than without |

With `quayside rehearse`, four such performers with 5 ms of jitter, and a debug build on 12 cores of a computer that had far more work than cores. Both runs are void, as the bots fell behind:

| Fans | Load average, of 32 cores | Age, median and p99 | Shown | Age of provisional state, p99 |
|---|---|---|---|---|
| 100 | about 80 | 30 and 77 ms | 98.0% | 72 ms |
| 600 | about 200 | 46 and 203 ms | 75.4% | 170 ms |

So a pose is about as old as the frame that it rides with. In the second run a frontend lost over a third of its time. Each gap of over 66 ms between two rounds costs a sample, which is the price of keeping only the newest.

## The whole crowd had no room to give

The guess was that a full house leaves 65 kbit/s to spare, as players take about 200 of their 300. `cargo bench --bench whole_crowd poses` plays the peak with four streams, and showed otherwise:
the mean fits, but keys and what is sent again after a loss need the slack. Lines lose 2% in bursts. The guard is 99% shown.

| | Shown: 6 players at 300 kbit/s | Whole after | 6 at 265 to 280 | One at 200 | Samples a second, of 60, at 300 |
|---|---|---|---|---|---|
| No streams | 99.96% or more | 6 to 8.5 s | 99.96% or more | 75% | |
| Streams always go first | Two at 96% | 10.5 to 13 s, and two not in 15 | 78 to 98% | 24% | 57 or 58 |
| Half their allowance while the crowd is 6 ticks behind, or lacks slices | One at 98.8% | 8 to 11.5 s, and one not in 15 | Three at 96.6%, one at 99.45% | 48% | 52 to 57 |
| **The same, but a quarter while it lacks slices** | 99.96% or more | 7.5 to 12 s | Three at 96.6% | 61% | 52 to 57 |

The second row was measured before other changes to what gates send, which moved the first by under 4 points. The figure of 6 ticks was the only one tried.

`cargo bench --bench fan_out 1000`, built as the tests are, on a busy computer, three times in turn: frames took 424, 387 and 371 µs a player-second, and 476, 477 and 469 with four performers streaming. That includes showing their bodies.
A frame's packet grew from 794 bytes to 1,065.

## What is left

- A full house has not been run with streams on real machines. A gate that often stalls leaves its players about 270 kbit/s, and some of those then lack a thirtieth of the crowd.
- The broadcast is made from history, which has no samples. An archive would have to be sent them, and three archives would not hold the same ones.
- Fans' words could use the same message and the same relay. They need another choice of listeners than "everyone", a queue in place of the newest, and muting, blocking and a filter.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**How quick it is** ([the manual](../docs/streams.md))

A sample waits for one hop between gates, and for each player's next frame. With four performers at 128 bytes and 15 Hz among 100 fans, 98% came, after 30 ms at the median and 77 ms at p99 beyond both lines' delays.
That was one run of a debug build on a shared virtual machine that was short of cores.

Among 40,000 bodies in virtual time, a player on the full budget keeps the whole crowd and gets 52 to 57 of the 60 samples a second, on a line that loses 2% (`cargo bench --bench whole_crowd poses`).
A full house has not been run on real machines. To measure your own, give a scenario's performers this, and read `show` in the report:

    cues = [{ at_s = 2, do = "stream", hz = 15, bytes = 128 }]
