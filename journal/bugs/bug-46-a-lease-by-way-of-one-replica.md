# Bug 46: one control replica down, and another cut off from the gates

**How it showed.** The log had its majority and every tick was final, but no gate sent anything to anyone.

**Cause.** A gate's lease needed answers from a majority of the control replicas, and each had to come straight to the gate.

**Fix.** When a question has had too few answers, the gate sets `pass_on` in the next. Each replica that it reaches then asks the others, and passes their answers back.
The proof is the same as before: each answer was read from its replica's log after the gate had asked, and the lease counts from the asking. So no banned player gets in by it.
A read index from the leader was not chosen, as the lease would then need a leader and a commit.

**Test.** The simulator's `gates_send_frames_with_one_control_replica_down_and_another_cut_from_them`, and the players' story `ban-lease`, which makes bans meanwhile.

**Cost.** While a gate hears too few replicas, six more small messages for each, five times a second. The inner protocol changes.

**Review.** By reading, a relayed answer lets in no banned player: it is the answering replica's own, and the gate must still have every sanction up to it.
But a stolen gate's key could flood the links between the replicas: 1,000 questions to each caused 18,000 more messages. A replica now passes on 50 a second for each gate
(`a_flood_of_questions_about_the_lease_is_not_passed_on_to_other_replicas`, which fails without that).
