# A gate for each machine

## The problem

A gate was one thread, and asked sim nodes for the cells of the venue in which its players stood. That was cheap only because our bots chose their gate by
place, which no real client can. Once they [chose at random](baseline.md#the-second-baseline), every gate wanted every cell: 2.4 GB a second between machines
at a full house, and a third of a gate's time.

## Every gate takes the whole crowd

| Option | For | Against |
|---|---|---|
| Districts: players change gate as they walk | A gate needs few bodies | Up to 2,600 moves a second in a rush (modelled), and a partner must be in the same district |
| Whole records to every gate | Nothing to build | 38 MB a second for each gate |
| **Differences from the last scene, compressed, encoded once** | 2.6 MB a second for each gate in `fan_out`'s crowd. Any gate serves anyone | Each gate decodes and indexes 80,000 bodies a tick |

A scene names its base by checksum, not by tick or sender. So no restart or handoff can make a gate apply it to the wrong one.

## A backend, and a frontend for each core

The backend holds the one copy of the crowd and the one stream to each shard. Frontends share the port by `SO_REUSEPORT`, with a filter that steers by
QUIC's connection id, so that a phone which changes address stays with its thread.

Threads are not free. `peak.toml` with 56 gates of 714 players, one run each on one set of machines (24c6337):

| Frontends in a gate | Cores of all gates |
|---|---|
| 4 | 50.4 |
| 2 | 46.4 |
| 1 | 43.1 |
| 2, with 40 gates | 41.5; void, as the bots on the same machines fell behind |

The backend took 0.22 of a core in each, however few its players. So a gate is cheapest when it is large, and should have a thread for about 800 players.
Our rig cannot show a large one at full house, since a gate's bots take as much of its machine as it does.

## What we tried, to pay for it

Four gates of 1,000 players at 30 inputs a second, on machines of 4 cores, one run each. These builds lacked link-time optimisation, and the same run differed by 3%.

| | Gates' cores | Packets a player-second | Acknowledgement p99, ms | |
|---|---|---|---|---|
| Each thread looks every 2 ms | 3.82, 3.79 | 92 | 42 | |
| All look together, six times in a tick | 3.72 | 90 | 43 | Kept. It also took a seventh off the shard, which gets fewer batches |
| And answers wait up to 41 ms for a frame | 3.71 | 87 | 49 | Too near the guard of 50. They wait 37 |
| And mimalloc | 3.63 | 85 | 50 | Within the noise, and not kept |

We had expected waking to be the cost, since a waking finds the caches cold. It is packets: about 9 µs each, half of it in the kernel and a third in QUIC,
and a player needs some 90 a second at the peak. Nothing that keeps an unpatched QUIC library moves that much. [The figures against the baseline](a-full-house-with-partners.md) are a miss.

## What went wrong

- **The first full house collapsed.** The backend could not decode and index in time, so it heard of ticks late, so partners stepped in and clients changed gate.
  That build had no inlining across code units, and `array::map` in the innermost loop made it several times slower. Changes are now added to a record's two words
  where they lie, and the backend runs at a higher priority than the frontends. A slow backend still holds up announcements, as it decodes on the thread that hears them.
- **We measured a small crowd first, and believed it.** With 4,000 bodies the backend took a tenth of a core, and nothing showed that most of its cost grows with the crowd.
