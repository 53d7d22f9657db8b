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

**Where one lane still counts.** A cluster of one or two nodes must work, and be back within 2 s of losing one (P7). So one lane counts once a director has heard nodes on only
one machine for 750 ms, and the log has struck the others off or they say that they hang. Its log warns of that. A larger cluster that is down to one machine does the same.

**Tests.** `one_nodes_wrong_result_is_never_final` in the simulator, whose oracle used to look away while a node miscomputed, and now judges every digest, scene and exact state.
Beside it, `with_three_machines_a_node_that_dies_or_stalls_costs_no_late_tick` and `a_cluster_of_two_nodes_goes_on_with_one_within_two_seconds`. More are in `quorum.rs` and `tally.rs`.

**Cost.** Half as many final lanes again, with their memory, pulls and halos. With sim nodes on only two machines, the loss of one now costs about a second of late ticks, and a slow one
slows every tick. A lot that has lost two lanes waits for a new one, which needs an archive. Reports, halos, scenes and announcements have new fields, in inner protocol 6.
In virtual time the worst lag is 311 to 316 ms in a calm and when an owner dies, as before. When a whole machine dies it is 330 to 350.
On real processes, with 900 players on 9 nodes, sim nodes took 0.40 cores against 0.33, and the server 1.30 against 1.17. The median tick was final at 357 ms against 334. That is one run of each, in the dev profile, on a computer
so busy that both were void. A cluster of two nodes was back 0.95 s after one was killed, and one of four lost no time.

**What failed.** Three lanes showed two faults of the assigner, both mended: a new lot's owner changed by the order of heartbeats, which cost frames, and the last idle
nodes could all be on one machine, so that another got two lanes. To wait for a second lane only until 330 ms narrows the hole, and leaves it open whenever that lane is late.

**Spares.** As many spares stayed awake as there were lanes, so a third lane woke half as many nodes again, and the story of dormant spares no longer met one. Now one stays awake for each lot,
which keeps as many nodes awake as before. If more die at once, dormant ones take over, within the 2 s that the story asks.

**Review.** Three holes were shown in the simulator. They are open, and each has an expected failure in `tests::stalls`.

- The last machine's wrong result becomes final.
- So does a faulty node's among three machines, if the leading director cannot hear the other two. The log strikes nodes off on that director's word, so it is no second witness. Asking the other directors would stop finality for as long as the leader is deaf, unless they also replace it. That was not built.
- With two nodes, one that cannot hear the log stops finality for as long as that lasts (P7), as its heartbeats still come. This is a cost of the fix.

The assigner was read only: no way was found for it to leave a lot on one machine while another has a free node.
