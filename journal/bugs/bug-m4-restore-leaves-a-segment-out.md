# Bug M4: `restore` called history whole, and left its last segment out of the copy

**Found by** an independent test of the operator's tools.

**How it showed.** `upgrade` was killed when the store had its last, short segment, and not yet the opening. `restore` said "whole up to tick 380", and its copy ended at 360, without the record of a ban.

**Cause.** A short segment is named for the next multiple of 60. The copy, and the search for files that are no part of it, compared that name with the last tick.

**Fix.** Both ask one function what the last file of a kind may be named for.

**Test.** `a_restore_copies_the_short_segment_that_a_killed_upgrade_has_left`.

**Cost.** None.
