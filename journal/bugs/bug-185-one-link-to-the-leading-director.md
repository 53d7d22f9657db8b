# Bug 185: a gate that could not hear the leading director named no partners

**How it showed.** Found by a check of the core. A gate started while its one link to the leading director was cut. It served players, who had no partner, and `status` exited 0.
Likewise, with one archive down and the leader's link to another cut, no checkpoint was kept, and after 20 minutes the venue waited.

**Cause.** Only the leader did these two things, and nothing moves the lead for a gate or an archive that it cannot reach.

**Fix.** Every director tells a gate its partners. The gate heeds the leader, or one other if that has been silent for a second. A standby has checkpoints kept too, once the last is five seconds old. The log has always taken those from any director.

**Test.** `a_gate_that_has_never_heard_the_leading_director_has_partners_all_the_same`, and `checkpoints_are_kept_while_any_director_reaches_most_of_the_archives`. Without the fix a tick was 2 s old in the first, and the venue waited in the second.

**Cost.** Ten more small messages a second to each gate. While checkpoints are overdue, an archive is asked by three directors.

**Review,** on real processes. The gate that started with its link cut named a partner, twice in two runs, and checkpoints were kept while one archive was down and the leader was cut from another. That gate's failure was not played. No test was eased, and nothing was found.
