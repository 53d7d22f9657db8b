# R8, R10 and N13: buckets that answer otherwise than S3

**Found by** an independent test.

**How it showed.** A listing that said `IsTruncated` and gave no token was taken for the whole, and `restore` copied 12 segments of 34. A bucket without `DeleteObjects` was never pruned. One that denied having `index.json`, in its listing too, lost the broadcast's earlier shows.

**Cause.** `object_store` never reads `IsTruncated`, and deletes in bulk by default. A new index was written with no condition.

**Fix.** Such a listing is an error. Files are deleted one by one, everywhere. An index that is said to be missing is only ever created, which a bucket that has it refuses.
If a bucket gives the index but denies its first and latest clips, in reads and listings, the place still looks emptied. The only proof left is to create a clip's name, which would put a wrong file where caches keep it for ever.

**Test.** `a_listing_that_is_cut_short_is_not_taken_for_the_whole`, `files_are_deleted_from_a_bucket_that_cannot_do_so_in_bulk` and `an_index_that_a_bucket_denies_having_in_its_listing_too_is_not_replaced`.

**Cost.** One request for each file that is deleted. `prune` already read each one.
