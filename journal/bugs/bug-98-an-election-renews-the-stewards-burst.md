# Bug 98: an election renewed the stewards' burst

**How it showed.** In the audit's `a-steward-floods`, on a busy computer, a thief made 592 bans in a little over 6 s. The limit is 50 a second after a burst of 200.

**Cause.** The lead had changed twice, and each leader began with a full token bucket.

**Fix.** A new leader's bucket begins with five tokens.

**Test.** `an_election_earns_stewards_no_new_burst`.

**Cost.** For 4 s after an election, stewards have less than their whole burst.

**Review.** Read only. Nothing was found.
