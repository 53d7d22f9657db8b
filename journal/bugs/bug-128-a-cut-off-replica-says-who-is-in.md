# Bug 128: a control replica that was cut off went on telling gates who was in

**How it showed.** With one control replica cut off from the other two, 15 of 40 joiners landed far from a friend who was in, and 10 of 40 were not told their friend's body. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** Gates ask the replicas in turn, and any whose disk was trusted answered from what it had.

**Fix.** Only the leader tells who is in, or a follower whose last tick began under 500 ms ago. Any still tells whose a body is, which never changes.

**Test.** `a_replica_that_is_cut_off_from_its_group_tells_no_gate_that_a_friend_is_not_in`.

**Cost.** While the venue waits, two questions in three about friends must be asked again.

**Review.** In three plays of the script that showed it, none of 120 joiners landed far from their friend. The script still fails, as it asks about a friend once in 3 s and takes silence for a wrong answer: 3 to 10 of 40 first questions. In the play that told the two apart, every one was silence, and all 40 had the right body by their fourth question. The change was read, and nothing else was found.
