# What `upgrade` and `restore` had deleted came back after a power cut

**Found by** a review of what the operator's tools sync.

**How it showed.** In a test that notes what each sync covers. `.NAME.upgrading`, which has a second name for each key, was still in its parent's last sync. `parts/` was not synced after `unfinished-restore` went, which can hold a ticket key.

**Cause.** Neither removal was followed by a sync of the folder above.

**Fix.** Both are. If that sync fails after a restore, it only warns, as the world is whole and a second run would find nothing to finish.

**Tests.** `a_power_cut_does_not_bring_back_the_folder_that_an_upgrade_has_deleted` and `nor_the_note_that_a_restore_is_unfinished`.

**Cost.** One sync each.
