# Bug L3: `upgrade` undid a write that then landed; and `restore` had no one commit point

**Found by** an independent test of the libraries that Quayside relies on, and by a sweep that killed `restore` at each system call.

**How it showed.** The write of an opening to S3 was answered 504, and landed 2 s later. `upgrade` had meanwhile deleted the files before it, and put the old folder back. The history could no longer be upgraded, replayed, restored or added to.
`restore`, killed after it had renamed `parts` into place, lacked its keys or its copy's claim, had not said what was lost, and refused a second run.

**Cause.** A write that had failed, and whose file was not there, was taken for one that never would be. And both tools did things after their commit point that nothing recorded.

**Fix.** Nothing is taken back from a bucket. It is tried first with a file of the same size that no reader looks at, so one that is full or refuses us still changes nothing. After the exchange the files are offered for 5 s.
What is then missing stays in the archives' outboxes, and a second `upgrade` delivers it, as the archives do. A folder answers a write once and for all, so there [the undoing](bug-68-the-store-is-refused-for-good.md) stays.
A failure to sync the exchange undoes it, and a failure to print no longer makes a finished upgrade abort.

`restore` now writes its claim before the rename. Its report and its new ticket key go into the folder that is renamed, and a second run with the same store finishes from those.

**Rejected.** Writing to the store before the exchange: the old generation could not go on past an opening. Telling sure refusals from unsure ones by their status: the client retries, so a 403 may follow a 504.

**Tests.** `nothing_is_taken_back_from_a_bucket_as_the_write_that_failed_may_yet_land`, `a_second_upgrade_delivers_what_the_first_has_left_in_the_archives_folders` and `a_second_restore_finishes_one_that_failed_after_its_disks_were_in_place`.

**Cost.** If a bucket fails between the trial and the last file, `upgrade` exits 0 with a warning, where it was undone. Until the second run or the first start, the end of history is then only in the archives' folders.

## Two small faults of the same tools (R12)

`restore --take-over` into a folder whose empty `parts/` was a link took the store, and then failed at its last rename. It now refuses first. And `upgrade --data .` left the shell in a deleted folder with no word.
No program can move its shell, so it now says to `cd` again. The tests are `a_restore_whose_disks_cannot_be_put_in_place_does_not_take_the_store` and `upgrade_tells_a_shell_in_its_folder_to_enter_the_new_one`.

## What a test of these fixes found

A shell that was in the folder when `upgrade --data .` was killed is in the old one, under the draft's name. A cluster ran there, and the next `upgrade` removed it with its calls. Nothing now starts in a folder of that name:
`nothing_runs_from_the_folder_that_a_killed_upgrade_has_left_and_the_next_will_remove`. And a second run delivered nothing unless the folders had a location, or it had `--take-over`. It now goes by the first run's rule.

## If every archive's folder is replaced

**Cause.** The outboxes were the only copies, and an archive's folder is one that an operator may empty.

**Fix.** A fourth outbox stays in `parts.generation-N`, under the new cluster's name. A second `upgrade` delivers it if the store's history stops short of its opening, so a pruned store is not given it again.
It delivers before it checks the disks, as archives with empty folders fail that check, and get their checkpoint back only from the store.

**Rejected.** An outbox in each control replica's folder. No replica knows when to delete it, and after an outage of the store it can be large.

**Test.** `a_second_upgrade_delivers_what_the_first_has_left_though_every_archives_folder_has_been_replaced`, which was expected to fail.

**Cost.** One more copy of a checkpoint and of the last seconds, until the old disks are deleted.
