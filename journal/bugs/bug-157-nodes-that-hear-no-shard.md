# Bug 157: finality stood still while nodes on two machines heard no shard

**How it showed.** Two of a lot's three nodes hear the control group, and no replica of a shard. No tick became final for as long as that lasted, with 3, 4 or 9 nodes, though spares or archives could have stepped. Suspected by a check, from reading, and shown in the simulator.

**Cause.** A node counted as able if it had recent tick events, and as lagging only if ticks became final without it. Those two held finality up, so they were never behind it.

**Fix.** A heartbeat says the last tick whose inputs the node has had, and the first that it waits for. One that waits for 8 heartbeats for inputs that another has had is *unfed* (`director::unfed`), or for 40 if they are old enough to come from a disk.
It is quarantined like one that hears no log, and its machine does not count for 5 s, so that verifiers are called if fewer than three are left. A shard that answers nobody blames no node.

**Test.** `the_venue_goes_on_though_nodes_on_two_machines_hear_no_shard`: the same faults stood still for all their 5 s, and now do for under 2. `no_node_is_blamed_for_a_shard_that_answers_nobody`. It has not been tried on real processes.

**Cost.** Two fields in a heartbeat, in inner protocol 7. On three machines, one unfed node sets a verifier to work.

**Review.** On real processes, two nodes of three were cut from the shard alone, once on each program. Before the fix finality stood still for all 40 s. With it, 60 ticks became final in 2.0 s.
By reading, a shard's outage can get a node blamed after all, if it was a tick behind another or has just started. So with nine nodes a shard was killed for 5 to 15 s, while all, six or none of them restarted. Finality was back within 1.1 s of the shard, against 0.7 s before.
