# Why a connection stood still

## The problem

In several full houses the bots' trunks held packets for up to 5 s, while probes between the same machines took 160 ms at most. [We made trunks redial](trunks-that-redial.md), without knowing the cause.
They then did so 55 and 82 times in two houses, hundreds of players lost their gate with no fault, and both runs were void. The cluster's own links are TCP too.

## Wrong guesses

We joined two network namespaces by a tunnel in user space with an MTU of 60,000, as the borrowed machines have, on the same kernel. A small program wrote to each connection about every 10 ms, and timed each message.

| Guess | Tried | Longest wait beyond the stall |
|---|---|---|
| With segments of 60 KB the window falls under one segment, or pruning drops one, and a timer backs off | The reader, the tunnel or both stop for up to 100 to 600 ms. 18 mixes of sizes and rates, 3.3 million messages | 54 ms |
| Delayed acknowledgements meet BBR's window of four packets | One-way traffic, with quick acknowledgements off as on the cluster's links | 13 ms |
| BBR paces too slowly | 2,000 connections of a full house were sampled, and none did. With Reno a relay was still 864 ms late | |

A stall does no lasting harm: when it ends, the round trip is 1 ms again and any window will do.

## The cause

The redials' log gave it away. Where a trunk was stuck both ways it had 0.5 to 1.5 MB waiting, and grew by 2.3 MB a second. One gate's partners were covering for it, and its tunnel was not stopped, but *slow*, for seconds.

Linux fits a connection's receive window to its rate times the round trip that it has seen. At 1 ms that leaves the first 110 KB or so, which is two segments here. When the round trip becomes 200 ms, two segments a trip are 0.5 MB a second.
The connection never stood still. It fell behind, with no timeout and no loss, which is why no counter showed it. A redial began again with 64 KB, and sent everything twice.

Here the tunnel holds each packet for 100 ms, for 3 s in every 7, and the rate then rises from 0.2 to 2.3 MB a second. The figures are the longest waits in ms, from one run of 33 s each. The limit is 100.

| | MTU 60,000 | MTU 1,500 |
|---|---|---|
| The machines' defaults, with BBR | 2,082 | 2,278 |
| Reno | 2,227 | 1,751 |
| A window of 4 MB | 334 | 2,068 |
| **Both** | **151** | **856** |
| Both, with a window of 1 MB | 167 | |
| The window, with CUBIC | 172 | |
| Reno, and `SO_RCVBUF` as far as an old default of `rmem_max` allows | 847 | |

BBR fits its own window to the shortest round trip of the last 10 s, so with ordinary packets it is the larger half. What is left there is slow start, for a rate that rose tenfold.

## What was built

- `host::tcp::make_room` widens the window, and replaces BBR by Reno, which every process may ask for. It leaves other algorithms alone.
  It sets the low-water mark and takes it back, for which Linux grows the buffer. `SO_RCVBUF` would need a setting on the machine, and without one is the last row.
- Trunks get 2 MiB. The cluster's links for small messages get 1 MiB, once the peer has proved who it is. A gate's inputs are 0.6 MB a second on one such link, so they met the same ceiling.
  Links for checkpoints are left as they were: a narrow window keeps them from filling a slow machine's queue.
- **The redial is gone,** with its receipts and numbered pieces. The kernel says how much has reached the other machine, which still paces the bots that move. A trunk that is 250 ms behind logs its TCP state.

**The price.** A part that was paused wakes to up to 1 MiB of stale messages on each link, where it had about 110 KB.

**Not shown.** The runs with 5 s left no logs, so that this was their cause too is inferred. A window does not help a tunnel that is full, or bots that do not run.
