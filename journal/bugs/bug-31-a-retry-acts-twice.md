# Bug 31: a retry with the same key acted twice

**How it showed.** An unban was sent again with its `Idempotency-Key`, seconds after `upgrade`. It acted again, and undid a newer ban.

**Cause.** Keys are remembered in the record of calls, which a generation did not inherit.

**Fix.** `upgrade` carries the record over with the rest of the state ([bug 10](bug-10-answers-across-generations.md)), and `restore` has it from the register and the tick events ([bug 4](bug-04-restore-past-a-rotten-file.md)).

**Tests.** All of `processes/continuity.rs`, and the story `retry-with-a-key`.

**Cost.** None of its own.

**Review.** The test that first showed it passes unchanged. A review read how the record and its index are rebuilt from a register and from a log of e83258b, and found no fault.
A second retried a venue, an unban, a cue and the doors after two upgrades, and after a prune and a restore. Each got its first answer, and undid nothing.

## Idempotency keys were kept by count

**How it showed.** A retry with the same `Idempotency-Key` acted twice, 15 s and 8,000 other calls later.

**Cause.** The control group remembered the last 5,120 calls, and the operator's are not metered.

**Fix.** It also remembers every call of the last 1,350 seals, which take 45 s, with an index by key. With 100,000 of those, further calls wait and then fail, and nothing is forgotten.

**Test.** `a_retry_has_no_second_effect_for_thirty_seconds_however_many_calls_come_between`.

**Cost.** A new field in the control group's snapshots, which are larger during a flood of calls.

**Review.** A review read what is compared when a key comes again, and found [bug 106](bug-106-another-venue-under-a-used-key.md). A retry's own effect, the index and its limits held.
