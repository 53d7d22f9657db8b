# Bug 31, across generations: a retry with the same key acted twice

**How it showed.** An unban was sent again with its `Idempotency-Key`, seconds after `upgrade`. It acted again, and undid a newer ban.

**Cause.** Keys are remembered in the record of calls, which a generation did not inherit.

**Fix.** `upgrade` carries the record over with the rest of the state ([bug 10](bug-10-answers-across-generations.md)), and `restore` has it from the register and the tick events ([bug 4](bug-04-restore-past-a-rotten-file.md)).

**Tests.** All of `processes/continuity.rs`, and the story `retry-with-a-key`.

**Cost.** None of its own.

**Review.** The test that first showed it passes unchanged. A reviewer read how the record and its index are rebuilt from a register and from a log of e83258b, and found no fault.
