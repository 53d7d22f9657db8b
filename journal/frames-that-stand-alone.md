# Frames that stand alone, in 300 kbit/s

The record below has given way to bits, to make room for [the whole crowd](the-whole-crowd.md). Only a partner's frames still stand alone: the rest are [confirmed frames](confirmed-frames.md).

## The problem

A player is owed their body and its 30 nearest in both lanes at 30 Hz, 200 more at 5 Hz, and the coarse grid:
about 96 bodies a tick. 300 kbit/s is 1,250 bytes a tick, of which a packet's own headers take 72 to 78. So a
body may cost 10 bytes, id included. At full house 110 million of them are sent a second, so it may cost almost
no time either.

## The record

| Option | Bytes | Why not |
|---|---|---|
| A fixed record: 32-bit id, 22-bit places | 13 | 96 of them are 1,248 bytes. |
| Deltas against a frame that the client has acknowledged | a few | State for each player and body, encoding for each player, and a lost packet costs later ones. |
| Places relative to the player, packed in bits | about 8 | Encoded anew for each of 110 million copies. |
| **One 13-byte record, cut short** | 9 to 13 | |

We built only the last. The owner encodes a body once, with the bytes that are seldom needed last: the high bytes of the
id, then those of the place. Each scene says how many bytes of each record it holds. A gate copies 16 bytes in one move and
steps on by that width. A client takes the missing bytes of a place from the frame's anchor. A venue kilometres long, or one that has
had millions of visitors, gets wider records and no special case.

A frame is 984 bytes at full house (`cargo bench --bench fan_out`), and club.toml measured 258 kbit/s at the median.

The weak spot is a venue's 65,536th visitor, after whom records are 10 bytes and the traffic is all but used up. An allowance for each
player trims the far tier's rim first. It was first set so that a second and a burst came to 303 kbit, on the guess that
nobody would use all of it. chaos.toml measured 305.5. It now comes to 297, and counts a WebSocket's dearer headers. With 10-byte
records and no inputs a test finds under 0.2% of the 230 nearest missing from a fifth of a second; a player who also sends 30
inputs a second must lose more of the rim, and we have not measured how much.

## Who is in the far tier

Keeping a list of 200 for each player and going round it needs a look-up by id for each body, and leaves gaps when the list is made
anew. Instead each body has a turn, one tick in six, by a hash of its id. A gate draws a second picture of just those whose turn it
is, and a player gets all of them that are within their reach. The only state is that reach.

We first measured the reach every sixth frame, with 6 bodies to spare. The test against brute force found a player who missed 28 of
12,460. The traffic allowance looked guilty, but the figure was the same without it: a runner had left the old circle behind.
With 10 to spare, and measuring again when the player has moved 4% of the reach, that player missed 3.

## Packets are the cost

The figures below are from the gate's test rig in virtual time: 700 players with their own connections, and a log that commits in 5 ms.

**Answers wait for a frame,** if one is due soon enough. The guard is 50 ms.

| An answer may wait until | Packets a second, at 10 inputs a second | at 30 | Answer p99 |
|---|---|---|---|
| no waiting | 39.7 | 58.7 | 7 ms |
| 30 ms after its input | 32.6 | 37.5 | 30 ms |
| **35 ms** | 31.1 | 33.1 | 35 ms |

With real processes, club.toml gave 38 ms. On a shared connection, where a packet's cost is shared, the wait is 25 ms.

**Final ticks go one to a frame.** A frame with two does not fit a packet. With announcements between 316 and 341 ms:

| A frame takes | Packets a second | Final age p50 / p99 | p99 with no jitter |
|---|---|---|---|
| every final tick that is ready | 37.5 | 339 / 371 ms | 342 ms |
| one, and more only if they would pass 400 ms | 30.0 | 367 / 399 | 399 |
| **that, and one more after 15 frames with one to spare** | 30.1 | 362 / 373 | 354 |

The middle row was the first design. Its last column was a surprise: a player who had once fallen behind stayed there for good.
Since frames were bit-packed two do fit, and [a frame takes all that are ready](guards-missed-for-a-reason.md#final-ticks-that-waited).

**Under overload** a player gets a frame every second tick, with two final ticks in it. We first had a further step of three. Three
final scenes and a provisional one do not fit a packet, so it saved nothing, and nor did the first step until the far tier was cut to
what fits. Both were found by adding up the bytes.
