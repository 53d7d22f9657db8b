# Bug 155: at the third cut of one link in a minute, a leader that could not hear a gate kept the lead

**How it showed.** Found by a check of the core, on real processes. The link between a gate and a shard's leader of the moment was cut three times, for 8 s each. The first two cost 0.7 s. In the third no input through that gate was answered.

**Cause.** A leader that has given way was not given the lead again for a minute, so that the lead does not go round when each replica misses somebody, or a gate lies. After two cuts there was nobody left.

**Fix.** A leader that has heard every caller for 2 s has shown that the last change helped, so its cut is a new one. It may hand over to such a replica, if there is no other, just after a seal.

**Test.** `each_leader_that_cannot_hear_a_gate_hands_over_in_turn_however_often_one_link_is_cut`.

**Cost.** A gate that lies, and pauses for 2 s each time, looks just the same. So a stolen key can move the lead every 3 s, where it could three times a minute. A cut that follows the lead with no such pause is still borne for up to a minute.

**Review.** On real processes the first case passed. Five cuts 4 s apart, and three more with one replica down, cost 0.7 s each. Without the fix six of those eight lasted as long as the cut.
With each replica cut from another gate the lead moved once and then stayed, so one gate had no answers, as before. The control group and a gate that lies were not tried.

## A leader that is cut off from its first moment

**How it showed.** Found by a check of the core, on real processes. One leader had given way for a cut that then healed. Its successor died, and a replica that could not hear the gate was elected. It kept the lead, and ended the intents of that gate's players.

**Cause.** It never had its 2 s of hearing everyone. And it called those players silent after 500 ms, when a handover takes over 400.

**Fix.** Only a leader that was handed the lead by one that missed a caller needs those 2 s. And for up to 800 ms while a leader is about to give way, it ends no intent of a player whose gates it does not hear.

**Test.** `an_intent_holds_though_the_replica_that_is_elected_cannot_hear_its_gate`.

**Cost.** If each replica misses somebody, each election is followed by one needless handover.

**Review.** On real processes the case failed without the fix and passed twice with it. With each replica cut from another gate, the lead moved twice, and once more after each election or restart, and did not go round.
With two gates cut from the leader, silent players stopped within 52 ticks and the others walked on. The control group and five replicas were not tried.

## No leader suits every gate

If each replica is cut from another gate, no choice of leader serves all three, so no rule for handovers can mend it. A follower would have to pass inputs on and answers back, as it does for the control group's inquiries.

**Fix.** [They now do](../a-way-round-a-cut-link.md), and a shard's lead no longer moves for a gate.

**Tests.** `every_gate_is_answered_though_each_replica_is_cut_from_another_of_them` in the log, which was expected to fail, and `nobody_leaves_their_gate_or_loses_an_input_though_each_replica_is_cut_from_another_gate` in the simulator.
