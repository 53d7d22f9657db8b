# Bug 34: the record of calls was empty after `upgrade` or `restore`

**How it showed.** `operate calls` and the console listed nothing from before.

**Cause.** It was not among the parts of the state that a generation opened from.

**Fix.** That of [bug 31](bug-31-a-retry-acts-twice.md). The record also outlasts `prune`, as it is in every register.

**Tests.** All of `processes/continuity.rs`, all of `log/tests/generations.rs`, and the stories' check `calls_are_listed`.

**Cost.** The record is in each of history's checkpoints.

**Review.** After two upgrades, and after a prune and a restore, a review found both earlier changes to the venue listed. At its limits the register is still far below the largest message between parts.
