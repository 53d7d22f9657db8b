# With director-0 cut off, `change` blamed the store

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A switch was refused after a minute with "history does not reach the store", though it did.

**Cause.** The command asked the first director that answered, for as long as it answered. One that is cut off from the log goes on telling of its last ticks. The waits for a checkpoint and for the end of the stop did the same.

**Fix.** Each director is asked on a thread of its own, and the latest tick counts. To ask them in turn would add a hung one's time-out to the stop that is reported.

**Cost.** Three requests where there was one, while the command waits.

**Test.** `a_director_that_is_cut_off_hides_no_progress`.
