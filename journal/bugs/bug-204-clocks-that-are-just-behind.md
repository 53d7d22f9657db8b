# Bug 204: `status` exited 0 while every fresh ticket was refused, if the clocks were 4 to 60 s behind

**How it showed.** Found by a check of the operator's tools, on real processes. With the control replicas 45 s behind, every gate refused a ticket whose `nbf` was the present, and `status` saw no problem.

**Cause.** `status` and the alert allowed a minute either way, which is right only for `exp`. An `nbf` has 3 s of leeway.

**Fix.** Both allow the clocks to be only 3 s behind. `status` reads its own clock before it asks the parts, so that a slow survey does not count against them.

**Test.** A case in `the_cause_is_named_first`, which fails without the fix. The alert's change has no test, and has not been run through `promtool`.

**Cost.** `status` also exits 1 if its own machine is over 3 s ahead, or if no ticket has an `nbf`. It cannot know either.

**Review.** On real processes `status` exited 1 with the clocks 5 and 45 s behind, and 0 with them right. None of 105 surveys blamed right clocks, through pauses of 5 s and a restart. The alert and the test were only read. Nothing was found.
