# Bug M5: `upgrade` deleted the operator's folder called `scratch`

**Found by** an independent test of the operator's tools.

**How it showed.** A world's folder had a `scratch/` with a backup in it. After `upgrade` its 28 files were gone, with exit 0 and no word.

**Cause.** The draft has a second name for everything in the folder. `upgrade` read logs by way of `scratch` in the draft, and then removed that.

**Fix.** It works in the draft's `parts/`, which it has just made itself. Three more of the kind were found by reading, and mended:

- A file that was written into the old folder after the draft had been filled went with that folder. The exchange is now refused.
- An older `parts.generation-N` made the upgrade fail. The old disks now get a name that is free.
- `restore` deleted whatever `history/` had beyond its source, if `parts.draft` was there. It now deletes only a checkpoint, an opening or a claim of the generation that it is making, and refuses anything else.

**Rejected.** A rarer name, which is the same bug less often. `TMPDIR`, which is one more place that can be missing or full.

**Tests.** `upgrade_keeps_whatever_else_is_in_the_folder`, `a_file_that_is_written_after_the_draft_was_filled_is_not_deleted_with_the_old_folder` and `a_restore_that_was_cut_short_deletes_no_history_that_it_did_not_write`.

**Cost.** One more walk through the folder.
