# Packets by kind

## The problem

The aim is 1,600 players for a server core. A full house has 610 to 690, and gates are seven tenths of its cores. At 30 inputs a second a player sends 54 packets a second and gets 51, where 30 and 30 might seem enough.
We counted what the rest are, to remove whole kinds. **One kind went, which is under 1% of the packets. No change to a frontend's code gave a gain that could be measured. The aim is still missed.**

All local figures are of 2,000 players with the links of `peak.toml` and 30 inputs a second, on two gates. They ran on ten virtual cores of an AMD EPYC that had no counters, and two to five times as much work as cores.
Most of those rehearsals were void, as the bots fell behind. Counts of packets bear that better than times do.

## The count

A build that is not kept noted the messages in each QUIC packet at the gates. These are packets for a player and second, over 8 s of one run each.

| Up | Before | After | Can it ride? |
|---|---|---|---|
| Inputs and their repeats | 31.0 | 31.3 | Receipts, `Watch`, `Missed`, `Roles` and pings all ride with these. None has a packet of its own |
| Bare acknowledgements | 19.7 | 19.7 | Not in Chromium, whose packets the bots send. Native clients hold theirs already |
| Copies to the partner | 7.6 | 8.2 | They are the cover. More go when the computer stalls |
| Keep-alives to the partner | 0.62 | **0** | Removed |
| Pings to the partner, and acknowledgements of its pongs | 1.1 | 1.1 | They show that the partner lives |
| **All** | **60.0** | **60.0** | |

| Down | Before | After | Can it ride? |
|---|---|---|---|
| Frames, with answers and the whole crowd | 30.1 | 30.0 | |
| Answers alone | 12.3 | 12.2 | Only if answers or frames wait longer |
| Pongs | 1.1 | 1.1 | With a new field: see below |
| The partner's bare acknowledgements | 3.15 | 2.97 | [Not within QUIC's rules](the-cost-of-sockets.md#fewer-packets) |
| The partner's pongs | 0.6 | 0.6 | |
| **All** | **47.2** | **46.9** | |

So what could go with nobody waiting longer is about 4 packets of 107, and the two large kinds are the price of the guard on answers and of browsers.

## Kept: no keep-alives while inputs are accepted

The keep-alive lets a partner hold a player's intent when their own gate is cut off from the log. An accepted input shows that a gate is not. So it is now due 300 ms after the latest accepted input was made, or 500 ms after the last packet to the partner if that is later.

It is 300 and not 500 because a shard knows of a player only by gates' reports, which are 200 ms apart. If a gate dies between an answer and its report, the shard may have heard nothing for 800 ms when the keep-alive leaves, where it was 500.
An intent lapses at 1,900, so two keep-alives in a row may be lost, as before.

It saves 0.6 packets up and about 0.2 down, which is 0.5% of a gate by arithmetic. That was not timed.

## Not kept

### Answers that wait longer for a frame

| An answer waits until, ms | Answers alone | Bare acknowledgements up | Gates' cores | Answers: p50, p99 |
|---|---|---|---|---|
| **32** | 12.2 | 19.7 | 1.25, 1.27, 1.31 | 20 to 23, 36 to 40 in the calm runs |
| 37 | 9.4 | 18.7 | | |
| 42 | 5.7 | 18.2 | 1.12, in the one sound run | 27, 47 |

It is the only large gain, about a tenth of a gate. But the guard is 50 ms, and a full house on shared machines misses it already.

### A frame that goes ahead for an overdue answer

While a round is under way, a player whose answers can wait no longer was given their frame first. So no answer is later, and that frame is sooner. The commit "Let a frame go ahead in its round when its player's answers are overdue" has the code.

To have a fleet's long rounds and slow answers, a thread had 1,000 players and answers waited only until 20 ms. It sent **3.2 ± 1.0% fewer packets, and took 0.4 ± 0.8% more time.**
A frame that is out of order probably loses to memory what its packet saves. Among 40,000 it would also miss the sweep of the indexes.

### Batches and prefetching

Each frontend drew every switch at random in each tick, and noted its processor time. That gave 8,366 ticks in one run. Each was taken per packet, and against the median of the 16 around it.
Unlike runs in turn, this sees half a percent on a busy computer.

| Switch | A frontend's time, %, ± 0.3 |
|---|---|
| 128 packets for a `sendmmsg`, not 32 | +0.1 |
| Four `recvmmsg` before any packet is opened | +0.1 |
| Slices of 512 frames, not 128 | -0.2 |
| Inputs handled 128 at a time, not 48 | -0.6 |
| Unanswered inputs looked up in a pass of their own | +0.5 |
| Connections fetched four ahead, not two | +0.1 |
| Connections fetched into the second cache | +0.2 |
| Players' rows and lists fetched twice as far ahead | +0.1 |
| The next packet's buffer not fetched | -0.1 |
| **A switch that did nothing** | **-0.7** |

None did better than the one that did nothing.

### Not built

| | By arithmetic |
|---|---|
| A pong rides with the next frame | 1.1 packets down and 0.6 up, or 1.2% of a gate. A client reads a pong's wait as a sign of a busy gate, and stamps further ahead for it. So it needs a field for the time that it was held |
| A partner holds its acknowledgement while copies keep coming | 1.2 packets down. A far player's copies could then fill a browser's least congestion window, and would wait |
| Fewer wakes | A frontend has nine in a tick: six looks, two views, and an answer's deadline. Sleeping is under 4% of a gate, and each of them is on the way of an input, an answer or a frame |

## Where a gate's time goes

`perf`'s samples of both gates, each with three threads, built without link-time optimisation.

| Kernel | % | Our own | % |
|---|---|---|---|
| Sending: the buffer 3.5, the route 2.9, the message's header 2.7, and the layers | 22 | Choosing, packing and rounds | 17 |
| Delivery to the bots, which loopback charges to the sender | 12 | Transport | 7 |
| Reading | 9 | Inputs, answers and players' tables | 9 |
| Sleeping and interrupts | 4 | Cipher | 3 |
| | | The C library, clocks and the rest | 5 |
| **Frontends** | **47** | | **41** |

The backend is 9%, and the indexer and coder 3 in so small a crowd.

## The layout

| Threads for a gate's 1,000 players | Both gates' cores | An input shows, p99, in the calm runs |
|---|---|---|
| 3 | 1.25, 1.27, 1.31, 1.36 | 49, 62 |
| 2 | 1.21, 1.27 | No run was calm |
| 1 | 1.12, 1.12, 1.15 | 72, 74, 84 |

Runs in which many players were turned away or most ticks were late are left out. One thread saves an eighth, and its round is three times as long.

On shared machines, one run each of `peak.toml` with three threads a gate:

| Gates | Their cores | All servers' | A round, ms | An input shows, p99 | To the last player, p99 |
|---|---|---|---|---|---|
| 40 | 47.1 | 65.2 | 6 | 108 | 427 |
| 24 | 42.2 | 60.4 | 11 | 110 | 474 |

So a gate costs 0.3 of a core, and a player 870 µs a second. A thread's players set the length of its round, and so fewer gates should have more threads each.

## The roofline

The other parts take 18 cores of the 25 that the aim allows, which leaves gates 175 µs for a player and second. Here the kernel alone takes about 300, and would take 185 with only 30 packets each way.
**On sockets the aim is out of reach.** It needs [XDP](xdp.md), and cheaper sim nodes too.
