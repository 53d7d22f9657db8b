# Bug 32: a deposed leader answered reads

**How it showed.** A control leader that was cut off or had been paused listed old bans, also to a token that had been dismissed. A console showed that token the board for 3 s more.

**Cause.** Reads were answered from the leader's state at once, and the console remembered tokens.

**Fix.** A read waits for the commit of an entry that was proposed after it came. The console asks the log about the token for every request.
An unknown token is still refused at once, but only within 40 ms of proposing an entry that was committed, so that strangers cause next to no entries.

**Tests.** `a_leader_answers_no_read_until_it_has_shown_that_it_still_leads` and `strangers_cost_a_log_that_is_sealing_no_entry`.

**Cost.** A read takes two commits, and fails while the control group cannot commit. Reads cause at most 250 empty entries a second.

**Review.** Five times a review paused the leader and a director, dismissed a steward and banned a player elsewhere, and had reads wait at that director. The steward got 401, and the list had the ban.
