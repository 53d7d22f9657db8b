# Bug 189: after a short stop of a far player's clock, their venue clock stayed wrong (partly open)

**How it showed.** Found by a tester of the clients, on real processes. A player 200 ms or more away whose monotonic clock lost 100 to 400 ms, as a paused virtual machine's does, stayed behind by half of that for good.

**Cause.** A far player always has a ping under way. Its round trip read short by the stop, and was kept for ever as the shortest. Every true one then passed for a queue, during which the offset is held.

**Fix.** In both clients, a round trip counts as the shortest only as far as a ping that was not under way at the same time bears it out.
A far player leaves out a ping that is 30 ms quicker than all the others, unless it bears out an earlier one.

**Test.** `a_far_players_clock_is_put_right_after_it_has_stopped_for_less_than_a_round_trip`, and the recorded conversations for TypeScript.

**Cost.** The shortest round trip is now about the second quickest, and a far player's pings show a shorter path one round trip later.

**What failed.** With only the first half, the clock was right within 3 s, but the player took themselves for near, and had about 100 inputs refused as late where they had had 28.

**Review.** The script that showed it now passes with the TypeScript client. After stops of 150 and 250 ms the clock was wrong for 0.8 and 0.6 s, and 9 and 7 of 600 inputs were late. The Rust client was only read.

**The next 16 pings.** Eight pings after a stop of 150 ms the clock was still 75 ms wrong. A client throws out the samples from before a step of its clock, which it knows by one's way up and another's way down being quicker together than any round trip.
But the ping that spanned the stop had just lowered that bound. The bound now counts only round trips that were borne out, and its margin on a quiet line is about 15 ms, not 60. So the first ping that is sent after the stop mends the clock.

`and_within_a_few_pings` was expected to fail, and passes as it stood. The recorded conversations hold TypeScript to it. A stop that is hidden by the line's jitter, of 40 ms or so on a usual line, is followed as drift is. Half of that is less than a tick.

**Review of that.** The first script passes on real processes with the TypeScript client: after one stop the clock was wrong for 0.6 and 0.7 s, and 7 and 8 inputs of 594 were late, much as before. Fed with made-up lines, the new clock was wrong for 2 s after a stop where the old one was for 6, and about as long as the old one otherwise.

**Still open.** Two stops of 150 ms, 400 to 500 ms apart, left a player 200 ms away 150 ms wrong 40 s later: six times of six, and with the client of f0d449a0 too. Each stop shortens a ping, and the two bear each other out. `and_after_two_such_stops` is expected to fail. No fix has been tried.
