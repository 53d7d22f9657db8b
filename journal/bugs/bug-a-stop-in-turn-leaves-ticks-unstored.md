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

**What is left,** from reading the code, and with no test. A replica that is heard but cannot write counts as present. Two machines that stop together across a dead link do not learn that the other is going, so neither closes the log. A link that rejects connections looks like a dead machine.
