# Bug 49: a hundred joiners with friends in a full pit keep everyone else out

**How it showed.** 21 of 1,100 got in in 20 s, beside an empty plaza, and the rest were not refused either.

**Cause.** Only 64 searches for ground around a full area are kept. Each friend began one, so the one that had used the tick's tiles was dropped in every tick, and none ever ended.

**Fix.** No such search begins around a friend: a joiner looks briefly within 1.5, 6 and 24 m, and then takes their ticket's area. Tickets for a hundred small areas did the same harm with no friend,
so a search that is under way is now never dropped for a new one, and joiners take turns at the tick's budget.

**Tests.** `a_hundred_friends_in_a_full_pit_keep_nobody_out` and `a_hundred_tickets_for_corners_of_a_full_pit_keep_nobody_out`.

**Cost.** One whose friend stands in a packed crowd lands at some free place within 6 or 24 m, and no longer at the very nearest.

**Review.** Read only. Nothing was found.
