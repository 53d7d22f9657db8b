# Bug 159: a session that had left was told another ending at another gate

**How it showed.** Of 477 sessions, 3 were told `Left`, and at an old seat on another gate `Replaced` or `Removed`. Found by a check that held a record of requests against every promise, on real processes. It was not repeated there.

**Cause.** Only the gate that passed a leave on was told of it. The others learnt at their next roll, up to 3 s later, and meanwhile ended the seat by what they saw: a steward's removal, the same spectator's next session, or a body that had gone.

**Fix.** A gate never names an ending. When it sees that a session is over it stops serving the seat at once, goes on answering its inputs, and asks every control replica how it ended (`gate::sessions::untold`).
Any of them can tell, so a ban needs no leader. The leader also tells a leave at once to every gate whose rolls have named the player.

**Tests.** `a_gate_that_has_missed_a_leave_gives_the_session_no_other_ending`, `a_removed_player_is_served_no_more_and_gets_answers_while_the_log_has_yet_to_tell_their_ending`,
`any_replica_tells_how_a_session_ended_and_only_the_leader_that_it_is_unknown` and `a_leave_is_told_at_once_to_every_gate_that_seats_the_player`.

**Cost.** Such a seat is told its ending a round trip later, or up to 50 ms if the gate has just asked, and not while the gate hears no replica. A leave is answered two or three times. Two new messages, in inner protocol 8.

**What failed.** Telling the leave to those gates was the first fix. A seat that is under 3 s old may be in no roll, and a reply may be lost.

**Review,** of the first fix. On real processes, ten spectators with seats at two gates left, and came again at once. Before the fix all ten old seats were told `Replaced`. With it they were told `Left`, in two runs, and no new session was ended. Fans were told `Left` both before and after.

**Review,** of the second fix. On real processes, 36 sessions with seats at two gates left within 60 ms of a ban, a removal or a takeover. Before the fix 7 were told two endings, and with it none. The gate's rig answers its question with no delay, which a real log does not.
