# Bug 73: new hellos renew allowances, and old ticks triple a gate's searches

**How it showed.** By saying hello again a performer gave 200 cues in 2 s, against 16, and a player had 200 questions about names answered, against 22. And 100 players who asked for every old tick added 12,200 searches to 6,000 frames.

**Cause.** Three token buckets were kept with the seat, and not in the meter that follows the player. `Missed` had a budget for each player, and none for the thread.

**Fix.** The buckets are in `PlayerMeter`. A thread whose rounds take a third of a tick or more searches for one old tick in five frames, and those who have had fewest go first (`egress::resends`).

A thread with time to spare is not held to that. After an outage every honest player may lack dozens of ticks, which a gate keeps for only a few seconds. A fixed share would delay or lose them, though nobody gained by it.
So the greedy can still lengthen a round to a third of a tick, and no further.

**Tests.** `gate::tests::allowances`.

**Cost.** At a busy gate whose players all lack many ticks at once, each gets about six a second. A player's meter is 24 bytes larger.
