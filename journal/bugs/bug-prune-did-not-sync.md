# A power cut could undo `prune`'s steps out of order

**Found by** an independent test.

**How it showed.** `prune` synced no folder after deleting from it. After a power cut, old segments could be back while the opening that they follow stayed deleted.

**Cause.** A store in a folder synced what it wrote, but left deleting to `object_store`, which does not sync.

**Fix.** It syncs each folder that it has deleted from before it answers. That covers `upgrade` and `restore` too.

**Test.** `a_power_cut_brings_back_no_file_that_has_been_deleted`.

**Cost.** One sync for each batch of deletions.
