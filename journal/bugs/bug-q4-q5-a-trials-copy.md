# Bugs Q4 and Q5: a trial's copy took the real store, and its log was taken for the real one

**Found by** a reading of the code and the journal, and then shown on real processes.

**How they showed.** A copy of a folder that `upgrade` had prepared was run first. Its ban went into the real store, which then refused the real cluster (Q4).
A trial's control folder was gathered by mistake, and its stamp had rotted. `upgrade` kept the trial's calls in place of the real ones (Q5).

**Cause.** A prepared stamp had no location, and the new generation claimed the store only at its first upload. And a stamp that could not be read was taken for one that agreed.

**Fix.** If the old folders had all run where they are, and the store is outside them, the new stamps have their location, and `upgrade` claims the store itself. A copy then takes a name of its own, and is refused.
That claim also fixes which holes the new generation accepts, so a file that is lost before its first upload is reported.
A log whose folder has no sound stamp counts as an empty one. A group survives one such, as every committed entry is in another log too.

**What is left.** Folders that `restore` has made, or that were gathered from several machines, must be free to move. Nothing tells a move from a copy.
And if `upgrade` is killed between its exchange and its claim, a copy that runs first still takes the store. A test of this fix found that, and also that one empty folder turned the fix off, which is mended.

**Tests.** `a_copy_of_folders_that_were_upgraded_where_they_ran_is_known_for_one_and_cannot_claim_their_store` and `upgrade_does_not_count_a_log_whose_folder_does_not_say_whose_it_is`.

**Cost.** A folder that is moved after its upgrade needs `claim` for a shared store, as it does at any other time. `upgrade` refuses a group of three with two damaged stamps, until the cluster has run and written them again.

## Restored and gathered folders

**What was wrong.** We had taken "free to move" for "free to move anywhere". But such a folder has one place to go, and the cluster's file names it.

**Fix.** `restore` for one host gives its stamps their location, as `upgrade` in place does. Folders that must be carried get the host that they are bound for, and on any other they are copies.
`upgrade` always claims the store for the name that it has drawn, and empties the outboxes only after that, so a second run finishes the claim too.
An archive whose cluster has been renamed takes no shared store by itself, whether that has the last generation's claim or none. That covers an `upgrade` that is killed.

**Tests.** `a_copy_that_runs_first_does_not_take_a_store_that_its_generation_has_yet_to_claim` and `a_copy_of_folders_that_a_restore_has_made_is_known_for_one` were expected to fail.
New are `nor_one_that_has_no_claim_until_an_operator_says_that_the_folders_have_moved` and `folders_that_are_made_for_several_machines_are_free_to_move_only_to_their_own`.

**Cost.** One `claim`, if a restored folder is moved or the hosts are changed before the first start. `status` says so, and history waits in the live log.

**What is left.** A copy that is run first on the very hosts. The real folders get there as copies too, under any path, so the two have the same bytes, hosts and store, and differ only in what the operator means by them.
Only a `claim` after every such start would tell, and whoever forgot it would have no backup. The last section narrows this.

## Folders that are upgraded beside their store

**Found by** an independent test of these fixes. After `upgrade` in place with the default store, a copy of `parts/` was run first with the real `cluster.toml`. It kept the real name, and its ban went into the real store.

**Cause.** The stamps got their location only if the store was shared, as if a private one were always copied with them.

**Fix.** Folders that are upgraded where they ran get it with any store. The test is `a_copy_of_upgraded_folders_is_known_for_one_if_their_store_is_beside_them`.

**Cost.** A whole folder that is moved between its upgrade and its first start takes a new name, as it does at any other time.

## A copy on the cluster's own hosts

**What was wrong.** "Under any path" is not so for gathered folders. Each goes back in the place of its old one, but a stamp had only a hash of that place.

**Fix.** A stamp notes its folder's path. `upgrade` binds each new folder to that, and on one host also to the place where it is made. A part whose old folder is empty gets the others' places, as one folder that passes for an original vouches for every copy that it meets.

**Test.** `a_second_copy_on_its_own_host_is_known_for_one`. It now runs a world first, so that there are paths to know.

**Cost.** One `claim`, if all the folders are taken back to new paths.

**What is left, and why.** No path is known after a `restore`, whose machines may be new, or in a folder of an earlier release. There, and at the very paths, take two courses of events: the operator carries the folders to the hosts and starts them as a trial, or does so for good.
Every byte, path, host and command is the same in both, so the program does the same in both. It can refuse the first only by refusing the second, until a `claim`.
That would leave every cluster that follows the released steps for several machines with no backup and a growing log, to guard against a step that the docs forbid. And a trial that followed the same steps would give that `claim` too.
The next section takes that cost after all.

## Folders with no known place

**What was wrong.** The choice above. A missing `claim` loses nothing, and `status` exits 1 until it is given. A trial that takes the store puts its calls in the real history for good, and nothing says so.

**Fix.** A prepared folder is an original only at a path that its stamp names. With none, every carried copy takes a name of its own, and is refused the store as any moved cluster is. `restore` and `upgrade` print the `claim` to run.
If all hosts are one computer, the place where the folders were made is such a path.

The new test then failed in 12 runs of 20, by an older fault: `claim --data` refused a copy that had an earlier generation's claim and no file yet, as it looked for the world's name in a segment. It now goes by that claim, and the test always has such a copy.

**Not chosen.** To keep the name, and only hold the store back until a `claim`. That would let in every other copy of the name too.

**Tests.** `a_trial_on_the_very_machines_leaves_the_store_to_the_cluster_that_claims_it` and `so_it_does_the_copy_of_history_on_each_machine` run a trial and then the real cluster. Without the fix both fail with "the trial has taken the store".
`a_second_copy_on_its_own_host_is_known_though_no_old_folder_says_where_it_ran` was expected to fail. `folders_that_are_made_for_several_machines_are_free_to_move_only_to_their_own` asserted its opposite,
and is now `folders_that_are_carried_to_no_known_place_are_copies_on_any_host_and_their_tool_says_so`.
`a_trial_that_has_lost_an_archives_folder_writes_to_no_machines_store` ended by asserting that a carried copy has the name in the restored history's claim, which is this bug for a restore without `--take-over`. It now asserts that only the folders as made have it.

**Cost.** One `claim` after a restore for several machines, and after an upgrade of gathered folders of an earlier release. Such a cluster has a copy's name. So its broadcast needs an empty place,
and if its archives keep their own copies away from their disks, a machine that replaces one needs a `claim` too.

**What is left.** A copy that is put in the very place of the old folders is the real cluster, as that is the documented step.
