# Bug 158: a deposed control leader welcomed a session that had ended

**How it showed.** The control leader is paused, a player leaves under its successor, and the old one wakes and reads a hello of that session first. It admitted it. The player would be sent `Welcome` after `Left`, and `Absent` for every input, until the gate's next roll, within 3 s.
By reading, it could also tell `Banned` to a session that began after the ban was lifted. Suspected by a check, from reading, and shown in the log's own tests.

**Cause.** What a leader's state knew of a session, it told at once. Only "unknown" waited for a commit.

**Fix.** Before it welcomes a session from memory, a leader asks the other replicas where their logs end, and waits until it has applied as much as a majority hold (`control::quorum_read`). That needs no clock and no entry, so it works while the venue waits.
Endings never change, and are told at once.

**Tests.** `a_leader_that_wakes_from_a_pause_welcomes_no_session_that_has_ended_meanwhile`, `a_leader_that_has_only_just_been_deposed_welcomes_no_session_that_has_ended` and `a_resume_waits_for_no_entry_even_while_the_venue_waits`.

**Cost.** A resume takes one more round trip between replicas, and waits for an entry that is being committed. Two new messages, in inner protocol 8.

**What failed.** The first fix trusted a leader whose last tick began under 500 ms ago, or whose venue waited. That left 0.4 s in which a deposed one still answered. To make every resume wait for a new entry would add a tick to each change of gate, which far players cannot spare (bug 87).

**Review,** of the first fix. On real processes, resumes were answered within 0.2 s with no fault, and with the shard, the directors or the control leader dead, as before. 48 sessions left while the leader was paused, and resumed as it woke: all were told `Left`.
So were 24 before the fix, so that run shows only that nothing is broken. The bug itself was not seen there.

**Review,** of the second fix. It was read, and nothing found. On real processes a resume took 30 ms, as before: with no fault, with a follower paused, with the leader dead, and while the venue waited. With the whole shard and a control replica dead it took 0.5 s, which by reading is [bug 22](bug-22-most-disks-are-old.md)'s hold. The bug itself was not staged.

A case with a dead control replica had been dropped from a test for that hold. It is back, with the hold's own limits: 51 ms if one of the shard's replicas runs, and 501 ms if none does, where it was 1 ms (`a_resume_waits_for_no_entry_while_the_venue_waits_and_a_control_replica_is_dead_too`).
