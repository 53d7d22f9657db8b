# Bug 68: the archives refused the store for good

**After a prune.** A cluster stopped between an upload and its logging, and was pruned to its end. The archive then took the prune's opening for a fork, even after `claim`.

An opening now stands for the segment that it was cut at. If the cut lies further into the upload, the archive shows by the chain of hashes that its own ticks lead there, and stores only
what follows. So that one upload always reaches the cut, an archive stays within 16 segments of what the log has heard.
Test: `history_goes_on_though_a_prune_has_cut_within_an_upload_that_the_log_never_heard_of`.

**After `upgrade` on a full store.** The end of the old history waited in the archives' folders. They were replaced one at a time, as the runbook allows, and it was gone.

`upgrade` now takes back what it wrote to the store, exchanges the folders again, and exits 2. Tests: `upgrade_is_undone_if_a_store_elsewhere_takes_only_some_of_the_old_history`, and the story
`upgrade-then-archives-replaced`. If `upgrade` is killed just then, or the store will not give a file back either, the folder is upgraded and the archives deliver the rest, as before.

**Cost.** No upgrade while the store is full. An archive that is catching up waits for a commit between its uploads.

**Review.** Undoing an upgrade could lose data in two ways. The new folder was not locked, so a cluster could start in it and then have it deleted (`nothing_starts_in_a_folder_whose_upgrade_may_still_be_undone`).
And files were taken back by name, even one that another cluster had stored meanwhile (`an_upgrade_that_is_undone_deletes_no_file_that_another_has_stored_meanwhile`). Both are mended. Not tried: a write to S3 that lands after it was given up.
