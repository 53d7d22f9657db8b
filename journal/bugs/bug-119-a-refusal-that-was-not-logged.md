# Bug 119: a call that was refused with 409 or 412 was not recorded, and its retry took effect

**How it showed.** Found by a review, from reading. An unban that was held up behind a ban got 409. Sent again with the same `Idempotency-Key`, it got 200 and undid the ban. The record did not have the refused call.

**Cause.** The fixes of bugs [2](bug-02-a-late-call-undoes-a-confirmed-one.md) and [3](bug-03-two-changes-to-the-venue.md) refused a call by leaving it out of the log, and only the log remembers keys.
So did a director that found a change to the venue cluttered, even if that key had been answered with 200 before.

**Fix.** Such a call is logged with its refusal, and without its venue or set list. Only one whose director has given up is still left out, as that has had no answer. So every director's copy of a call gets the same answer,
and our client no longer waits to see whether another's was logged.

**Tests.** `a_call_that_the_leader_refuses_is_recorded_and_its_retry_gets_that_answer_from_any_leader` and `a_change_that_its_director_now_finds_cluttered_still_gets_its_first_answer`.
The simulator's oracle took any record of a held-up call for one that had acted. It now passes a record that says it was refused. And the test that no pile of blocks reaches the log now expects its refusal to.

**Cost.** A field in the control group's entries, and a kind of refusal.

**Review.** On real processes, a 412 and a 409 stayed their key's answer through other directors, and the 409 after a restart of every part. Refused ticket keys did not hold after a `restore`, and four barriers that were added at once came once each. The cluttered venue was only read.
