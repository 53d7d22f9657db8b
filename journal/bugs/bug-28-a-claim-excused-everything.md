# Bug 28: after a `claim`, lost segments were never reported

**How it showed.** A cluster was moved, and claimed its store, which was whole. An old segment was then lost, and `status` said that all was well.

**Cause.** A claim excused all history up to its tick. Nor did the survey look at earlier generations.

**Fix.** A claim lists the holes that the store had when it was made, and only those are passed over. The survey covers every generation. A new generation's first claim lists what
the earlier ones had lost by then, since opening one is the remedy for that.

**Tests.** `a_claim_accepts_only_what_was_missing_then_and_any_later_loss_is_told_of`, and `a_file_that_an_earlier_generation_loses_is_told_of…`.

**Cost.** Claims have a new field, which older builds ignore. A survey lists the segments twice, and reads each generation's opening.

**Review.** A new generation accepts the holes before it, and `upgrade` told of them only for a store in its folder. Elsewhere a loss went untold for good. It now tells of each
(`upgrade_tells_of_what_a_store_elsewhere_has_lost`). A file that is lost between the upgrade and the first upload is still accepted untold; `replay` finds it.

**Closed.** The cause was that an archive accepted holes, and it has nobody to tell. Now only `upgrade`, `restore` and `claim` do, each in a claim that it writes itself. An archive that claims for a new generation carries on what the last claim had accepted, and no more.
So a switch no longer accepts a loss in silence either. `a_file_that_is_lost_between_an_opening_and_the_first_upload_is_told_of` was expected to fail, and `a_loss_that_an_operator_has_accepted_stays_so_in_such_a_generation` is new.
The test of an earlier generation's losses now claims as `upgrade` does, and asserts the same. The cost is one `claim` for an old hole, if `upgrade` is killed before its claim and is not run again.

**With a copy on each machine.** An independent test of the operator's tools showed the switch's silence too, and that there a later loss of an earlier generation's file was never told. Such a copy counted holes only in the latest generation, as a restored world's machines need not have the others.
A claim now names the first generation that has had the store, and holes count from there. The test is `a_machines_own_copy_tells_of_a_loss_in_any_generation_that_has_had_it`. The cost is that `upgrade --anew` no longer silences such a hole: `claim --data` or a prune does.

## `claim --data` for a new generation

An independent test found that this claim forgot the holes that had been accepted, so `status` exited 1 until a second one. It began with no holes, where an archive's own claim carries them on. Now it does too.
The test is `an_accepted_loss_stays_so_when_an_operator_gives_the_store_to_the_next_generation`.
