# Bug 20: one faulty node made a wrong tick final

**How it showed.** With one node that miscomputes beside a sound understudy, gates heard a wrong final tick in 7 of 16 simulated shows.

**Cause.** A director announced a tick on each lot's first report, and a gate showed each lot's first scene.

**Fix.**
- A tick is final only when nodes on two machines have reported the same for every lot (`director::quorum`). There is no time after which one is enough.
- Each lot has three lanes, on three machines, so that one that is dead or slow costs no late tick.
- An announcement has each lot's sum. Scenes and answers about exact state carry the sum of what they were made from, and a gate takes only those that match.
- Two lanes can get the same wrong halo from one node. So a halo carries its lot's sum, a report lists those that it read, and a director holds them against the tick before.
- A lane that differs still stops finality with an alarm, which now names the nodes. To outvote it would hide a mixed build or a bug in the step.
- Checkpoints no longer wait for a second lane, as every tick has had one.

**One lane never counts.** A cluster of one or two nodes must work, and be back within 2 s of losing one (P7). But every cluster has three machines, for its log. So while sim nodes are heard on
fewer than three, the directors call the archives on the others as *verifiers* (`archive::verifier`). Each steps the whole venue from the log and its own copy of the kept checkpoint, and its reports
count as those of a lane on its machine. It sends no halo and no scene, so its key gains nothing but a way to raise an alarm, and only while it is wanted.
Silence now only calls for more verifiers, so a director that is wrong about who is alive cannot make a tick wrong. One that hears fewer machines than another gives way to it.
With no second machine at all the venue waits, and `status` says why.

**Tests.** `one_nodes_wrong_result_is_never_final` in the simulator, whose oracle used to look away while a node miscomputed, and now judges every digest, scene and exact state.
Beside it, `with_three_machines_a_node_that_dies_or_stalls_costs_no_late_tick` and `a_cluster_of_two_nodes_goes_on_with_one_within_two_seconds`. For few machines:
`the_last_machines_wrong_result_is_never_final`, `a_wrong_result_is_never_final_though_the_leading_director_hears_no_other_machine` and `a_cluster_of_two_nodes_goes_on_while_one_cannot_hear_the_log`, which were expected failures, and those after them. On real processes the audit's `faulty-node-alone` had 340 wrong final ticks, and has none. More are in `quorum.rs` and `tally.rs`.

**Cost.** Half as many final lanes again, with their memory, pulls and halos. A lot that has lost two lanes waits for a new one, which needs an archive. Reports, halos, scenes and announcements have new fields, in inner protocol 6.
In virtual time the worst lag is 311 to 316 ms in a calm and when an owner dies, as before. When a whole machine dies it is 330 to 350.
On real processes, with 900 players on 9 nodes, sim nodes took 0.40 cores against 0.33, and the server 1.30 against 1.17. The median tick was final at 357 ms against 334. That is one run of each, in the dev profile, on a computer
so busy that both were void. A cluster of two nodes was back 0.95 s after one was killed, and one of four lost no time.
A cluster with sim nodes on two machines steps the venue once more, and one with them on one twice more, or once for each archive that is elsewhere. A verifier has one thread, so it bounds the crowd of a
cluster that has only one sim machine left. An archive's loop now runs at the priority of finality, and only its writing gives way. There are two new messages, in inner protocol 7.

**What failed.** At first one lane counted once the other machines had been silent for 750 ms and were struck off. A review showed that the last machine's wrong result then became final, and so did that of one
of three if the leading director was deaf to the others, as the log strikes nodes off on its word. With two nodes, one that could not hear the log stopped finality.
Verifiers in the directors would not do: the last director can be on the last sim node's machine, and a venue must go on from that.
Three lanes showed two faults of the assigner, both mended: a new lot's owner changed by the order of heartbeats, which cost frames, and the last idle
nodes could all be on one machine, so that another got two lanes. To wait for a second lane only until 330 ms narrows the hole, and leaves it open whenever that lane is late.

**One node and P7.** A show with one sim node was said to have missed the 2 s, and its seed was not kept. 620 shows of single faults on one node, which was itself never harmed for over 1 s, all kept them.
Of 100 on two nodes one did not: both nodes were dead for 1.99 s. No tick can be final without a sim node.

**Spares.** As many spares stayed awake as there were lanes, so a third lane woke half as many nodes again, and the story of dormant spares no longer met one. Now one stays awake for each lot,
which keeps as many nodes awake as before. If more die at once, dormant ones take over, within the 2 s that the story asks.

**Review.** The assigner was read only: no way was found for it to leave a lot on one machine while another has a free node.
A review played the verifiers in about 130 shows on one to three nodes, with storms, lost machines, moved barriers, stewards and no store, and found no wrong tick and no false alarm. But they could stop the show, or were missing, in four ways, all mended:

- Only the leading director called them, so a lone node stood still for as long as no archive heard that one. A standby now calls too, if the leader says that it hears few machines (`an_only_node_goes_on_though_no_archive_hears_the_leading_director`).
- One that had miscomputed kept its wrong state through the runbook, and raised the alarm again. A director that has an alarm now calls none (`a_verifiers_wrong_result_does_not_outlive_the_alarm`).
- `operate restart` would take the last part on a second machine (`no_restart_takes_away_the_second_machine_that_a_tick_needs`).
- A drained node counted as a third machine, though it takes no lane (`a_machine_whose_nodes_are_drained_is_made_up_for_by_a_verifier`).

An archive's key could also push every other part's waiting pull out of a control replica, and now has four places there. And the oracle had stopped judging a pass of a faulty node that held two readings of one input.
A node now puts those in the oracle's order, and every pass is judged again.
