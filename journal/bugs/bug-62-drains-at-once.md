# Bug 62: three drains at once took out every gate

**How it showed.** Each of three `operate drain`s saw two other gates that were ready. `operate restart` checked nothing, so it could also take a group's majority (bug 45).

**Cause.** The check came before the act, and nothing told one operator of another.

**Fix.** `operate` first *claims* the part at its monitor, which then shows `going` in its status, and only then counts the others that are not going. Of any two operators, at least one sees the other's claim.
One who finds too few lets go, and tries again after a random wait. That needs no log, which may be what is to be mended. A claim runs out after 30 s.
A restart is refused for the last gate, sim node or director that is ready, and for a replica without which its group has no majority that can vote.

**Test.** `drains_and_restarts_that_would_stop_the_show_are_refused_also_when_they_come_at_once`.

**Cost.** Two new signed calls, `/claim` and `/release`, and a field in a part's status. A cluster's only gate can no longer be restarted by `operate`.

**Review.** A review drained all three gates at once, three times. Each time two were drained and one was refused.

**A gap,** found by a check of the operator's tools. A part that was cut off from the cluster, but not from the operator, still called itself ready, and was counted. So `restart shard0-0` and `drain gate-0` stopped the show, and exited 0.
Now a peer is not counted if no control replica has answered it for 3 s (`out_of_touch`, in its status), if it is a gate that lacks what players need, or if in 2 s it does not come to the tick at which the part was.
What ails the part too is not held against its peers, so parts can still be restarted while the venue waits. A call takes 2 s longer while a peer is cut off. A sim node or archive that was cut off under 3 s ago was still counted.
The tests are `no_drain_or_restart_counts_on_a_part_that_is_cut_off` and `a_peer_whose_ticks_have_stopped_…`.

**Review.** That fix at first refused to drain or restart any log's leader, and still counted a follower that was cut only from its fellows: a follower's status had no tick. Now it has, from a new event, `Followed`.
The tests are `the_leader_of_a_sound_group_can_be_restarted`, and the first case of the test above.

**Review** of the gap's fix, on real processes. Both cases that showed it are refused. But at first every leader of a sound log was refused too, as only leaders had a tick, and a follower that was cut only from its fellows was still counted, so that a restart stopped the show.
Since followers have a tick, both of those pass. So did 34 drains and restarts of every kind of part, with players and without, four of them while the control group had no majority. No older test was eased.

**One that has just been cut off.** A spare node has no ticks, so only the answers that it gets show that it is in touch. A status now has `unanswered_ms`. Before it drains or restarts a sim node or an archive, `operate` waits until
each of them has either been answered since the call began, or calls itself out of touch. That refuses no sound part that was not refused before. It costs up to a second for each such call, and 3 s more while one has just been cut off.

`no_drain_or_restart_counts_on_a_part_that_is_cut_off` has gained that case, on real processes, and fails without the fix. The expected failure `a_sim_node_that_has_just_been_cut_off_is_not_counted_on` was rewritten:
its peer had only an old tick, as a sound node has that has become a spare, so no right fix could have passed it.

**Review** of that, on real processes. A drain was refused 0, 0.5, 1.5 and 2.5 s after the other sim nodes were cut off, and allowed once they were back. Twenty sound drains and restarts of sim nodes and archives were allowed, half of them in a cluster of f0d449a:
with nothing wrong, with an archive or the control leader paused, and with one, two or three control replicas dead. They took 0.1 to 6.1 s. The story `drains-at-once` passes.
The rewritten test tries only the rule, and would pass if nothing waited for it. The case on real processes tries that, so the two together are as strict.

## A POST straight to a part, and SIGTERM

A review of the journal found that neither was checked, so a script could drain every gate.

**Fix.** A script's POST carries the operator's token, so the part has all that `operate` has, and runs the same code: it claims itself, counts its peers, and answers 409 if too few are left.
A signed call comes from `operate` or the console, which have done that. The test is `a_post_straight_to_a_part_takes_neither_the_last_gate_nor_a_groups_majority`.

**Cost.** Such a POST takes as long as `operate` does, and the part must be able to reach its peers' monitors.

**SIGTERM cannot be checked.** It has no answer in which to refuse, and systemd and Kubernetes follow it with SIGKILL, so a part that refused would only lose its hand-over.
It is also how a whole cluster is stopped, and the last gate sees the same then as when it is signalled by mistake. The Kubernetes manifests have disruption budgets, which act before the signal.
