# Bug 153: `claim` said that `restore` cannot go past a hole

**How it showed.** Found by a check of the operators' commands, from reading. An operator who believed it might give up a world that can be restored.

**Cause.** The words were older than the fix of bug 4, by which `restore` goes on from the next checkpoint.

**Fix.** `claim` says that.

**Test.** `restore_goes_past_a_hole_that_has_been_claimed_as_claim_says`.

**Cost.** None.

**Review.** A review saw the new words, and `restore` go on past that hole. It also found that `claim` took a store which held another course of the world for one with a hole (bug 166).
