# Bug 102: a backup that was tried out wrote to production's store

**How it showed.** The test of a backup that is tried out failed once, on slow disks. By hand it was enough that the backup had ticks which were not stored yet: the copy added three segments.

**Cause.** A copy gets a name of its own when its first leader logs its start. Before that its replicas serve the cluster state that is on their disks, which has the original's name. An archive
that had a backlog stored it at once, under the original's claim.

**Fix.** An archive that knows its cluster for a copy writes nothing to a store outside its folder until the name has changed. Then the claim refuses it, as before.

**Test.** `a_backup_that_is_tried_out_leaves_productions_store_alone_until_an_operator_gives_it_that` now makes its backup with a backlog.

**Cost.** If most control replicas were moved and one was not, an archive that was moved too may wait until it is restarted, and says so.

**Review.** A review tried out a backup without its archives' folders. An empty folder is no copy, so in the third of four trials the archives added four segments to production's store. A part with an empty
folder now goes by what most control replicas say of theirs (`a_part_with_an_empty_folder_knows_a_copy_by_its_control_replicas`), and four more trials added nothing.
A second review only read this, and found nothing.
