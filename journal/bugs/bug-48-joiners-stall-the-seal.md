# Bug 48: joiners stall the seal

**How it showed.** 300 joiners whose friend was on the stage took the control leader 650 ms to decide. Joiners who filled a small foyer, with tickets for the whole venue, took 490 ms in one turn; the leader was voted out, and the next began again.

**Cause.** Each search for ground could try 16,384 places, and nothing bounded how many searches a tick made. The search around a full area counted such a search as one tile.

**Fix.** `Landings` has a budget of 32,768 tries for each tick, from which every search spends. One joiner's search of their area takes 16,384 at most, a search beside a friend 256 at each of three distances, and a seed 16.
Whoever comes when the budget is spent waits, and is the first in the next tick.
No more than 4,096 of those who wait are looked at in a tick. Taking turns could have put a player's abandoned session after their live one, so each player's sessions keep their order.

**Tests.** `landing::tests` in `world`, which count tries and read no clock, `joins::tests`, and `joiners_whose_areas_have_no_ground_are_turned_away_a_few_in_each_tick`.

**Cost.** Where ground is scarce or nearly full, fewer than 512 join in a tick: about 7 if it is one part in 5,000. Places are logged, so the rules do not change.

**Review.** Read only. Nothing was found.
