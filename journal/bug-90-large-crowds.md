# Bug 90: large crowds have late ticks (open)

**How it showed.** Full houses had 54 to 85 late ticks on many machines, and more on one that the bots shared. No state was wrong.

**What was mended.** Doors closed too late, or never, for [one heavy lot](bug-82-one-heavy-lot.md).

**What is left.** When a lane's step takes longer than a tick, ticks are late. Closed doors cannot help those who are in, and the final lane has no work that it may drop.
Players can bring that about: an island shaped like a comb gives its solver 4.3 times the median lot's bodies. To cut such an island would break the guard on whole islands, so we have not.
By reading, a pressed gate is relieved only by one that is under 60% busy and has not been pressed for 5 s. We did not trace why gates sent players to each other, and no full house was run again.

**Tests,** both expected to fail: `lanes_that_have_no_room_make_no_tick_late` and `a_comb_costs_its_node_no_more_than_twice_any_lot`.
