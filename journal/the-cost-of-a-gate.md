# The cost of a gate

## The problem

Gates were 70% of the server's cores. At the peak, with 30 inputs a second from everyone, a player cost 9 µs in each tick on a shared
connection, where the benchmark of the logic said 2.6, and about 30 µs with a WebTransport connection of their own. We wanted half
of the first, and 2,000 players for a core (16.7 µs) of the second.

**The first aim is met. The second is met at ten inputs a second, in two runs of three, and missed at the peak.**

## The result

`tools/gate_cost.py` rehearses peak.toml's crowd at a smaller size. These runs are on a quiet 32-core machine (virtual, AMD EPYC) that
also carries the cluster and the bots, alternately with the baseline, in the order in which they ran. An *o* marks a run in which a gate was overloaded. Its
figure is too good, as such a gate sends half of its frames.

| µs a player-tick | Baseline (d88012f) | Now (509867d) | Players for a gate core, medians |
|---|---|---|---|
| 16,000 players, 200 to a WebSocket, 5 gates | 9.69, 9.28, 9.33 *o* | 4.51, 4.67, 4.52 | 3,571 to 7,378 |
| 8,000 players, a connection each, 8 gates | 30.7 *o*, 31.6 *o*, 29.5 *o* | 21.9, 22.7, 21.9 | 1,086 to 1,522 |
| The same at 10 inputs a second, a show's mean | 23.3, 24.2, 22.8 | 16.5, 17.5, 16.4 | 1,430 to 2,025 |

An earlier series, before packets were sent in runs, on a host that kept the machine waiting more:

| | Baseline | 3a228b6 |
|---|---|---|
| Shared | 9.39, 9.52 *o*, 9.15 *o* | 4.09, 4.83, 4.30 |
| A connection each | 29.3 *o*, 31.8 *o*, 31.1 *o* | 24.0, 22.9, 27.7 *o* |

The newer commits hold others' changes too, to the bots above all. Not every run passed. In the first table two of the baseline's nine failed, and one of ours: on shared
connections one player got 300.7 kbit in a second. In the second, three of the baseline's six failed, and four of ours. Three of those were on shared connections and missed one guard each. We did not keep
which, and take it for the same. A gate now keeps more room under the ceiling on a stream (96a8f39).

A gate's whole memory, divided by its 1,000 connections, is 54 KB. It was 39, without huge pages.

## What the profile said

The benchmark has warm caches and ten inputs a second. A real gate has neither. Its profile was flat, with no function over 8%, but
the functions near the top were ones that do nothing. With a connection each, 2.7% was in our congestion window, which is a multiplication, and 1.7% in
asking a key for the size of its sample. They were just the first to read something. The machine has no counters for cache misses, so
that was all the evidence we had, and it held.

On shared connections a fifth was taking inputs and answering them, a quarter choosing and packing frames, and a fifth the kernel.

## Work that is no longer done

- **Repeats.** A player repeats every unanswered input in each packet, so most inputs that reach a gate are ones it has answered. Each was looked up in a
  boxed table, checked against a list and put on a queue of deadlines, after three hash tables had found its player. Now one table finds the player, and a repeat sets
  a bit in the player's first cache line. Deadlines are one array, and finding the few that are due reads no player.
- **A write to every connection in every slice.** Players were served from south to north. Now those who share a connection follow each other, and answers that no frame will take go together
  every 8 ms. Two of the four system calls for each record that is read are gone too, and two copies of each frame.
- **Spreading a round over 22 ms,** and waking for every message from the cluster. Both were meant kindly, and each waking found the cache cold.
- **Searching one body at a time.** A search now tests a vector of bodies at once, and finds the 30th by counting, not by sorting. It is as exact as before.

These went in together, so only the third has numbers of its own. Four one-gate rehearsals ran side by side, once, on a machine with a load of 40:

| µs a player-tick | 2,500 shared | Provisional age, p50 | 700 with a connection each |
|---|---|---|---|
| 22 slices, looks every 1 ms | 5.73 | 29 ms | 24.6 *o* |
| 22 slices, 2 ms | 5.40 | 29 | 20.5 |
| 4 slices, 2 ms | 5.01 | 21 | 20.3 |
| all at once, 1 ms | 4.71 | 21 | 21.3 *o* |

We took all at once, and 2 ms. Frames are fresher for it. The price is that a gate's traffic comes in bursts, as fast as its core can write them, which we have seen only on
loopback, and that an announcement, or an input at the edge of its window, may wait 2 ms.

## Asking memory ahead

quinn keeps 6.5 KB for a connection, and its keys behind two boxes each. Now the connection after next is asked of memory while this one is served, and so are the
next one's keys, whose places we learn by looking on as they are made ([since removed](what-a-player-costs.md#tricks-that-had-to-pay-again)).

Whole rehearsals could not tell the variants apart: side by side, with nothing, the connection and the keys asked for, they gave 41, 39 and 40 µs. So one gate
of 1,000 players drew a variant at random for each batch of packets, and timed it. These are medians of over 500 batches each:

| µs a packet | Out, with the kernel | In, without it |
|---|---|---|
| Nothing asked ahead | 6.54 | 4.40 |
| Only the keys of that direction | 5.88 | 3.60 |
| Only the connection | 5.82 | 3.73 |
| Both, and the keys of both directions | 5.38 | 2.77 |
| Both | 5.22 | 2.70 |
| And in thirds, with work between them | 4.86 | 2.60 |
| Both, and 16 packets written before any is sent | 4.92 | |
| All of it | 4.65 | 2.60 |

We kept all of it, but in halves on the way out and whole on the way in, which is simpler and was not timed apart.

**Huge pages** had [saved nothing before](a-full-house-on-one-computer.md), but that was on shared connections. With a connection each, side by side on a
very busy machine, they took 36.6 µs to 31.1, and about 40 to 29.6. A gate now starts itself again with the C library's setting for them. mimalloc with huge pages gave
29.2 beside that 31.1. We left it, as it would be every part's allocator and we had measured only gates.

## Not built

- **Sharing a list of neighbours,** among players or between ticks or lanes. All searches together are now about an eighth of a gate on shared connections, and a twentieth otherwise.
  A shared list is longer than 30, or wrong.
- **Sending a peer's packets as one (GSO).** Bots share a socket, so it would have flattered us. Real players get one packet each.
- **Letting answers wait longer for a frame.** By arithmetic a quarter of them go alone, and 5 ms more would save most of those packets. But the answer's p99 is 40 ms of the 50 allowed.
- **Our own QUIC for open connections.** It is the one large thing left. A third of a gate is now the kernel, and over a third is quinn and waiting for its state, of which a
  datagram needs very little. But it means writing packet numbers, key updates and migration by hand, on a port that faces the public.

## The longest turn

A tick is final only when the last gate has heard of it, and one gate once took 82 ms to. A turn could hold 10 ms of reading and 5 of handshakes for each transport, and then a slice
of frames, however slow the machine. Now each of those four gets 4 ms, the gate listens to the cluster again before it writes frames, and slices are halved while a turn takes over 8 ms (since changed to the slice's own time: see [changing-gate.md](changing-gate.md)). A test holds that
in simulated time. It was another test that asked for it: with slices of a fixed 128, a very slow gate's final state fell further behind than it may.

One gate with 600 players, at which 4,000 more dial within half a second, both versions side by side on a machine with a load of up to 60, twice:

| From announced to heard, in the eight worst ticks | Median, ms | Worst |
|---|---|---|
| Before | 22, 35 | 28, 38 |
| After | 10, 10 | 19, 35 |

We take the 35 for the gate not being run, but did not show it. Nothing bounds that, or a message to every player at once, as when draining.

## A path that is really bad

Ten players in the pit of a running venue of 2,000, each behind a UDP relay with a round trip of 300 ms and 2% loss each way, at 30 inputs a second for 25 s:

    cargo run --release --example bad_path -- --config show/cluster.toml --round-trip-ms 300 --loss 0.02

| Beyond the path's delay, ms | p50 | p99 | Worst | |
|---|---|---|---|---|
| Provisional state | 17 | 25 | 37 | 97.9% of ticks |
| Final state | 317 | 325 | 337 | 97.9% of ticks |
| Answers, with the repeats of those that were lost | 21 | 63 | 134 | all accepted |

Only what the path lost was missing, and nobody reconnected.
