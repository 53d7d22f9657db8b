# Bug 89: one pull read a whole wait, on the thread that syncs

**How it showed.** After a wait of ten minutes, one pull for one tick read 60,416 entries in one job. The replica synced nothing meanwhile, and the asker went on to the next replica.

**Cause.** A tick's first inputs can be logged before a wait and its seal after it, with all the wait's refusals in between. A job read until it found the seal.

**Fix.** A job reads one slice, of a megabyte or 512 entries, and the next queues behind any write. The bookmarks also note each long run of entries that are about no tick, and the reader skips those. Both hold for tick events too.

**Test.** `one_pull_for_a_tick_from_just_after_a_long_wait_does_not_read_the_whole_wait`. **Cost.** 16 bytes of memory for each wait that is still in the log.

**Review.** Without the skipping of waits the test fails. The rest was read only.
