# Bug 120: one bad sector, and `restore` refused the whole store

**How it showed.** Found by a review, from reading. With one old file whose reads fail with `EIO`, `restore` failed, though it goes on past one whose bytes have rotted.

**Cause.** Every failure to read was taken for a store that cannot be reached.

**Fix.** A file counts as damaged if the disk fails it twice (`EIO`, `EBADMSG` or `EUCLEAN`) while the store can still be listed. That holds for every reader. `restore` leaves it out of its copy, and names it.
Any other failure, such as a lack of rights or a bucket's 500, can be put right, so `restore` still refuses and loses nothing.

**Test.** `a_restore_goes_on_past_a_bad_sector_but_not_past_a_file_that_it_may_not_read`.

**Cost.** None.

**Review.** A review made reads fail on a real store. `restore` went on past `EIO` in the first, an early and the last segment, and in a checkpoint. It refused for `ESTALE`, for `ETIMEDOUT`, and when every file failed.
