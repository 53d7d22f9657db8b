# Bug 186: a power cut just after `keys` or `restore` undid the last file that it wrote

**How it showed.** On a real ext4 that was shut down without a flush, a restored folder lacked the gates' certificate, and after `keys` one bundle had its old `cluster.toml`. Both had exited 0. Found by a check of the promises.

**Cause.** Keys and `cluster.toml` were synced, but not the folders that name them.

**Fix.** Those are synced too, and so is each folder that `init`, `keys`, `restore` or `up` makes, and a world's scenery.

**Test.** `a_power_cut_undoes_nothing_that_init_keys_or_restore_has_done` notes every name that the program makes, and fails if its folder is not synced afterwards.

**Cost.** One more sync for each key.

**Review.** The case that showed it passes on a real ext4 that is shut down without a flush: nothing that `restore` or `keys` wrote was gone or old. `init` and the scenery were only read. No test was eased, and nothing was found.
