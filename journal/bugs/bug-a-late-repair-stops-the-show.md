# A repair's new machine shut out replicas that their groups needed

**Found by** an independent check of clients' records under faults.

**How it showed.** After `repair`, and before its new machine started, the old machine came back, or a spare took over. Another machine went down, and the new one was started. The show stopped, and stayed so when every machine ran.

**Cause.** A pending replica tells of its move as it starts, which shuts out whoever holds the post. It is let in only by a trusted majority without it. `repair` checks that there is one, but that may be long before.

**Fix.** `run --machine` makes the same check, and starts its pending replicas only once it holds for all of their groups. They could not have been let in sooner. To the log that is only a later start.

**Not chosen.** To wait until the holder is missed would make `repair` unable to replace a machine that is sick but runs.

**Cost.** The new replicas start half a second later, or up to two if a monitor is silent.

**Test.** `a_repairs_new_machine_does_not_shut_out_replicas_that_their_groups_need`.

**Second fix.** A running holder was still displaced, and its group had two replicas for about 10 s. If one of them restarted then, it waited for the displaced one, which could not come back.
We had thought that a pending move would have to be taken back. Instead the group now [evicts the holder first](../one-rule-for-a-bad-replica.md), which can be undone, and the new machine starts only after that.
`the_show_goes_on_though_a_machine_restarts_just_after_a_repair_has_displaced_running_replicas` was an expected failure, and passes.

**Third fix (J21).** An independent review noted that a pending replica which was started by itself, with `run PART`, still shut the holder out at once. Nothing would then have let it in, as that is a supervisor's work.
It now refuses to start, and names the command to use. The test is `a_replica_that_is_being_moved_does_not_start_without_its_supervisor`.
