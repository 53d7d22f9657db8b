# A double could outlive `prune`

**Found by** an independent test.

**How it showed.** A double was written just after a prune, so a pruned segment's bytes stayed in `doubles/`.

**Cause.** An archive doubles a segment some time after storing it, and did not ask whether it had been pruned meanwhile.

**Fix.** After writing doubles, an archive lists the openings, and overwrites with nothing any that lies before the last. `prune` stores its opening before it looks for doubles, so one of the two sees the other's work.

**Rejected.** Looking before the write, which leaves the race. Deleting, which archives have no right to do.

**Test.** `a_double_that_is_written_just_after_a_prune_keeps_nothing_of_what_that_has_deleted`.

**Cost.** One more listing of `openings/` for each upload.

**If the archive is killed between the two steps,** the double stayed until its turn came again, or the next prune. Now an archive also reads the doubles once after it has started, if the store has a cut, and empties those that lie before it.
That costs up to eleven reads. Doing so at every cut was rejected, as `prune` has just done the same.
The test is `a_double_whose_archive_is_killed_before_it_has_looked_for_a_cut_keeps_nothing_that_a_prune_has_deleted`.
