# Bug 127: `replay`, `restore` and `prune` took a stale `DIR/history` for the cluster's store

**How it showed.** Found by a check of the operators' commands. After a move to a shared store, `replay DIR --calls` listed no new call, and `restore --store DIR` lost a confirmed ban. Both exited 0.

**Cause.** They took `DIR/history` whenever it held files, and never read `store` in `DIR/cluster.toml`.

**Fix.** A folder with a `cluster.toml` stands for the store that this names. `prune` deletes nothing outside the folder that it is given, as that may be a backup of production: it says which store to name.

**Test.** `a_clusters_folder_stands_for_its_store_and_not_for_a_copy_that_was_left_in_it`.

**Cost.** To read such a copy, name `DIR/history` itself.

**Review.** The case that showed it now passes. But a review found that the fix let `restore --store BACKUP --take-over` take over the store that the backup's file names, and so shut production out. And `prune DIR` refused a `history` that is a symbolic link to another disk.

**Since the review.** `restore --take-over` refuses a store outside the folder, as `prune` does. Without `--take-over` it says which store it reads. The same test holds both.
A `history` that is a symbolic link must still be named, as a copy of the folder has the same link.

**Review of that.** The first case and the backup's both pass on real processes: production's store is untouched, and its history goes on. A take-over of an S3 store that is named itself still works. The test only gained assertions.

**Third fix.** `prune DIR` follows such a link if the folder has run where it is, and its cluster has the store's claim. A copy has neither. And `replay` says when it reads a store outside the folder, as `restore` does.
The test is `a_history_that_is_a_link_is_pruned_by_its_clusters_folder_and_not_by_a_copy_of_that`.

**Review** of the third fix, on real processes. `prune` follows the link for the cluster's own folder, and refuses a copy, also one that has run. `replay` of the copy says which store it reads. Both earlier cases still pass. No test was eased.
