# One part's mistake could end many others

**Found by** an independent review of the code. Neither was seen to happen.

**How it would show.** A leader that proposed a wrong entry would end every replica of its group, and again at each start. And a replica that answered a pull before its seal would end every sim node that read from it.

**Cause.** Entries were asserted only as they were applied, after their commit. A sim node asserted on what a peer had said.

**Fix.** A leader now checks an entry against its state before it proposes it, so only that leader ends. A lane drops such an answer, and asks the next replica.
A shard's leader at first checked only against what was committed, and did not look at runs of refusals. It now also keeps a record of its own of the entries in flight (`shard::vetting`).

**Cost.** For each input at a shard's leader, one more look at an account, and one entry in a small hash table. It was not measured.

**Tests.** `a_leader_finds_the_flaw_in_each_entry_that_would_end_every_replica`, `a_leader_finds_the_flaw_in_a_batch_that_would_end_every_replica_whether_or_not_the_last_is_committed`, `an_answer_that_comes_before_its_seal_is_dropped_and_the_true_one_is_taken`.
