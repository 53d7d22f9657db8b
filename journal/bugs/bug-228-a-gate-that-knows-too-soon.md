# Bug 228: a new world's leader panicked if a gate heard of the opening first

**How it showed.** Harsh seed 2,001,751, 0.3 s into a show whose replicas all stuttered. It was not tried on real processes, where it would have cost a restart and an election.

**Cause.** A gate asked about a session before the leader had applied the entry that opens the world, and the answer needs the cluster state. Followers learn of commits from each other, so a gate can know first.

**Fix.** Such a request is ignored. Gates repeat theirs.

**Test.** `a_leader_that_has_yet_to_apply_the_opening_ignores_a_gate_that_knows_of_it`, and the seed.

**Cost.** None.
