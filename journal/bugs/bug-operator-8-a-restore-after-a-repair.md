# A world that was restored after a `repair` never started

**Found.** By an independent test of the operator's tools. `restore` exited 0, and every machine ran, but no tick was final.

**Cause.** `repair` saves `is_pending` in the file. Only the machines' `moves.json` had the confirmation, and those were lost with the disks. A pending replica waits for trusted teammates, and at a cold start they need it as a witness.

**Fix.** `restore` clears the flag, as a new generation lets no old process in. It also puts the moves in each replica's folder, where a machine reads them as it starts.

**Not taken.** To clear the flag in the operator's file alone would leave machines that kept their own files as stuck as before.

**Cost.** One small file in each replica's folder, if anything has moved.

**Tests.** `a_world_that_is_restored_after_a_repair_starts_with_the_files_that_its_machines_have`.

## The same in `upgrade` and `claim`

An independent test of the fix found two more tools that went by the file alone.

| How it showed | Fix | Test |
|---|---|---|
| An upgraded world did not start on machines with fresh data folders | `upgrade` settles and encloses the moves, as `restore` does | `repair::a_world_that_is_upgraded_after_a_repair_starts_with_the_files_that_its_machines_have` |
| `claim --data` on a spare said that no archive had run there | It follows that machine's moves | `the_copy_of_history_on_a_spare_can_be_claimed_with_the_spares_own_file` |
