# Bug 121: a player who showed a ticket for another role lost their body, and was then turned away

**How it showed.** With the doors closed, a fan was given a performer's ticket. Their session was told `Replaced`, the new one `Closed`, and the old ticket no longer got in. So too with open doors, if the ticket named no zone of the venue. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** The old body was sent away before anything was known of the new session, which then came as a stranger.

**Fix.** The old body goes only once there is ground for the new, and the venue is not in overload. Otherwise the new session is turned away, and the old one plays on.
From then the log holds the player's place until 30 s after the old body has gone: closed doors, a full venue and an overload that has just begun do not keep them out, whoever leads.
The same holds for a body that has run out of input numbers.

**Test.** `a_player_who_changes_role_keeps_their_place_…`, `a_change_of_role_that_is_turned_away_…` and `a_place_that_is_held_…`.

**Second fix.** A check of the fix found that a player whose old session was their hundredth to end in two minutes was still turned away. A held place now passes that limit too: `a_player_who_joins_again_in_another_role_can_resume_though_the_old_session_is_their_hundredth_to_end`.

**Cost.** A field in the control group's state. In a full venue a newcomer may wait 30 s for a place that is held in vain.

**Review.** The script that showed it passes. Twelve fans changed role behind closed doors while a control replica was killed, and all got in. A full venue and overload were only read. One gap was found in the first fix: a player with exactly 99 ended sessions lost the body and was then told `TooOften`, 2 times of 2.

The script for that gap passes after the second fix. A player with 100 ended sessions is told `TooOften`, and keeps their body.
