# Bug 28: after a `claim`, lost segments were never reported

**How it showed.** A cluster was moved, and claimed its store, which was whole. An old segment was then lost, and `status` said that all was well.

**Cause.** A claim excused all history up to its tick. Nor did the survey look at earlier generations.

**Fix.** A claim lists the holes that the store had when it was made, and only those are passed over. The survey covers every generation. A new generation's first claim lists what
the earlier ones had lost by then, since opening one is the remedy for that.

**Tests.** `a_claim_accepts_only_what_was_missing_then_and_any_later_loss_is_told_of`, and `a_file_that_an_earlier_generation_loses_is_told_of…`.

**Cost.** Claims have a new field, which older builds ignore. A survey lists the segments twice, and reads each generation's opening.

**Review.** A new generation accepts the holes before it, and `upgrade` told of them only for a store in its folder. Elsewhere a loss went untold for good. It now tells of each
(`upgrade_tells_of_what_a_store_elsewhere_has_lost`). A file that is lost between the upgrade and the first upload is still accepted untold; `replay` finds it.
