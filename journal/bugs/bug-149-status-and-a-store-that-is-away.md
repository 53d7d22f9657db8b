# Bug 149: `status` said that all was well though the bucket had gone

**How it showed.** A check of the operators' commands read it, and a run with an S3 server showed it: 25 s after the bucket had been deleted, or its server stopped, `status` exited 0. Yet `upgrade` could say to keep the
archives' folders, with the only copy of some history, "until `status` says that all is well".

**Cause.** An archive reported only a store that it refuses. One that fails was in its log alone, and one that hangs nowhere.

**Fix.** An archive reports an upload that has waited 10 s, unless another has overtaken it. `status` then exits 1. As that takes a while, `upgrade` now names the file that the store must have.

**Tests.** `a_store_that_fails_or_hangs_is_reported_until_it_takes_history_again`, and a case in `the_cause_is_named_first`.

**Cost.** One more field in an archive's status.

**Review.** A review made a folder's store hang, with a pipe in place of a claim, and `status` said so after 18 s. It no longer did once the pipe was gone and the cluster restarted.
