# Confirmed frames

## The problem

At a full house a player was sent 265 to 277 of their 300 kbit/s, so any hiccup pushed part of the far crowd out of the picture. Near scenes took 92 to 102 of that, because every frame [stood alone](frames-that-stand-alone.md):
96 numbers and places, 30 times a second. A prototype wrote lists against ones that the player had confirmed. It took 44 to 51 kbit/s with the old packer, and 33 to 39 with Rice codes that were five to eight times as dear to pack.

**Scenes now take 36 to 37 kbit/s. Packing was to get cheaper too, and is about half as dear again.**

## What it gains by itself

`cargo bench -p quayside-wire --bench near_frames -- peak` steps 40,000 bodies with real physics and rollback. Its lines lose 2% each way, in bursts, and carry ten receipts a second. These are bytes a frame, with headings and the digest.

| | Own: pit; plaza | Final | Farther | kbit/s |
|---|---|---|---|---|
| No receipts | 160; 182 | 85; 91 | 136; 148 | 92; 101 |
| 30 ms away | 63; 60 | 26; 21 | 48; 42 | 33; 30 |
| 150 ms | 85; 85 | 45; 41 | 56; 52 | 45; 43 |
| 300 ms | 98; 102 | 78; 77 | 69; 67 | 59; 59 |
| **The scenarios' delays** | **73; 72** | **31; 29** | **52; 47** | **37; 36** |

From about 130 ms a tick is final before its provisional scene is confirmed, so the final scene loses its best base.

These are three runs each of `ten-thousand.toml` in turn, on 32 cores of an EPYC, with nothing else changed. All six passed, with every guard held. The host took more time from the new build's runs, which counts against it.

| | Frames that stand alone | Confirmed frames |
|---|---|---|
| kbit/s to a player, p50 | 168, 167, 168 | **100, 100, 101** |
| The same, p99 | 205 | 140 to 141 |
| MB for a player and hour | 71 | 43 |
| Players for a server core | 1,156, 1,215, 1,118 | 1,103, 1,113, 1,043 |
| Gates' cores | 5.8, 5.5, 6.0 | 6.1, 6.0, 6.4 |
| Bots' cores | 5.6, 5.3, 5.8 | 6.6, 6.4, 6.9 |
| Gates' memory, MB | 990 | 1,480 |
| Packets that a player sends a second | 43.7 | 43.8 |
| Time that the host took, % | 0.05, 0.03, 0.3 | 1.1, 0.6, 6.3 |

So two fifths of the bytes are gone, for about 5% of the server's cores and 18% of the bots'. Bots now unpack all three lists, where they unpacked the final one and its base.

The packer's times are for 1,600 players in turn, with the old packer in the same program, each as its quickest round. The computer was an EPYC with five times as much work as cores, so trust only the ratios. Each row has six figures or more.

| Each change added to the last | To pack a frame, against the old packer | µs |
|---|---|---|
| The old packer, without its headings | 1 | 0.8 to 1.5 |
| Confirmed frames, with all 48 lines asked for a frame ahead | 1.75 to 2.0 | 2.1 to 2.3 |
| Asked for a scene ahead | 1.5 to 2.8, median 1.8 | 1.7 to 2.4 |
| **And again as each base is chosen** | **1.4 to 1.6** | 1.6 to 2.1 |

With 20 players, whose lists stay in the cache, it is 1.1 times. So most of the loss is waiting for memory. Finding lanes in vectors, and appending rows in pairs, had together taken off about a tenth before the second row.

## Where the base is kept

Only the first was built. The others were judged by arithmetic.

| Option | Cache lines a frame | |
|---|---|---|
| **32 ticks of each player's lists** | 48, in five runs whose addresses are known a frame ahead | 48 KB a player |
| The gate's own earlier snapshots, by number | 96 by themselves, and each list's numbers must still be kept | No sharing to speak of |
| Differences made once for each body and age | The same, and 40,000 bodies times about 15 ages a tick | 600,000 differences, of which a thread of 1,600 players uses 150,000 |

Sharing looked like the way out, but a thread's players are a 25th of the crowd, and their bases are of a dozen ages. Two of them seldom want one body at one age.

## What names a list

A wrong base is a wrong final view, so nothing is left to a checksum or to chance. A list's name is its seat's attempt, its tick and its kind.

- Each gate shows a tick's provisional state a little differently, but a new gate has a new attempt. The client drops its lists of the same low byte when it begins one.
- A gate may show a tick twice. Only the first list of a name is kept.
- A stray hello can seat a player again under the same attempt. A new history keeps no tick up to the highest that its thread has had anyone keep.

A serial in each frame was the first design. To be as safe it needed four bytes, against one. The tick is in the frame anyway, and a velocity needs it.

A receipt is 18 bytes, and rides with any packet. The gate only stores it, in a row that an input reads anyway. A player who makes no inputs sends one every 300 ms, which is about 1.7 more packets a second.
With that wait from the start, a far player whose gate had died lacked a slice of the crowd 2 s later. So a seat's first receipts wait 0, 100 and 200 ms. A hidden page's lists have one body, and are not kept.

## The code

These are bits a view, from the frames of 100 bots in a rehearsal of 2,075, on a computer that lost a fifth of its time. Each pair is the pit and the plaza.

| Entropy | Own, 7 ticks after its base | Final, against its own tick | Farther, 12 ticks after |
|---|---|---|---|
| Place, from where it was | 9.7; 11.9 | 0.6; 0.4 | 5.5; 7.7 |
| **Place, foreseen by velocity** | **7.8; 8.4** | | **5.4; 7.0** |
| Height, from where it was | 3.4; 1.1 | 0.8; 0.3 | 3.1; 0.9 |
| Height, from the ground | 2.2; 0.7 | 2.7; 0.9 | 2.4; 0.7 |
| Facing | 1.1; 2.4 | 0.8; 1.7 | 0.4; 1.0 |
| Strangers in a list | 0.9; 1.4 | 0; 0.4 | 0.9; 2.6 |

Both ends work a velocity out from the last change, so it costs no bits. Choosing for each list whether to use it would save under 0.2 bits a view, and is not done. Each list does choose how its heights count.

| The place of an own scene's view, with the best parameter for each list | Pit | Plaza | |
|---|---|---|---|
| Rice, for each axis | 7.6 | 8.9 | Needs an escape, and a row of over 56 bits |
| Exp-Golomb, for each axis | 7.8 | 9.0 | Two bits for a body that is as foreseen |
| **One width for both axes, in unary** | **8.0** | **9.2** | The parameter by the mean width loses under 0.05 more |

Rice would save about 5 bytes a frame. Codes by planes of bits were dropped on paper: about 260 planes a frame, each column with a loop of uncertain length.

A vector makes the rows of 16 lanes, and they are appended in pairs. A body keeps its lane, so nothing is sorted or closed up.

### What failed

- **Strangers' numbers at a fixed width** made a frame with no base 43 to 51 bytes longer than it is now. A partner then had no room for a backlog of answers. They are sorted again, and written as gaps.
- **A packer for each count of chunks** was three copies for each of five instruction sets. One copy with loops took its place, to spare the compiler.
- **The look-ahead missed a third of its bases,** as it did not know of the receipt that was waiting. About 35% of the packer's samples in a real gate were on the first reads of a base.
- **Many requests to memory seem to be dropped.** With the right bases asked for, 30% of the samples were still on their first reads, in three waits one after another. The cause was not found, as the computer has no counters.
- **The first reader was scalar, with a heap block for each list.** It took a fifth of the bots' time, over half of that in nine cache misses in a row. Now only the end of each row is found a lane at a time, and all of a frame's lists are asked for at once.
  In the bench that went from 6.5 to 7.4 µs a frame to 2.9 to 3.5, on a computer that was busy both times.

## The distance from the limits

By the entropies above a frame's scenes could be about 133 bytes, and are 150. A fifth of them is headings and the digest.

The floor for packing was put at 4 µs for a player and second, or 130 ns a frame. That cannot be had with a base for each player, whose 48 lines take 300 ns or more. The packer runs an estimated 5,500 instructions a frame:
1,350 to find each body's lane, 2,300 in vectors, 850 to append rows, and 1,000 for headings and strangers. Lanes of 16 bits would halve the vectors. Lists laid out by tick, in the order of a round, would let the processor foresee the writes itself.

**Headers and answers were not shortened.** Of their 27 kbit/s, 18 are IP, UDP and QUIC, which only fewer packets would save. Shorter envelopes would save an estimated 1.1, but a `Hello` and a `Close` must keep the old ones.
One byte for each repeated answer would save an estimated 0.3, or 1.2 at 30 inputs a second.

## In a browser's engine

`tools/time-client.mjs` played 28 s of a player among 260, with 123 views a tick and the whole crowd. All of the client's work took 1.4, 1.5 and 2.0 ms a tick, of the page's 4. That was with the first reader, on a computer
with over four times as much work as cores. The reader with vectors was not timed there, nor was the build before.

## Rounds and frames in detail

Each lot's owner sends every gate that the directors hear all of its bodies, provisional and final, in every tick, as compressed differences. The indexer sorts them by place, and the frontends share that index.

- Provisional state counts only from the lot's present owner (P6).
- A final tick is sent only once every lot's share has come, and matches the directors' announcement (P5). Where an owner has not reported by then, the directors have an understudy send its share. If a share is still late, the gate asks one node for it, which the announcement shows to have it, and later ticks go on meanwhile. Ticks that were passed over are asked for one by one, so that gates which come back do not hold up the lanes.

In each tick, a *round* gives every player one frame, as fast as it can, so a gate's traffic comes in bursts. The rest of each packet is filled with the whole crowd,
which the coder makes once for everybody. Every gate writes the same bytes, so a player who changes gate goes on where they were.

A frontend keeps the last 32 ticks of each player's lists, in 48 KB, and writes new ones as changes from those that the player has confirmed.
A partner keeps none, and its frames stand alone. These are the scenes of a full house at its peak, in kbit/s, by `cargo bench -p quayside-wire --bench near_frames -- peak`:

| One way | 30 ms | 150 ms | 300 ms | The scenarios' delays | With no receipts |
|---|---|---|---|---|---|
| Pit | 33 | 45 | 59 | 37 | 92 |
| Plaza | 30 | 43 | 59 | 36 | 101 |

A round starts when its provisional view is ready, or with the next final tick if that is expected within half a tick. So the earlier of the two usually waits under 17 ms.
A round waits for a final tick until 53 ms into its own, and for its provisional view until 66. A final tick that is 422 ms old gets a round of its own.
A provisional tick that a player has missed, as their thread stalled or their lot was late, goes with the next if it is under 96 ms old, and so does its turn of the next 200.
