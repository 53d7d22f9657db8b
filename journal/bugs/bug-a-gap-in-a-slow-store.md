# The feed never told of a gap in a store that is slow to list

**Found by** an independent test of the change that lists the store beside the feed's readers.

**How it showed.** A segment was lost, and a listing took 400 ms. The reader got empty pages with `more` for good, and no 410.

**Cause.** A director tells of a gap only if several archives have it at hand, so each remembers one that took over a request's time to find. The listing had moved to a thread of its own, and no longer counted towards that time.
So an archive told the gap once, forgot it, and was listing again when the next had found it.

**Fix.** The listing's time counts, both for whether a gap is remembered and for how long.

**Test.** `a_hole_that_is_quick_to_reach_in_a_store_that_is_slow_to_list_is_told_and_is_then_at_hand`.

**Cost.** A file that is put back is noticed later, by ten times a listing's time.
