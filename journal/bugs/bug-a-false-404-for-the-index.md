# A false 404 cost the broadcast's index its earlier shows

**Found by** an independent test of the connectors.

**How it showed.** A bucket answered 404 for `index.json`, which it had. The index was written again without its earlier entries.

**Cause.** A 404 that says `NoSuchKey` was believed, and a place with no index counts as emptied. So does one that lacks its first clip and a late one, which had the same fault. `replay --broadcast` read the index in the same way.

**Fix.** In a bucket, the index or such a clip is missing only if the listing agrees. Otherwise the attempt fails, and is made again in a second.

**Test.** `a_bucket_that_denies_having_files_which_it_lists_is_not_taken_for_emptied`.

**Cost.** One listing for each of those files that is not found. A bucket whose listing leaves the file out too looks just like one that has been emptied, which is a [limit of the fault model](../../docs/known-issues.md#limits-of-the-fault-model).
