# Bug 90: large crowds have late ticks (open)

**How it showed.** Full houses had 54 to 85 late ticks on many machines, and more on one that the bots shared. No state was wrong.

**What was mended.** Doors closed too late, or never, for [one heavy lot](bug-82-one-heavy-lot.md).

**What is left.** When a lane's step takes longer than a tick, ticks are late. Closed doors cannot help those who are in, and the final lane has no work that it may drop.
By reading, a pressed gate is relieved only by one that is under 60% busy and has not been pressed for 5 s. We did not trace why gates sent players to each other, and no full house was run again.

**Test,** expected to fail: `lanes_that_have_no_room_make_no_tick_late`.

**The comb.** An island shaped like a comb gave its solver 4.3 times the median lot's bodies: all within 2.5 m of it, which is the whole pit. To cut it would break the guard on whole islands. Now a lot with over three times
its own number in its rectangle keeps only those within about two pairs of it (`trim_to_halo`), which makes 1.2 times. Its tick took 0.58 ms and takes 0.39, against 0.18 for the median lot: what is left is a glance at each body
that it is sent. It is still sent all in its rectangle, 56 bytes each in every tick, and its owner predicts a thinner rim. The tests are `a_comb_costs_its_node_no_more_than_twice_any_lot` and `a_lot_that_is_strewn_through_a_riot_…`.
A first try, which trimmed only after the usual search, passed the first test and saved almost no time.
