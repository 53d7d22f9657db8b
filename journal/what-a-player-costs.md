# What a player costs

## The problem

With partners the server takes about 1.4 times the cores of [the baseline](baseline.md#the-second-baseline), and we wanted 1 / 1.3. It passed 495 MB/s between machines, and we wanted 350.

**Neither aim is met.** This page says where the cost is, and what we tried.

## It is packets

A frontend's profile is flat: a third is the kernel, nearly half is QUIC, and choosing and packing frames is under a fifth. Its cost follows the count of packets, at about 10 µs each. We counted those
at a gate, for 2,000 players with a connection each:

| Packets for each player and second | 10 inputs a second | 30 |
|---|---|---|
| Frames | 30 | 30 |
| Bare QUIC acknowledgements of them | 26 | 19 |
| Inputs | 10 | 30 |
| Answers that no frame could take | 3 | 8 |
| To and from the partner: copies, pings, acknowledgements | 9 | 11 |

The baseline has all but the last row, so that is a ninth more before anything else. The guards fix the first, third and fourth rows, and browsers fix the second.

## What we tried

10,000 players at 10 inputs a second on a quiet computer of 32 cores, three runs each, by `tools/trial.py` of a3f1098. The machine's speed drifted by 5%, so each figure is also divided by the cores of the bots, which did not change.

| | Gates' cores | For each core of bots | |
|---|---|---|---|
| As it was: 20 threads in 5 gates | 10.50 *v*, 10.27 *v*, 10.13 | 0.95, 0.92, 0.96 | |
| Drop all but one bare acknowledgement in 110 ms, before QUIC sees them | 9.96, 9.48, 9.40 | 0.92, 0.92, 0.92 | Not kept |
| 12 threads in 6 gates | 10.27 *v*, 9.47, 9.73 | 0.92, 0.89, 0.90 | |
| 10 threads in 5 gates | 9.55, 9.36, 9.28 | 0.86, 0.86, 0.86 | |
| 12 threads in 3 gates | 9.40, 8.90, 9.01 | 0.86, 0.85, 0.85 | |

A *v* marks a void run, in which the bots fell behind.

- **Dropping acknowledgements** is what cable modems do, and a bare one is known by its size. It took a quarter of the packets away from QUIC and saved 4%: the kernel has done its half by then. Each one dropped leaves a gap,
  which costs two bytes in our own acknowledgements, and blurs the delay by which we tell that a path stood still. That was not worth 4%.
- **Fewer, fuller threads** save a tenth. The default stays, because a thread of 1,000 players has no room for the peak of 30 inputs a second. An operator who knows their show can set `threads`.
- **mimalloc in every part**, and **a backend that naps for 1 ms** so as to wake less, were tried on four machines of 8 cores, once each. For each core of bots, gates took 0.81 to 0.90 without either,
  0.80 to 0.90 with mimalloc, and 0.82 to 0.89 with both. Nothing showed.
- **Building for AVX2 in one code unit** had one valid run, and nothing showed there either.
- **Two frames in one burst, every second tick,** would halve the acknowledgements and the system calls. We did not build it: a player would see the crowd move at 15 Hz.

What is left is what [was left before](the-cost-of-a-gate.md#not-built): a data path of our own in place of QUIC's, which we have chosen not to have.

## Tricks that had to pay again

The same runs, each with one trick switched off:

| Not asked of memory ahead | Gates' cores | For each core of bots | |
|---|---|---|---|
| Nothing off | 10.50 *v*, 10.27 *v*, 10.13 | 0.95, 0.92, 0.96 | |
| QUIC's keys | 10.82, 10.31 *v*, 10.00 | 0.97, 0.95, 0.97 | Within the noise, and 150 lines of hooks. Removed |
| QUIC's keys and connections | 11.12, 10.41, 10.50 | 1.02, 1.00, 1.00 | 5%. Connections stay |
| Players | 10.55, 9.97, 9.83 | 0.97, 0.98, 0.98 | About 3% for each core of bots, and 2% on shared connections: within the drift. Removed in 4747e49, whose cost we did not measure by itself |

To learn whether prefetching players pays where connections are shared, we also tried it in [the headliner](runs/rehearsals.md#the-headliner), on af8dd29 with 100 players to a connection. The two builds ran in turn with the same three seeds:

| | Gates' cores | For each core of bots |
|---|---|---|
| As it is | 9.06, 8.81, 9.12 | 1.08, 1.06, 1.08 |
| `Players::prefetch` and `Frontend::expect` do nothing | 9.48, 9.06, 9.00 | 1.10, 1.10, 1.09 |

The gates' cores have the same median. For each core of bots it saves 2%, which is less than the machine drifts: weak evidence of a small gain.

## Between machines

We had taken the traffic for scenes, as it grew with the gates. A count by kind of message showed that **halos** were the largest part with few gates, and about as large as scenes with 60: whole bodies of 48 bytes, 2.5 m deep along each cut.

6,000 players and 4 gates, one run each:

| MB/s | Before | After | How |
|---|---|---|---|
| Halos | 11.5 | 6.4 | Like bytes of all bodies side by side, then zstd |
| Scenes | 2.1 | 1.7 | A place is sent as its difference from where the last stride would have put it |

For scenes we compared codings on 590,000 recorded bodies, in bits for each:

| | Final | Provisional |
|---|---|---|
| Differences, as before | 8.4 | 9.1 |
| The same, each field compressed alone | 8.2 | 8.8 |
| Differences of differences | 6.7 | 7.6 |
| And both axes in one byte | 5.9 | 6.7 |

We kept the last, with a second byte for the rare large change. Sim nodes pay about 5% for the two.
