# Bug 26: `upgrade` accepted disks that were put back

**How it showed.** Disks were put back from a snapshot, and ran past the end of a store outside the folder. `upgrade` said that history had every accepted input. The store could never take it.

**Cause.** It compared only which names the two had, and a delivery that failed afterwards was a warning.

**Fix.** Before anything is changed, `History::check_takes` asks what an archive asks: that the file which the log follows is the log's, that no later opening is in the way, and that no name holds something else.

**Test.** `upgrade_refuses_disks_that_were_put_back_and_have_run_past_the_end_of_their_store`.

**Cost.** One more read for each file that `upgrade` stores.

**Review.** Read, and run for false refusals: stops at random moments, an idle venue, and stores in both places. These checks refused none.
