# M2: `upgrade` took the folders that the last upgrade had left behind

**Found by** an independent test.

**How it showed.** With a copy of the history on each machine, an operator forgot to gather the folders before a second `upgrade --take-over`. It exited 0, and the venue went on without a ban that all three copies had.

**Cause.** Old logs are found by holding them against the store, and the operator's machine has none of the copies.

**Fix.** `--take-over` says that the folders have been gathered from the live cluster. So unless the store is shared, or the cluster can run only on this computer, it refuses if every control replica's folder is still bound for a machine and has never run.

**Test.** `upgrade_refuses_to_take_over_with_folders_that_were_left_behind_when_they_were_carried`.

**Cost.** Two upgrades in a row need a start in between.

## Folders that were gathered before the cluster last ran

Those still passed. On real processes the venue went on without a stored ban, in a branch, and only `status` said so.

**Cause.** The same: nothing on the operator's machine shows it, and the machines are stopped, so `upgrade` cannot ask them.

**Fix.** The first to see both is an archive, as it starts. If its outbox has an upgrade's opening, and its own copy goes on from the old generation in another way, it ends with code 2 and says what to do.
No lane gets a first state without two archives, so nobody joins and no input is accepted. A restore's opening is let through, as it may give ticks up knowingly, and so is a trial's.

**Test.** `an_upgrade_of_folders_that_were_gathered_before_the_cluster_last_ran_does_not_open`.

**Cost.** The mistake now costs a second stop. The folders that last ran must have been kept, as the manual says, or else `restore` is needed.

## What such a generation still confirmed

Its control group confirmed an operator's call, which was lost with it. By reading, an empty venue was worse: it has no first state to wait for, so it sealed ticks and let players in with no archive at all.

**Fix.** A generation that has yet to seal a tick takes no call, and seals nothing, until two archives serve it. Any two of three copies include one with all that the log has dropped.
At first it still confirmed performers' cues, as an independent test found (BS1). It holds those back too.
`upgrade --take-over` also refuses while any replica of the cluster answers, which catches folders that were gathered from a running cluster.

**Tests.** `a_new_generation_takes_no_call_and_seals_no_tick_until_the_archives_have_accepted_it`, and two more steps in the test above.

**Cost.** An empty venue now needs two archives at its first start after an upgrade, a switch or a restore, as the manual always said. Calls wait for the opening too.

**Why `upgrade` cannot refuse the rest.** Gather the folders, and then either leave the machines off, or run them and stop them again. The operator's machine has the same bytes in both cases, and no machine answers. So the command must do the same in both, and in the first it must succeed.
To ask for the machines' copies of the history too would change nothing, as those can be as old. It now says that it has not checked this, and what will.
