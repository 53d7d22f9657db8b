# Bug 82: one heavy lot closed no door

**How it showed.** One lot of eight missed 180 of 300 frames, and overload was never declared.

**Cause.** The director added up all nodes' frames, and asked that a quarter of them be strained.

**Fix.** One node that has been strained for 1.5 s is enough. That may be the node's fault and not the lot's, so if others are at ease, and one owns nothing, its lots go to their understudies, at most once in 30 s.
A slow node thus closes the doors for about 2 s. A heavy lot strains its next owner too, and the doors stay closed.

**Tests.** `one_heavy_lot_among_many_closes_the_doors`, and `one_node_whose_passes_are_slow_is_replaced_and_does_not_keep_the_doors_closed`.

**Cost.** Joins are refused in more cases.

**Review.** Read only. No gap was found.
