# Bugs Q6, L6, L7 and L10: answers from S3 that were misread

**Found by** independent tests of suspected losses (Q6), and of what Quayside assumes of its libraries.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Q6 | A proxy began to answer with a page of its own. `restore` exited 0 and called history whole, but its copy had holes, or the page in place of segments | `object_store` takes any XML for an empty listing, any 200 for the file, and any 404 for a missing one | Every answer is checked before that library sees it (`archive::s3_guard`). A listing must be one, a file must have an `ETag`, and a 404 must say `NoSuchKey` or agree with a listing |
| | By reading: a folder whose mount had gone listed as empty | The same mistake | A listing or a missing file counts only if the folder is still there, on its device |
| L6 | After an outage, a store that took 10 requests a second got 1 to 4 segments in 90 s | An upload makes some 40 requests at once, each with two quick retries, and failed if one did | A request that gets 503 or 429 waits and is made again while any other has been served in the last 3 s. A store that is away still fails at once |
| L7 | `restore` could not pass one old object that the server would not give | Only a disk's errors counted as damage | `restore` passes over a segment or checkpoint that gets 500, or is cut off, in two rounds of tries while other files are given. It refuses, and names the file, if that would cost any tick |
| L10 | `s3://bucket/bühne` was stored under `b%C3%BChne/` | `Path::from` escapes | The prefix is used as written, unless the escaped one already holds a file |

Q6 is mended below `History`, and not by a check of `restore`'s copy, so that `prune`, `upgrade`, `claim`, the archives and the broadcast are covered too.

**What failed.** Our first fix of L7 called such a file damaged for every reader. The audit's `s3-one-file-fails` forbids that, and rightly: a 500 may pass, and `restore --take-over` would have given up sound ticks for good.

**Tests.** `archive::tests::buckets`, `a_folder_that_has_gone_is_not_taken_for_one_that_lacks_files`, and `a_request_waits_its_turn_at_a_store_that_limits_its_rate_but_not_at_one_that_is_away`.
The audit's bucket now says `NoSuchKey`, as S3 does, so that its stories make as many requests as before.

**Cost.** A server whose 404 lacks `NoSuchKey` gets one listing for each missing file. One that gives no `ETag` with a file cannot be used. A prefix with such letters costs one listing at each opening.
