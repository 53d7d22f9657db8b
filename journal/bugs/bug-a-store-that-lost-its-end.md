# `restore` and `replay` took a store that had lost its end for whole

**Found by** an independent test of the core.

**How it showed.** A store lost its last segments. `restore` called the history whole and dropped a confirmed ban, though later doubles and checkpoints had it. `replay` exited 0.

**Cause.** Both took the last segment for the end. A double counted only if the file before it was there, so one lost segment without a double hid all later ones. No checkpoint past the last segment was looked at.
Only `replay --calls` and `--events` looked further, by checks of their own.

**Fix.** `archive/end.rs` has one rule, for `restore`, `replay` and its lists. A double past the last segment shows a loss, and so do two checkpoints. One checkpoint shows a loss or an unfinished upload.

| Past the last segment | `restore` | `replay` |
|---|---|---|
| A double, or two checkpoints | Takes it for a hole: goes on from the next checkpoint, and through the doubles after that. Of what it cannot reach, it keeps the calls that stand alone, and says how far history went | Exits 1 |
| One checkpoint | Ends with the segments, keeps such calls from the checkpoint's record, and says so | Says so, and exits 0 |

A double that follows a lost file stands in if it is of the latest generation, and no sound file contradicts it or a double that leads up to it.

**Rejected.** Going on from a single checkpoint. An upload writes that first, so any kill can leave one, and the restored history would have a hole that `replay` cannot pass.

**Tests.** `a_restore_reaches_the_end_though_more_segments_are_lost_than_have_doubles` and the two after it, `doubles_that_go_on_from_another_courses_beyond_the_end_stand_in_for_nothing`, and `replay_and_restore_agree_that_a_store_has_lost_its_end` on the program.

**Cost.** Up to thirteen more reads. `replay` exits 1 for a copy that was taken while the show ran, if it has a double without its segment.
To go back on purpose, the later checkpoints must be deleted with the segments and doubles. A store that has lost all three still [cannot tell](bug-q7-a-short-list-of-calls.md#why-a-bare-store-cannot-tell).
