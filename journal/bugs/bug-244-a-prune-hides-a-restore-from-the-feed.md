# Bug 244: a prune hid a restore from a reader of the feed

**Who found it.** An independent test of the connectors, by reading.

**How it showed.** In a test. A reader has events up to tick 400, a restore goes back to 300, and history is pruned past the restore before the reader is back. They were told only to go on from the cut, and so kept events that had been undone.

**Cause.** Only a generation's opening says where the one before it ended, and a prune deletes that.

**Fix.** A prune's opening keeps the first and last tick of each generation that it deletes, with those of earlier prunes. The feed holds a cursor against these first.

**Rejected.** Telling every reader of an earlier generation to undo: after an upgrade there is nothing to undo, and after a restore nothing would say how far.

**Test.** `a_reader_is_told_what_a_restore_has_undone_though_that_has_been_pruned_since`.

**Cost.** Format 6's `Cut` has one more field, of a few bytes for each generation. A cut that an older build made lacks it, and hides what lies before it as it did.
