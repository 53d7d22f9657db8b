# The feed took a cursor of one restore for one of another

**Found by** an independent test.

**How it showed.** A reader followed a restored world, and the world was then restored again from another backup. The reader's cursor was taken for one of the new history.
They were given empty pages, or sent back to where the *new* restore had forked, and so never got the events between the two backups' ends.

**Cause.** A cursor named its generation by number, and each restore from one history gives the same number. Ticks tell a lost cluster from its restore, but not one restore from another.

**Fix.** After a restore a cursor also names it: the last tick that it kept, and that of its opening. A history that has not been through that restore answers 410, with the last place that both have.
Both ticks follow from the generations' spans, which a prune keeps, so nothing new is stored.

**Rejected.** The hash of the generation's opening. A prune deletes that file, and a hash does not say how far to go back.

**Test.** `a_reader_of_one_restore_who_does_as_told_by_another_ends_with_that_ones_events`.

**Cost.** A restored world's cursors are 26 characters longer.

**Later.** A cursor named only its last restore, and that only by its ticks. [Branches of history](../branches-of-history.md#cursors) tells how both were mended.
