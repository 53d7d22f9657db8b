# Bug 31: idempotency keys were kept by count

**How it showed.** A retry with the same `Idempotency-Key` acted twice, 15 s and 8,000 other calls later.

**Cause.** The control group remembered the last 5,120 calls, and the operator's are not metered.

**Fix.** It also remembers every call of the last 1,350 seals, which take 45 s, with an index by key. With 100,000 of those, further calls wait and then fail, and nothing is forgotten.

**Test.** `a_retry_has_no_second_effect_for_thirty_seconds_however_many_calls_come_between`.

**Cost.** A new field in the control group's snapshots, which are larger during a flood of calls.

**Review.** Read only. Nothing was found.
