# Bug L1: in a bucket, `prune` deleted new history if its machine's clock was ahead

**Found by** an independent test of what Quayside assumes of its libraries and servers.

**How it showed.** On a machine that was 12 minutes ahead, `prune s3://… --older-than 10m` deleted 10 of 13 segments of a show that was 27 s old.

**Cause.** The files' dates were the bucket's, and the present was this machine's.

**Fix.** `prune` stores an empty file, reads its date from a listing, and deletes it. The present is the earlier of that and this machine's. A full bucket may take no file, and then the date of its newest segment stands in, which can only keep more.

**Rejected.** The `Date` of an answer, as a proxy may write that by a third clock. Leaving folders out, as we did at first: uptimes prove their ages only to within a minute, and not at all with `--trust-clocks`, and a share has its server's clock.

**Tests.** `a_bucket_is_pruned_by_its_own_clock_though_this_machines_is_ahead`, and `a_stores_clock_is_read_though_it_has_no_history_and_in_a_folder_too`.

**Cost.** Three more requests for a prune. A stopped world in a bucket that takes no file at all is pruned as if it had just stopped.
