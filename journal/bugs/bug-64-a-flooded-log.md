# Bug 64: a stolen gate's key filled the log, and the shard stayed stopped

**How it showed.** A gate's key logged 50 times the honest peak for every body. On small disks the shard stopped for space, and stayed stopped after the thief had gone.

**Cause.** Only gates held players to a rate. And a shard's entries are cut by its age, which grows with its seals; a shard without space sealed nothing.

**Fix.** The leader lets each gate log 120 inputs a second for a body, and 600 at once, which is twice what a gate lets a player send. And a shard in its reserve goes on with bare seals for as long as the archive keeps up,
as in [bug 61](bug-61-a-reserve-in-every-group.md). The show goes on, the flood ages, and after 80 s it is cut.

**Tests.** `a_stolen_gate_gets_no_more_into_the_log_for_a_body_than_a_player_could`, and `a_shard_whose_disks_a_stolen_key_has_filled_goes_on_once_the_thief_has_gone`.

**Cost.** A look-up in a hash table for each new input at the leader, and about 40 bytes for each body and gate. Disks that cannot hold 80 s of four times the honest peak can still be filled, and then take no inputs for that long.

**Review.** Each test fails without its half of the fix. An input that is over the quota gets no answer, so none gets two. But the quota also counted the copies that a gate sends while commits are slow. With commits of 200 ms, a player at the
allowed 60 a second had half of their inputs dropped. Now only an input that has not been decided counts: `inputs_that_a_gate_sends_again_cost_its_player_no_later_ones`.
