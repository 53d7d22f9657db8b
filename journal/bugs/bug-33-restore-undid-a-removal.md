# Bug 33: `restore` undid a removal

**How it showed.** A player was removed in the last three ticks that the store had. After `restore` they had their body, also behind closed doors.

**Cause.** A body goes some ticks after the call, and `restore` waited for that event.

**Fix.** `Residents::follow` parts with the body at the call, as the control group does.

**Tests.** `a_history_that_ends_in_any_tick_has_the_residents_that_the_control_group_had` compares the two in every tick. The story is `removed-as-history-ends`.

**Cost.** None.

**Review.** Read only, against what the control group does for each kind of call. Nothing was found.
