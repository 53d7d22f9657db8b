# A double could outlive `prune`

**Found by** an independent test.

**How it showed.** A double was written just after a prune, so a pruned segment's bytes stayed in `doubles/`.

**Cause.** An archive doubles a segment some time after storing it, and did not ask whether it had been pruned meanwhile.

**Fix.** After writing doubles, an archive lists the openings, and overwrites with nothing any that lies before the last. `prune` stores its opening before it looks for doubles, so one of the two sees the other's work.

**Rejected.** Looking before the write, which leaves the race. Deleting, which archives have no right to do.

**Test.** `a_double_that_is_written_just_after_a_prune_keeps_nothing_of_what_that_has_deleted`.

**Cost.** One more listing of `openings/` for each upload.

**Still open.** If the archive is killed between the two steps, the double stays until its turn comes again, or the next prune.
`a_double_whose_archive_is_killed_before_it_has_looked_for_a_cut_keeps_nothing_that_a_prune_has_deleted` is expected to fail.
