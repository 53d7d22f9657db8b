# M4 and R7: `when_full = "prune"` made no room

**Found by** an independent test.

**How it showed.** After a trial had stored 80 s in a branch, nothing was pruned and the disk filled. On a disk that ran out of inodes with 76% of its bytes free, the same.

**Cause.** A branch kept its past if its last file was newer than the segment to be deleted, and neither date ever changes. Free space was counted in blocks only.

**Fix.** For want of room the live history is cut whatever other branches there are. They keep their own files, checkpoints included, until the cut passes their date. Pruning by age still spares a young branch's past.
A disk's free space is now the smaller of its two shares, of blocks and of inodes, for the pruner, the copies and the alerts alike.
An archive that started beside a full shared store never pruned it either (BO2), as it learnt that its line was live only by writing. It now also wakes the pruner after a failed first upload, and that checks the claim for itself. Only the real processes' case shows this.

**Test.** `a_younger_branch_does_not_keep_the_live_history_from_making_room_and_keeps_its_own_files` and `history_goes_on_being_stored_on_a_disk_that_has_far_more_blocks_than_inodes`.

**Cost.** Such a branch can then be replayed only from its own checkpoints.
