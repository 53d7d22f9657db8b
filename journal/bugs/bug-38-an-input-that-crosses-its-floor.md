# Bug 38: one input was too old to tell at one gate, and accepted at another

**How it showed.** A number that had been skipped 70 s before was sent through two gates. One was told that it was too old to tell, and the other that it was accepted.

**Cause.** The leader decided the first copy while the entry that raises the body's floor was on its way. The second came between the two commits, and was judged by the floor alone.

**Fix.** A number is too old only if the leader has no answer to it on its way into the log.

**Test.** `an_input_that_crosses_the_raising_of_its_floor_has_one_answer`. **Cost.** None.

**Review.** The test fails without the fix. The rest was read only.
