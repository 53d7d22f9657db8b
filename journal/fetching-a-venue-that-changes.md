# Fetching a venue that keeps changing

**The problem.** A client fetched the venue's description by offset, and began again whenever the terms named another. In a stress test with 600 zones
(42 kB) and a new barrier every 3 s, a player 280 ms away had no venue for the whole show. A gate had room for three of the four parts that were
asked for at once, so each round waited for its time-out: about 3 kB in 0.76 s, and 11 s for the whole. Near players did finish, but each
barrier cost every one of them the 42 kB again.

**Options.** Only the last was built.

| | A barrier costs | Why not |
|---|---|---|
| Finish the version that was begun; gates keep old descriptions | 42 kB | A far player is always 11 to 22 s behind. With a 4 MB terrain a gate must keep whole copies for many minutes |
| Send the difference from the version that the player has | about 30 bytes | The first download still never ends, and a gate that has just started has no old version |
| Cut at fixed offsets, and name parts by their hash | up to 42 kB | A block is inserted near the front, and shifts every later part |
| **Cut where the contents say (FastCDC), and name parts by their hash** | the root, and 1 to 4 parts | |

A list of names that does not fit one message is cut in the same way, so one loop reads a venue of any size. A small venue is its own root, and takes one round trip as before.
The special case for a terrain that the client already has is gone: its parts keep their names. A client finishes the version that it has begun. For that a gate
keeps the last 1,024 outdated parts, at most 1 MB for each thread. If it lacks one it sends its present root, and the client keeps all that it has. Clients
need no hash function, as names are opaque to them, and still check the whole by its tag.

**A wrong guess.** We first kept the window, and asked for six parts in each round trip, expecting 6 s. It took 16, longer than before: the gate still had room for three, and parts are now
800 bytes on average. Asking for one part every 60 ms fits the gate's pace, and does not depend on the round trip.
On real processes, in one run, the far player had the venue 6.7 s after dialling, and each later change in 1.6 to 1.7 s. With no delay those were 3.7 s and 0.2 to 0.35 s.

**Tests.** `a_far_player_gets_a_large_venue_that_keeps_changing_and_then_keeps_up`, with a change every 3 s and every 0.4 s, and
`a_block_more_in_the_largest_venue_makes_only_a_few_new_parts`.

**Cost.** A player may be told a venue that has just been outdated, and then the next; never an older one after a newer. Two small dependencies in the gate.
With the largest terrain, 4 MB, a change holds each gate thread for 4.3 ms more (median of 21, on a busy computer), beside the 6.7 ms that the tag already took. It made two new parts in 17 of 20 changes, and six at most.

**Review of that,** on real processes. These are the seconds from a TypeScript client's start until it had the amphitheatre. Old and new ran side by side, once, on a busy computer, with 60 ms of jitter.

| Line | d39c311a | Now |
|---|---|---|
| 15 ms | 10.7 | 6.0 |
| 280 ms | 29.3 | 9.5 |
| 280 ms, 5% lost, 100 kbit/s | 33.2 | 18.2 |
| 280 ms, 20% lost | 50.3 | 15.4 |

One test had become less strict: a client took a root that newer terms had overtaken, and so was told a venue that it knew to be outdated. Finishing a version that has been begun does not need that,
as a gate's roots and terms leave in order. Both clients now ignore such a root, and the old assertion is back.
