# M2: `upgrade` took the folders that the last upgrade had left behind

**Found by** an independent test.

**How it showed.** With a copy of the history on each machine, an operator forgot to gather the folders before a second `upgrade --take-over`. It exited 0, and the venue went on without a ban that all three copies had.

**Cause.** Old logs are found by holding them against the store, and the operator's machine has none of the copies.

**Fix.** `--take-over` says that the folders have been gathered from the live cluster. So unless the store is shared, or the cluster can run only on this computer, it refuses if every control replica's folder is still bound for a machine and has never run.

**Test.** `upgrade_refuses_to_take_over_with_folders_that_were_left_behind_when_they_were_carried`.

**Cost.** Two upgrades in a row need a start in between. Folders that were gathered once, and used after the cluster had run again, still pass: the archives then open a branch, and `status` exits 1.
