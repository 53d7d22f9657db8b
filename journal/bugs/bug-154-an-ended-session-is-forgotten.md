# Bug 154: an ended session's seat went silent after 10 s

**How it showed.** A client whose line stalled for 13 to 25 s after its session had ended got no answers, and no `Close`, on a connection that stayed open. And a join that had been told `Banned` was welcomed, in the same session, once the ban was lifted. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** The seat was forgotten after 10 s, and its connection closed 30 s later. A join of a banned player is refused by the gate, and the log never hears of it.

**Fix.** For the first: a seat that may be owed answers is kept until its connection would be closed.

**Test.** `a_seat_that_has_left_is_answered_for_as_long_as_its_connection_stays_open`.

**Cost.** Such a seat is kept for 41 s, not 10.

**Review.** In the script that showed it, inputs that were sent again up to 20 s after the ending were answered.

## A hello that a ban has refused

**Fix.** A gate passes every hello of a banned player to the log, and refuses only a standby by itself. The leader logs the session as turned away, which for a banned player means `Banned`, so no entry has a new shape.
That gives them no more way to write to the log than any ticket does at closed doors: 128 endings in two minutes.

**Tests.** `a_session_that_was_told_of_a_ban_stays_ended_once_that_is_lifted_and_a_new_one_is_let_in` in the log, and `a_session_that_was_refused_for_a_ban_stays_ended_once_the_ban_is_lifted` in the gate.

**Cost.** A banned player is told so only after a commit, and not while the venue waits. They are served nothing meanwhile. Their refusals count towards `TooOften`.

**Review,** of the ban. On real processes, fans and spectators who had been told `Banned` were told so again after the unban, and a new session was let in. Before the fix they were welcomed. Sessions that had left, or been removed or replaced, kept that ending through a ban.
The cost was seen too: a banned player who began 135 sessions in a few seconds got no answer from the 129th on, nor just after the unban. The gate's rig now knows of bans, so its test of a banned spectator no longer shows what the gate does alone.

What the gate does alone is now shown by `a_banned_spectator_is_served_no_more_while_the_log_tells_no_ending`.

**A story followed.** A banned hello now waits for the log, so another hello of that player can displace it. Two operators' stories knock with the numbers of bots that are coming back, and once took `Displaced` for a lost ban. Their knock now reconnects, as the protocol says, and still needs `Banned`.
