# `status` said nothing of a standby without its store, or of directors that differ

**Found by** independent tests, as leads.

**How it showed.** An archive that stood by and could not reach the store looked well until it had to take over. Directors compared digests only to log a checkpoint, and no operator was told if one differed.

**Cause.** A standby has nothing to write. Two directors that agree are enough for the log.

**Fix.** `status` has each archive read the store's claim, and warns of one that fails, hangs or finds no history. Each director shows its digests of the last five checkpoints, and `status` exits 1 if two differ for one tick. A digest covers all ticks before it.

**Tests.** `status_names_an_archive_that_stands_by_and_cannot_reach_the_store` and `a_director_whose_digest_differs_is_named_and_one_that_is_only_behind_is_not`.

**Cost.** A few requests to the store for each `status`, and up to 3 s if it hangs.

**What is left.** It only reads, so it does not show a missing right to write. No metric or alert has either finding.
