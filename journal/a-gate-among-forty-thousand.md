# A gate among forty thousand

## The problem

At a full house on shared machines, 40 gates with 1,000 players each took 53 cores. The aim is 1,600 players for a server core, and we had about 550. **This page gains about a tenth of a gate, by arithmetic. The aim is still missed.**

## Where a gate's time went

On one of those machines (AMD EPYC), before these changes:

| | Cores | Of that in the kernel | Times that it was run, a second |
|---|---|---|---|
| Three frontends | 0.87 | 0.38 | 1,300 |
| Indexer | 0.20 | 0.02 | 590 |
| Backend | 0.15 | 0.07 | 1,100 |
| Coder | 0.04 | 0 | 50 |

One computer has the same 1,000 µs for a player and second, if a thread has as few players. These are `perf`'s samples of a frontend with 350, among 10,000 who send 30 inputs a second, on a virtual Xeon.
A player was sent 52 packets a second, and sent 64.

| By the packet | % | By the frame or the input | % |
|---|---|---|---|
| Kernel: sending | 17 | Packing | 12 |
| Kernel: delivery to the bot | 6 | Inputs and answers | 8 |
| Kernel: reading | 11 | Searching | 6 |
| Transport | 14 | Rounds and budgets | 5 |
| Cipher | 4 | The whole crowd | 3 |
| | | Waking, copying, `malloc` and the rest | 14 |
| **All** | **52** | | **48** |

On that computer a read that missed the cache took 220 ns, or 430 without huge pages, and a sleep cost 38 µs. No line of ours had over 1.5% of the samples, and the hottest all waited for memory.

## What was changed

All was timed on that Xeon with two to four times as much work as cores, as processor time, with old and new side by side. **No full house and no real gate was timed with and without a change:** every rehearsal there was void after the first.

| `cargo bench --bench indexing 40000`, ms a tick, three runs | Before | After |
|---|---|---|
| Decoding | 1.66, 1.72, 1.87 | 1.44, 1.46, 1.78 |
| The final index | 1.03, 1.14, 1.13 | 0.76, 0.74, 0.77 |
| The provisional one | 1.67, 1.82, 1.85 | 1.07, 1.05, 1.06 |
| **The indexer** | **4.4, 4.7, 4.9** | **3.3, 3.3, 3.6** |
| Memory, MB | 595 | 480 |

- **Rows are laid out from a sample** of 4,000, and whoever stands beyond it is in the outermost bucket. That saves two passes of five. An index has no list of ids, and its records are wiped in one sweep before they are scattered.
- **Scenes are not copied to be sifted.** They are cut where a body has a newer copy. A provisional view is also ready 0.7 ms sooner for that.
- **A scene is decoded in one pass,** in vectors, with a checksum that is a sum. The bench has no handoffs. In a real venue they cost each scene two more passes and many moves, so its gain there should be larger.
- **Scenes wake the indexer only when enough have come** to finish a view, or eight. In a test of the first rule, with 12 lots, that is under a third of the wakes. A scene whose base is missing is noticed that much later, by a tick at most.

The steps within each row were not timed apart.

### The sweep fell behind

A round asks memory for each index from south to north, ahead of its searches, but asked for 96 bodies a player at most. A thread with 330 players among 40,000 needs 120. So on the real gates it fell 2,000 bodies behind,
and fetched only what the searches had passed. The benchmarks had mostly been read at 1,000 players and more.

These are `fan_out`'s frames, in µs for a player and second. One process changed its way every 100 ms, and each figure is the median of 30 such spells.

| Players on the thread | 150 | 330 | 600 | 1,000 |
|---|---|---|---|---|
| Nothing is asked for | 343 | 296 | 251 | 202 |
| The sweep, with 96 | 335 | 289 | 215 | 188 |
| **With 400** | **290** | **251** | **209** | **185** |
| The same, into the second cache | 297 | 251 | 225 | 186 |
| Each search's own runs | 284 | 254 | 229 | 197 |
| The same, into the second cache | 279 | 249 | 230 | 203 |
| The same, without the records | 302 | 271 | 246 | 207 |

We took the sweep itself for wrong on a sparse thread, and built the fifth row first. Separate runs, which differ by 6%, could not tell the rows apart. It was taken out again.

The table also shows what small threads cost: a frame is a third dearer with 330 players than with 1,000, before any wake is counted.

### Districts' keys

At 100,000, over a third of a frontend's own time went on keys, for those who join or change district. Each coded all of its members' deeds and moves again. The coder now does that once for a showing, and a key adds only each member's number and cell.
A key of 1,470 members took 210, 223 and 224 µs, and takes 75, 77 and 73. Keys and deltas have the bytes that they had. Deltas are no quicker.

### Not timed

Each was 1% of a frontend or less in a profile, which is under what we could measure.

- `sendmmsg` allocates nothing.
- A partner's pass reads no rows of the gate's own players.
- A player's spare deltas are not looked through in every frame.
- A batch of inputs asks for its memory ahead, and a shard's answers are settled together.

## Whole builds, in turn

`ten-thousand.toml` on an otherwise idle virtual machine of 32 cores, three pairs in turn. These compare whole builds, and so say nothing of any one change above.

| `--nodes 48`; all six passed | e473556d | a662728f |
|---|---|---|
| Players for a server core | 1,124, 1,092, 1,145 | 1,079, 1,093, 1,092 |
| Gates' cores | 6.08, 6.20, 5.96 | 5.99, 5.82, 5.89 |
| Sim nodes' cores | 1.61, 1.68, 1.59 | 1.96, 2.03, 1.95 |
| Bots' cores | 5.5 | 6.4 |
| Acknowledgement p99, ms | 41 | 36 |

**A core carried no more players than before.** Gates gained 3%, and sim nodes lost a fifth, which we did not trace. No extracts of these were kept.

| `--nodes 16`, seeds 9101 to 9103 ([extracts](../benchmarks/runs/in-turn-b087e92b.json)) | a662728f | b087e92b |
|---|---|---|
| Verdict | void, pass, pass | pass, pass, pass |
| Players for a server core | -, 1,121, 1,076 | 1,100, 1,112, 1,054 |
| Gates' cores | -, 5.83, 6.15 | 5.92, 5.86, 6.09 |
| Sim nodes' cores | -, 1.85, 1.83 | 1.90, 1.89, 2.08 |
| Bots' cores | -, 6.29, 6.70 | 6.08, 6.09, 6.27 |
| Acknowledgement p99, ms | 151, 36, 36 | 36, 36, 36 |

The host was busy in the first run, which let in only 3,814 and had 125 late ticks. In the other two pairs the later build, which [hedges](hedged-inputs.md), carried 1 and 2% fewer. Runs of one build differ by 5%.

[Three more pairs](../benchmarks/runs/in-turn-70326fe3.json) with `--nodes 16` set e473556d against 70326fe3: 1,198, 1,126 and 1,122 players a core, against 1,176, 1,183 and a void run on a busy host.
Gates took 5.76 to 6.12 cores against 5.5, and sim nodes 1.48 to 1.61 against 1.77. So what gates gained, sim nodes still mostly lose. In `rowdy-night.toml` neither difference shows.

## What was not kept, or not built

| | |
|---|---|
| Decoding in one scalar pass | No gain. In vectors it gained a tenth at first: the time is in writing to memory that is not in the cache, and `Vec::resize` did that 16 bytes at a time |
| Matches of at least 7 bytes for zstd, which is a fifth of the indexer | The same bytes. One run could not show a gain |
| The backend waits for one missing lot's link, and not for all | We reckoned with 2,800 wakes a second. Real machines have 1,100, as packets come in bursts |
| Connections with fewer cache lines | 5 of 30 could go, or 1% of a frontend |

## The roofline

The indexer reads and writes 6.5 MB a tick, which one core here does in about 1.3 ms. It is at 2.5 times that.

For 1,600 players a core, all servers may take 625 µs for a player and second. At a full house the log and the sim nodes took 550 in the last kept report, and a frontend's kernel alone 380. **So no change to a gate's logic can reach it.** What stands in the way, by arithmetic:

1. **Packets,** at about 6 µs down and 3 up. Of 52 down, 30 are frames. Most others are answers that cannot wait for one, and each draws a bare acknowledgement about every second time. They are about 15% of a frontend, and are what the guard on acknowledgements costs.
2. **Sockets.** [XDP](xdp.md) takes most of the kernel's part, but not over loopback, which is how a fleet's bots reach their gates.
3. **Forty small gates.** Each pays 0.3 of a core to follow the crowd, and has threads of 330 players. `init` would lay out 11, with threads of 600. Only the bots' need of half of each machine keeps that from being rehearsed.

No byte to a player was saved. By [the plan](the-far-crowd-with-room.md), frames, the whole crowd, answers and 50 packets' headers come to about 170 kbit/s, and the rest of a full house's 200 is cover, repairs and joins.
