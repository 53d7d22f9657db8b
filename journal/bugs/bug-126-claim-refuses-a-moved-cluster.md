# Bug 126: `claim` refused a moved cluster its own store for good

**How it showed.** Found by a check of the operators' commands. The control replicas stopped between an upload and its logging, and the folders were moved. `claim` then said that the store held another history, and nothing was archived again.

**Cause.** Any segment beyond what the log had heard of was taken for another course's. Up to 16 can be the cluster's own.

**Fix.** With no more than those, `claim` lends the store to the cluster for up to 15 s. Its archives compare the files with their own, as always, and write nothing if any differs. If they get past them the claim is made.
Otherwise the store goes back to whoever had it, and `claim` fails.

**Test.** `a_moved_cluster_gets_its_store_though_its_last_upload_was_never_logged_and_an_old_backup_does_not`.

**Cost.** A mistaken `claim` for a backup that is under 32 s behind holds up production's archives for 15 s. If it is killed meanwhile, production needs a `claim` of its own, and `status` says so.

**Review.** The case that showed it now passes. A mistaken `claim` for a backup a few seconds old was refused, and live production got its store back, with a history that replays. A `claim` that is killed meanwhile was not tried.
