# Bug 159: a session that had left was told another ending at another gate (partly open)

**How it showed.** Of 477 sessions, 3 were told `Left`, and at an old seat on another gate `Replaced` or `Removed`. Found by a tester who held a record of requests against every promise, on real processes. It was not repeated there.

**Cause.** Only the gate that passed a leave on was told of it. The others learnt at their next roll, up to 3 s later, and meanwhile ended the seat by what they saw: a steward's removal, the same spectator's next session, or a body that had gone.

**Fix.** The control leader tells a leave at once to every gate whose rolls have named the player.

**Test.** `a_leave_is_told_at_once_to_every_gate_that_seats_the_player`.

**Cost.** A leave is answered two or three times.

**Still open.** A seat that is under 3 s old may be in no roll, and a reply may be lost. A gate must end a removed player's seat within a second, and say why, even with no leader to ask. To tell every gate of every leave would cost the leader 60 answers for each, as a full house goes home.
Both endings say that the session is over, and its inputs get the same answers. `a_gate_that_has_missed_a_leave_gives_the_session_no_other_ending` is expected to fail.

**Review.** On real processes, ten spectators with seats at two gates left, and came again at once. Before the fix all ten old seats were told `Replaced`. With it they were told `Left`, in two runs, and no new session was ended. Fans were told `Left` both before and after.
