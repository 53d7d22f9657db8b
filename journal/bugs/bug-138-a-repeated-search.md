# Bug 138: a search under a used key had fresh results, and was not recorded

**How it showed.** Found by a check of the operators' commands. A steward could watch for a player by sending one search again and again with the same `Idempotency-Key`, and the record had it once.

**Cause.** The log took it for a retry, but keeps no results, so it looked again.

**Fix.** A search takes no key, like every other read, and as the schema always said. Each is recorded.

**Test.** `a_search_under_a_key_that_has_been_used_is_recorded_again`.

**Cost.** A search that our tools put to a second director, as the first is slow, may be recorded twice.

**Review.** The case that showed it now passes. A review read the change, and found nothing.
