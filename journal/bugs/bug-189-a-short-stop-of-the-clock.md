# Bug 189: after a short stop of a far player's clock, their venue clock stayed wrong

**How it showed.** Found by a check of the clients, on real processes. A player 200 ms or more away whose monotonic clock lost 100 to 400 ms, as a paused virtual machine's does, stayed behind by half of that for good.

**Cause.** A far player always has a ping under way. Its round trip read short by the stop, and was kept for ever as the shortest. Every true one then passed for a queue, during which the offset is held.

**Fix.** In both clients, a round trip counts as the shortest only as far as a ping that was not under way at the same time bears it out.
A far player leaves out a ping that is 30 ms quicker than all the others, unless it bears out an earlier one.

**Test.** `a_far_players_clock_is_put_right_after_it_has_stopped_for_less_than_a_round_trip`, and the recorded conversations for TypeScript.

**Cost.** The shortest round trip is now about the second quickest, and a far player's pings show a shorter path one round trip later.

**What failed.** With only the first half, the clock was right within 3 s, but the player took themselves for near, and had about 100 inputs refused as late where they had had 28.

**Review.** The script that showed it now passes with the TypeScript client. After stops of 150 and 250 ms the clock was wrong for 0.8 and 0.6 s, and 9 and 7 of 600 inputs were late. The Rust client was only read.

**The next 16 pings.** Eight pings after a stop of 150 ms the clock was still 75 ms wrong. A client throws out the samples from before a step of its clock, which it knows by one's way up and another's way down being quicker together than any round trip.
But the ping that spanned the stop had just lowered that bound. The bound now counts only round trips that were borne out, and its margin on a quiet line is about 15 ms, not 60. So the first ping that is sent after the stop mends the clock.

`a_far_players_clock_is_put_right_within_a_few_pings_of_a_short_stop` was expected to fail, and passes as it stood. The recorded conversations hold TypeScript to it. A stop that is hidden by the line's jitter, of 40 ms or so on a usual line, is followed as drift is. Half of that is less than a tick.

**Review of that.** The first script passes on real processes with the TypeScript client: after one stop the clock was wrong for 0.6 and 0.7 s, and 7 and 8 inputs of 594 were late, much as before. Fed with made-up lines, the new clock was wrong for 2 s after a stop where the old one was for 6, and about as long as the old one otherwise.

**Two stops.** Two stops of 150 ms, 400 to 500 ms apart, left a player 200 ms away 150 ms wrong 40 s later: six times of six, and with the client of f0d449a0 too. Each stop shortens a ping, and the two bear each other out.

**The rule that ends it.** Asking for three pings, or a share of them, would only call for more stops, and a floor that expires would let a long download move the clock. Neither was built.
But a pong and a *later* ping also make a round trip, and that one is timed by the venue's clock. Stops of the player's clock can only lengthen it. So both clients now:

1. take no round trip for the shortest unless that kind bears it out;
2. learn nothing while the quickest way up and the quickest way down add up to less than it, as they then lie on either side of a stop;
3. follow a step through a steady queue, when one way has gained what the other has lost.

A new test stops the clocks of 300 players up to 12 times at random, also after their path has become longer for good. It showed that the bug was far wider than two stops.
The table has those who were over 10 ms wrong half a minute later.

| Path longer, each way, by | 0 | 10 ms | 20 ms | 100 ms |
|---|---|---|---|---|
| Before (a ping every 300 ms) | 69 | not run | 81 | 139 |
| With a first form of 1 (the same) | 0 | not run | 10 | 12 |
| With 1 and 2 (pings every 100 or 300 ms) | 0 | 4 | 0 | 0 |
| With all three | 0 | 0 | 0 | 0 |

**What failed on the way.** Judging whether the path is empty by the new round trip moved the clock by 7 ms as a download ended, and 10 of 200 players at 249 ms had a late input. Holding still, as in 2, has none, as before.
Letting 3 come before the test for a queue took a queue that changed sides for a step. A ping that left at the very reading at which a pong came must not count as later: the clock may have stood between them.

**What no client can tell.** A stop during a queue that itself changes by about as much looks just like that queue. The clock is then put right when the queue ends.

**On real processes.** Five TypeScript clients, 20 to 280 ms away, had their clock, timers and reading stopped together, while their lines ran on. The table has how many were over 10 ms wrong 25 s later. Each was run once.

| Stops | d39c311a | Now |
|---|---|---|
| Two of 150 ms | 1, by 150 ms | 0 |
| Then twelve of 20 to 400 ms | 1, by 175 ms | 0 |
| Then six, on paths that had become 15 ms longer | 3, by 185 ms | 0 |

None of the new clients was over 1 ms wrong by then. Two were 175 ms wrong 2 s after the twelve stops, and right 3 s later.
