# Bug 106: another venue under a used key was confirmed, and not made

**How it showed.** A review sent two different venues with one `Idempotency-Key`. Both got 200, and the second had no effect. Any other kind of call gets 409. So it was with two set lists of the same length.

**Cause.** The record of such a call has only a few words, which were all that was compared.

**Fix.** The record also has a hash of the call. It reads as before.

**Test.** `another_venue_under_a_key_that_has_been_used_is_not_confirmed`.

**Cost.** A new kind of record in history, at the end of `Action`. A record of e83258b has no hash, and is compared by its words.

**Review.** Another venue under a used key still got 409 after two upgrades, and after a prune and a restore.
