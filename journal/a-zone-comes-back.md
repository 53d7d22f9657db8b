# A zone comes back

**The problem.** At a full house on 65 machines, cutting off a zone for 12 s made no tick late. Its return made 37 late, by up to 996 ms ([report](../benchmarks/runs/shared-machines/f3-zone-0b2181b5.json)).
Ticks were sealed in time, and sound lanes stood still for so long that the director replaced them. `zone-loss.toml`, with 3,000 players and six gates, had never shown it.

**A wrong guess.** Traffic between machines had doubled, so we looked for 12 GB of catching up. That was the rig: bots stay on their machine when their gate is cut off, and their frames then cross the network.

**The cause.** The parts' own counts showed 100,000 requests for scenes, against 6,000 without the fault. A gate mends final ticks for 64 ticks back. Each of twelve gates asked for all 64 at once, of all three nodes of each lot,
and asked again after 30, 60 and 120 ms. A node encodes a scene on the thread that steps its final lane, and kept only the last one. So each had at least 768 scenes of 2,850 bodies to encode before its next tick.
One gate that has stalled does the same on a smaller scale, to all three lanes together.

| Option | Scenes that a node encodes | Old scenes that a gate asks for in one tick | |
|---|---|---|---|
| As it was | 768, and as many for each repeat | 2,184 | |
| The node keeps what it has encoded for four seconds | 64 | 2,184 | Taken |
| The gate asks for old ticks in turn, each of one node | 768 at the owner, over 0.8 s | At most 42 | Taken |
| The node answers only when idle | 64 | 2,184 | Not built: the bytes would still fill its link |
| Mend nothing | 144 | 0 | Not built: players may ask for those ticks |

These are counts, not timings. The pace goes by bodies, so that a gate of 3,000 players still mends two seconds in 70 ms.
We first asked the last understudy first, to spare the owner. But that is the node most likely to be new, and to lack the tick.

**On real machines,** with both changes and on another set, the worst tick took 440 ms, not 996, and no overload was declared ([report](../benchmarks/runs/shared-machines/h4-zone-fe03f491.json)). We did not time each change by itself there.
That run still had 56 late ticks, while the zone was away: each group then needs both of its remaining replicas, and one of their machines lost a third of its time.
