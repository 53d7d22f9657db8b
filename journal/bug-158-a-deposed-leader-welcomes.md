# Bug 158: a deposed control leader welcomed a session that had ended (partly open)

**How it showed.** The control leader is paused, a player leaves under its successor, and the old one wakes and reads a hello of that session first. It admitted it. The player would be sent `Welcome` after `Left`, and `Absent` for every input, until the gate's next roll, within 3 s.
By reading, it could also tell `Banned` to a session that began after the ban was lifted. Suspected by a tester, from reading, and shown in the log's own tests.

**Cause.** What a leader's state knew of a session, it told at once. Only "unknown" waited for a commit.

**Fix.** A leader whose last tick began over 500 ms ago answers only after a commit, unless the venue waits, when none is coming.

**Test.** `a_leader_that_wakes_from_a_pause_welcomes_no_session_that_has_ended_meanwhile`.

**Cost.** While the control group is that far behind, a resume waits for its next entry.

**Still open.** For 0.4 s after its last entry, or while it believes that the venue waits, a deposed leader still answers. To make every resume wait for a commit would add a tick to each change of gate, which far players cannot spare (bug 87), and would leave them unanswered in a wait.
`a_leader_that_has_only_just_been_deposed_welcomes_no_session_that_has_ended` is expected to fail.

**Review.** On real processes, resumes were answered within 0.2 s with no fault, and with the shard, the directors or the control leader dead, as before. 48 sessions left while the leader was paused, and resumed as it woke: all were told `Left`.
So were 24 before the fix, so that run shows only that nothing is broken. The bug itself was not seen there.
