# A zone's empty on a balcony closed the floor below

**Who found it.** An independent test of the operator's tools.

**How it showed.** An empty with `admits` had its origin on a balcony at 3.6 m. The zone held on the ground floor too, and no problem was printed.

**Cause.** Its cube reaches down to 2.6 m. A zone began at a deck only if that deck's underside was at most a step over its lowest point.

**Fix.** A zone that passes through a deck begins there if it clears every head below. One with a rule that hangs lower, but does not reach the floor, holds on both as before, and a problem says so.

**Rejected.** Going by an empty's origin. One that is scaled to cover two floors has its origin at the upper one.

**Test.** `a_zone_that_reaches_down_through_its_floor_holds_below_only_if_a_problem_says_so`, which failed without the fix.

**Cost.** Such a scene gives another zone when it is imported again.

A second independent test found that a zone which ended less than a step above the deck still closed the ground floor in silence. Any height above it now counts, and the same test has that case.
