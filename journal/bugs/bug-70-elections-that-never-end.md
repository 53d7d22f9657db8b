# Bug 70: no leader could be elected

**How it showed.** With syncs of 400 ms a leader went on, but once it was lost the group went through 132 terms in a minute. And in one of 60,000 of the adversary's seeds, three sound replicas of five campaigned in step with a deaf one for ever.

**Cause.** A candidate asks for votes only once its own is synced. The time between two replicas' campaigns stopped doubling at 120 ms, so each voted for itself first. And no timer had any jitter.

**Fix.** Replicas tell each other how long their last write took, and the doubling goes on until campaigns are further apart than the slowest. From its second campaign without a leader a replica adds a random wait, from its nonce, of 15 ms at most and then up to 60.

**Tests.** `a_group_whose_disks_are_slow_can_elect_a_leader`, and `elections_do_not_repeat_in_step_for_ever`.

**Cost.** A field in each status, and so a change of the inner protocol. A third campaign may come 15 ms later.

**Not taken.** To go on doubling whatever the disks do. A group on sound disks could then take 10 s to elect a leader after a bad spell of its network.

**Review.** Without the jitter and the further doublings both tests fail. The adversary, on new seeds, found no election that never ends.
