# A path that bunches

## The problem

On shared machines some players received 317 to 493 kbit in a second, against a budget of 300. No test of one or two gates could make them send that.

The bots count by the kernel's receive stamp, so it was not that they read late. The figures fit the probes between machines:

| Run | Longest stall of a probe, ms | 275 kbit/s for a second and that long | Fullest second |
|---|---|---|---|
| [Three replicas](../benchmarks/runs/shared-machines/k1-peak-2b8d8997.json) | 130 | 311 | 317 |
| [Five](../benchmarks/runs/shared-machines/k2-peak-2b8d8997.json) | 110 | 305 | 318 |
| A later one, on a bad set | 1,046 | 563 | 493 |

A path that stands still delivers what it held together with the next second's traffic. A player who is joining or has just moved is sent all that fits, and 60 ms of that passes the budget.
This is an inference for the fleet, whose records do not say who those players were. In the gate's rig a stall of 130 ms gave 319 kbit, and one of 200 gave 338.

Gates did look for hold-ups, in QUIC's acknowledgements. But our clients keep those for up to 200 ms, so the threshold was 25 ms and twice the usual wait: about 165 ms at ten inputs a second.
Of several in a row only the first counted. A WebSocket had none. And a bot that stood still looked just like a path that did, and was billed at the whole rate.

## Options

| | |
|---|---|
| A fixed margin | 165 ms takes a pace of 250 kbit/s, and so a quarter of what a newcomer has for keys. With 100,000 they would not have the crowd in 15 s. Not built |
| Count each packet from when it is acknowledged | The same margin for a client that acknowledges lazily, and it still takes a stalled reader for a stalled path. Not built |
| The client runs the bucket on what arrives | It would see both gates. But bots' sessions are given emptied packets, and so are other load makers'. Not built |
| **Each message says when it was sent, and the receipt says how much they have bunched** | Chosen. It costs a byte in each packet, or 0.24 kbit/s |

A second holds what was sent in a second, and in the time by which its first message was slower than its last. So the client keeps the longest way down of the last second, and tells the most by which a later message has beaten it.
The gate divides its pace by one and that share, for as long as it is told so, and takes what it has already sent beyond that pace out of the whole crowd. A player whose rate fits anyway loses nothing.
That matters, as a path that grows shorter bunches too, and in `peak.toml` two fifths of all paths do so at once. Billed at the whole rate, they would each have lost some frames of the next 200.

The estimator in the transport is gone.

## What it gains

The gate's rig, with 30,000 bodies and four newcomers from 5 to 300 ms away. The fullest second as it arrived, at any of them:

| The way down stands still for | First try | Kept |
|---|---|---|
| 70 ms | 300 | 293 |
| 130 ms | 319 | 296 |
| 130 ms, four times in 1.7 s | 316 | 295 |
| 200 ms | 338 | 298 |

**The first try did next to nothing,** for two reasons, which were mended together. It timed only messages that came in order, but a bunch that meets jitter comes in any order, and its slowest were never timed.
And it billed only the bytes that no receipt had told of, while a bunch draws several receipts as it grows. A message that is overtaken now counts, but for at most one tick, so that a stray is not taken for a stall.

## The limit

No sender can undo what it has sent. A gate hears of a bunch a round trip after it has come, and can then leave out about two thirds of its traffic for the rest of the second.
From 300 ms away that makes up for about 300 ms, by arithmetic, and from near for most of a second. A longer stall passes the budget at any useful rate.
Acknowledgements reached a gate sooner than this on our rig, whose far bots have their delay added above the socket. They would not on a real line.

Bunches on the path from a partner are not measured. It sends about 53 kbit/s.
