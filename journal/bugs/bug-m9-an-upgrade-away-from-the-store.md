# Bugs M9 and U20: `upgrade` took a folder for the store, and a failed lock for a lock

**Found by** an independent test of the operator's tools (M9), and by the review of bug 208 (U20).

**M9.** With `archives = 1` and the default store, the parts were gathered and upgraded as the runbook says. The last ticks, with a confirmed ban, went to a new `history/` in the gathering folder. The archive then stored nothing more.

**Cause.** If all archives have one host, the store beside the cluster's file was taken for theirs, wherever that file had been carried. Their outboxes were emptied into it.

**Fix.** `upgrade` delivers only to a store that reaches as far as the log says, of a cluster that is all on one host. Otherwise the outboxes stay, it says so, and the archives deliver them when they start, as with a copy on each machine.
We first thought of refusing, but the runbook would then have no way for such a cluster.

An outbox also passed any stray file, such as `.DS_Store`, on to the store. It now gives only files of history.

**U20.** Every error of the store's lock but "held" was ignored, so `prune` could run during an `upgrade`. Now either refuses. Only `prune` goes on where the file system has no locks at all, as `upgrade` refuses there.

**Tests.** `an_upgrade_away_from_the_archives_store_leaves_them_the_end_of_history_to_deliver`, `an_outbox_gives_a_store_only_files_of_history` and `a_store_whose_lock_fails_is_not_taken_for_locked`.

**Cost.** Such a cluster's store gets the end of the old history only when its archive starts.
