# Bug 47: a leader that hears the gates, which cannot hear it

**How it showed.** With a shard's leader cut off from the gates one way, no input was answered for as long as that lasted. With the control group's, bodies were made and nobody was let in.

**Cause.** A leader gave way only when a follower heard a caller that it did not. This one heard them all.

**Fix.** A gate *hails* a replica that has said nothing for 100 ms after a call, and a replica answers a hail at once. A leader that is hailed over the same silence for 190 ms of its own time knows that its answers are lost.
It then counts that gate as one that it misses, and gives way as for any cut, to a follower that the gate does hear. Raft is not touched: this only chooses when the lead is handed on.

The leading director hails the control replicas too. With a leader that no director could hear, every steward's call failed.

Silence alone was not taken as proof. A leader that is slow, or has no space, or leaves a hostile player's inputs unanswered, is silent too, and would have been replaced again and again.

**Tests.** The simulator's `calls_are_answered_when_no_director_hears_the_control_leader`, `inputs_are_answered_within_2_s_when_no_gate_hears_a_shards_leader` and `newcomers_are_let_in_within_2_s_when_no_gate_hears_the_control_leader`.

**Cost.** Two new messages in the inner protocol, sent only after a silence: about 15 a second from the leading director, and one now and then from a gate.

**Review.** A review had a gate claim for 100 s that it could not hear whichever replica led. A leader that has given way is not chosen again for a minute, so the lead moves at most three times a minute
(`a_gate_that_claims_to_hear_no_leader_moves_the_lead_only_a_few_times_a_minute`). By reading, a stolen key could do as much before, by calling only the followers, and a gate that hears no replica moves nothing.
Since [bug 155](bug-155-a-third-cut-and-the-leader-stays.md) one that pauses between its claims can move it more often.
