# Machines that were stopped in turn left the last inputs out of the store

**Found by** the work on [N1](bug-a-clean-stop-leaves-ticks-unstored.md), which left it open.

**How it showed.** Three machines were stopped cleanly, one after another, under load. A `restore` from the store lacked inputs that the last machine's gate had confirmed.

**Cause.** The second machine waited for the store to pass the moment at which its own gate ended. The log went on taking the third's inputs until the majority was gone. A part that ran by itself waited for nothing.

**Fix.** A replica whose stop will cost a group its majority first has the log take nothing new. A replica or an archive that gets SIGTERM stays while the store needs it. [The options](../a-clean-stop.md#in-any-order).

**Tests.** `the_store_has_all_that_was_confirmed_when_machines_are_stopped_in_turn`, `…_when_parts_that_run_by_themselves_are_stopped_before_the_gates` and `…_though_the_archives_have_ended_before_the_stop`.

**Cost.** A new inner message, `Closing`. Such a stop refuses inputs 3 s sooner.

**What is left.** Archives whose machines are stopped first store nothing more.

## One bad link, and a frozen machine

**Found by** an independent test of that fix.

**How it showed.** A machine with one link down got SIGTERM. No input was accepted for 5.5 to 7.5 s, though the other two were a connected majority. That was new with the fix.
And beside a frozen machine the log was not closed, so stopping the other two left 13 to 30 accepted inputs unstored.

**Cause.** The leaver judged a replica whose monitor was silent by whether its port took a connection. That fails across a bad link, and succeeds at a frozen process.

**Fix.** A group's replicas already send each other a status every 50 ms. Each now says in `/moves` whom it has heard in the last 500 ms, and a silent replica is absent unless one of its group has.
The leaver asks again once it has given up on the silent one, so that a machine which vanished just before the look is not vouched for. A port that refuses still means absent, as a replica that has just ended has also just been heard.

**Not chosen.** Each replica that stays could judge `Closing` by whom it hears. That mends the bad link alone: beside a frozen machine no `Closing` is sent. And a leaver that leads would still close its own group.

**Test.** `a_replica_that_does_not_answer_is_judged_by_whether_any_of_its_group_has_just_heard_it`. On real processes, in two runs of each case, the longest time with no accepted input was 367 and 431 ms, and no input was unstored.

**Cost.** A second round of questions in each look that finds a silent replica. A replica that stalls for a second during another's stop now closes the log until a second after it is back.

## More ways to misjudge a replica

The first three were found by reading, and the rest by an independent test.

| How it showed | Fix |
|---|---|
| Beside a replica that is heard but cannot write, the log was not closed | One whose disk refuses, or that is not yet trusted, does not count |
| Two machines that stop together across a dead link each counted on the other | A leaver tells its group, which passes that on in `/moves` |
| A firewall that rejects connections looked like a dead machine, so a stop closed the log | A port that refuses means absent only if the group no longer hears that replica half a second later |
| After a `change` had given a group new ports, the others looked for it at the old ones, and closed the log for 3 to 5 s (SL2) | A leaver tries the file as it is now too |
| A closed log still confirmed performers' cues, which the store then lacked (SL3) | It holds those back too |
| With 16 shards, every leaver asked every replica ten times a second. Monitors fell behind, and the log was closed | A replica asks only its own group: 3 questions, not 54. Without a supervisor it asks 9 |

**Tests.** `a_stop_closes_the_log_beside_a_replica_that_is_heard_but_cannot_write`, `a_replica_behind_a_firewall_or_a_dead_link_counts_unless_its_group_says_that_it_is_gone_or_going`, `a_closed_log_takes_nothing_that_would_be_confirmed` and `a_part_that_is_stopped_asks_no_more_in_a_cluster_of_many_shards`.

**Cost.** A new inner message, `Going`. One look takes up to half a second longer if a replica has ended just before it.

## The archives' machines first

This stays open. With a copy on each machine no fix exists but one: every disk that holds the store is off, so the show must either confirm what is not stored, or stop.
With a shared store, a machine of the log could in principle write to it. But it has neither the store's credentials nor a key that may read the other groups' logs, and [should not](../what-a-stolen-key-can-still-do.md).
To stop the show whenever most archives have left cleanly would mend both. We did not, as nothing is lost: the replicated log has it all, the last supervisor says so, and the next start or an `upgrade` stores it. It would also turn the repair of two archive machines into an outage.

## One shard's machines first

This is open, and has no test yet. An independent test stopped one shard's three machines, and the gates later (BS3). The log was closed and stored, and opened again a second after the leaver had gone.
The other shard then accepted 6 to 8 inputs, and the control group confirmed 8 cues. No segment can be stored without the first shard, so those stayed in the log, as the later supervisors said.

The fix to try: control replicas that have heard `Closing` go on repeating it while some shard's seal stands still, and let through only calls about access, which [reach the store anyway](bug-sl4-a-ban-while-the-venue-waits.md).
