# A partner said `ShownOut` to a session that was then welcomed

**Found by** [a record of hedged inputs](../a-record-of-hedged-inputs.md#the-checker-reviewed).

**How it showed.** A player was banned for one tick while their join was held. Their partner said `ShownOut`, and their gate then welcomed them.

**Cause.** A ban makes a partner ask the log outright, so that the refusal is logged. If the ban has been lifted by then, the log knows no such session, and the partner passed that on as an ending.

**Fix.** A partner that keeps a newcomer's seat takes "unknown" for no news, and goes on waiting. The log never says that of a player who is banned.

**Test.** `a_newcomers_partner_does_not_end_a_session_that_the_log_has_yet_to_hear_of`. The race itself has not been played again on real processes.

**Cost.** None.
