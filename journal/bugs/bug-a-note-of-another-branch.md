# `restore` took a longer branch's end for a loss in the branch that it was asked for

**Who found it.** `a_trial_from_snapshots_is_no_part_of_the_real_history_and_the_real_cluster_goes_on_once_it_is_named`, in 2 runs of 14 on a busy computer.

**How it showed.** `restore --branch root` said that a segment was missing, and asked for `--accept-loss`. Nothing was lost.

**Cause.** An archive notes its last segment on its own disk, and that note did not name its branch. So it was held against whichever branch was read. The test passed only while the cluster's branch was no longer than the root.

**Fix.** The note names its branch, and says nothing about another. If the store lacks that branch altogether, it still counts as a loss. So does a note of an earlier release.

**Test.** `an_archives_note_of_a_longer_branch_shows_a_loss_only_if_the_store_has_lost_that_branch`.

**Cost.** None.
