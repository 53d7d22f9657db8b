# Bug 176: a backup that was tried out with production's `cluster.toml` took over production's store

**How it showed.** Found by a check of the operators' commands. The cluster's file was in one folder, with the default `store = "history"`, and the disks in another. A copy of the disks was run with the same file.
It claimed the store, its ban went into production's history, and production was refused its store from then on.

**Cause.** A store beside the cluster's file was taken to have been copied with the disks, wherever those were.

**Fix.** That holds only for an archive whose folder is in `parts/` beside the file. Any other copy is refused the store, as it is one elsewhere.

**Test.** `a_copy_of_the_disks_alone_does_not_take_the_store_beside_the_clusters_file`.

**Cost.** Such a cluster needs `claim --data DIR` on each archive's machine when its disks have really been moved.
A copy that is put in the very place of `parts/` still goes on in the store beside it, unless that knows better. That is how disks are moved, and nothing tells a trial from it.

**Review.** The case that showed it passes on real processes, and a copy of a whole folder still needs no `claim`. No test was eased. Two things were wrong with a store on each machine, at this first fix.
Only an archive that has written has a claim, so a trial's duty passed to one whose store was empty. It wrote there, its `status` exited 0, and its ban was in production's history, twice in two runs.
And after a real move `claim` failed on the machines, which have no `operator.token`. With that it needed `--same-history`, and called ticks lacking that another machine had. a00f081 went on by itself.

**Since the review.** An unclaimed store is refused too, by a cluster whose lineage shows that it has been copied. `claim --data DIR` needs no token, as it reads the lineage from the archive's folder.
The test is `nor_one_machines_store_that_is_still_empty_until_an_operator_says_that_the_disks_have_moved`.

**What that left.** A later generation's lineage forgets its first start after 32, and with it its first name. Its trial was then refused an unclaimed store only in its first run.

**Second review,** on real processes, with a store on each machine. A trial wrote nothing in three starts, and its `status` exited 1. After a real move `claim --data` worked with no token, each archive then stored history, and that replayed. A real `upgrade` still needs no `claim`. No test was eased.
One more gap was found, three times in three runs. A copy that had been upgraded without `--take-over`, and was run with production's files, took that store as a later generation. Neither `status` complained, and `replay` of the stores found a fork.

**The fix of both.** Each folder's stamp keeps the name that it first knew its cluster by. An archive whose cluster has another gives no file to an unclaimed store beside the cluster's file, nor to an earlier generation's,
unless its `parts/` is there too, or the store has been given this generation's opening. `restore` without `--take-over` stamps a name that no cluster has. So does `upgrade` without it, if the folders are copies, or have ever been.
The outbox is held back by the same rule, and `claim --data` refuses a store that has gone past the opening in it. The stamp's new field is optional, so the format is the same, and folders of a00f081 open.

**Tests.** `nor_does_a_copy_that_has_been_upgraded_as_a_trial` and `nor_does_a_trial_of_a_later_generation_that_has_started_often` were expected to fail. They had no stamp in the archive's folder, and now have one.
New are `folders_that_were_made_as_a_trial_say_so_through_runs_and_upgrades_until_they_take_over` and `a_trial_is_not_given_a_store_in_which_the_original_has_gone_past_its_opening`.

**Its cost.** With a store beside each machine's file and the disks elsewhere, a real `restore` without `--take-over` looks just like a trial, as does an `upgrade` of gathered or once moved folders without it.
Their history waits in the live log for `claim --data` on each archive's machine, and `status` says so. The documented ways need no new step: those give `--take-over`, or name a store that all reach.

**What that left.** A folder knows only the names that it has seen. So in either kind of trial, an archive that had lost its folder or its stamp still took the store. The last fix, below, mends that.

**On real processes.** A trial upgrade, a trial restore and a trial with 37 starts each wrote to production's stores before this fix, and wrote nothing after it. A real `upgrade`, in place or with `--take-over`, went on unasked.
So did a `restore` with `--take-over` or a shared store, and a generation of a00f081. The others went on after `claim --data`, and their history replayed.

**Third review,** on real processes, one run each, with no players. The trial upgrade that showed the gap wrote nothing. A real `restore` went on unasked with a shared store, with `parts/` beside the file, and with all archives on one host that was given the restored `history`.
With a store on each machine and the disks elsewhere it waited, said why, and went on after `claim --data`. A world of e83258b went on after `upgrade`, in place or gathered with `--take-over`. One that a00f081 had restored went on, and then ran on a00f081 again.
In all but the case of one host, an archive with an emptied folder stored history, and so did one on a replaced machine. Each history replayed. `deploy/` and the tutorial were only searched, and neither restores or upgrades. No bucket was tried.

One new cost was found, twice in two runs, which a build before this fix did not have. If the restored `history` is copied to each machine's store, the first archive goes on unasked and `status` exits 0. The other two are refused only when duty passes to them.
`status` then says so, `claim --data` cures it, and nothing is lost. So give that `claim` on every archive's machine, even if `status` is content.

The two changed tests were read, not run, and neither is eased. The first one's old body stays word for word as the expected failure. The second gains the stamp that a real folder has, an empty store, and a real upgrade that must pass.
It writes the trial's stamp itself, so it is the new test on processes that shows `upgrade` to write one.

## The last fix

**The name says it.** A cluster that may be a trial now draws a name that begins with `7e57ed`: a copy when it renames itself, and a generation that `restore` or `upgrade` makes without `--take-over`, by the rules above.
The name is in every cluster state, so an archive with an empty folder knows it. A field for the first name would have changed the log's format, and this changes none. The stamp's field stays, for the folders of earlier builds.

**The standbys.** If each machine is to have its own store, `restore` leaves a claim in its copy of the history. So every archive goes on unasked in a store that was filled from that copy. On several hosts [that was later given up](bug-q4-q5-a-trials-copy.md).

**Tests.** `nor_does_its_archive_that_has_lost_its_folder` passes. Its set-up now draws the copy's start as a control replica does. New are `a_copy_is_known_by_its_name_however_often_it_has_started`, and on real processes
`a_trial_that_has_lost_an_archives_folder_writes_to_no_machines_store`. The first and the last were seen to fail without the fix.

**On real processes,** one run each. A restored world went on unasked, on each archive in turn, with a shared store, with `parts/` beside the file, and with the history copied to each machine or to one host.
So did a world of e83258b that was gathered and upgraded with `--take-over`. With a shared store, with `parts/` beside the file, and in that upgraded world, so did an archive with an emptied folder, and one on a replaced machine.

**Cost.** A world that needed `claim --data` on its machines needs it again on one that is replaced together with its store, as a moved first generation always did. `status` says so when duty passes to that archive, and history waits in the live log.
`upgrade --anew --take-over` ends that. Such a name has 40 random bits, and one other name in 16 million begins so by chance. A trial that an earlier build has named is known only by its folders, as before.

**Review** of the last fix, on real processes. A tried-out backup, a trial upgrade, and a trial restore with an archive's folder lost wrote nothing to production's stores. A restored world went on unasked on each archive in stores that were filled from `restore`'s copy,
and so did an upgraded world of e83258b. One that f0d449a had restored needed `claim --data`, as it did with that build. The stories `a-store-on-each-machine` and `upgrade-with-a-store-on-each-machine` pass.

The change to the tests' set-up is right, but it let two older tests pass by the mark alone, so that they no longer tried the rules for names without one. Both try such a name again. The test in `first_format.rs` only gained an argument.

**Still open.** A trial that f0d449a had restored, and that ran with this build and an archive's folder lost, wrote to that machine's store, in one run of one. Nothing in such a name tells it from the real cluster's.
`even_if_an_earlier_build_named_the_trial` is expected to fail: it is the old expected failure, with the old set-up.

**Closed** with those builds. Their folders now run only after `upgrade`, which looks at every part's stamp and draws a marked name if any is a trial's. So a cluster can no longer be in the state of that expected failure, which is gone.
The test is `a_trial_that_an_earlier_build_named_gets_a_trials_name_though_an_archive_has_lost_its_folder`. It writes the stamps as f0d449a did, and does not run that build.

## A copy in the place of `parts/`, and a `claim` that is killed

**Cause.** A store beside `parts/` was still taken to have been copied with it, with no look at the store. And `claim` lent a store by giving it away, so it needed a second write to give it back.

**Fix.** An archive notes its store's host, path, inode and birth in `store-location`, at its first upload. If any archive's note in `parts/` still fits, the store has stayed, and a renamed cluster needs `claim --data`.
A loan is now a field of the holder's claim, so both clusters are let in while it lasts. Neither can write but on the store's own history, and no name is written twice, so at most one goes on, as with two snapshots of one machine.
The claim that names the borrower is the one commit point.

**Rejected.** The location in the claim: `upgrade` makes every folder anew, so each tool would have to carry it on. A loan that runs out: that takes a clock, and shuts the holder out until then.

**Tests.** `nor_does_one_in_the_very_place_of_the_disks_unless_the_store_has_moved_too` and `a_store_that_is_on_loan_to_an_old_backup_stays_the_live_clusters`.

**Cost.** A real move of `parts/` alone needs that `claim`, as it does with any other store. A copy has no note if it lacks the archives' folders, or if its generation had stored nothing. It then goes on in the store as before.

## A copy that has no note

**Cause.** The note was in the very thing that had been replaced.

**Fix.** It is in the store, as `location-for-archive-N`. A copied store has notes that no longer fit, and one that has stayed has notes that do, whatever is in `parts/`.
`upgrade` and `restore` write them too, and so does an archive that only keeps a copy. A cluster that runs from copies is refused a store that has stayed, whoever has claimed it, or if nobody has. So is an `upgrade` of such a copy, without `--take-over`.

**Rejected.** The location of the whole folder in each stamp: a backup of both `parts/` and the store that is put back into that folder would be refused.

**Tests.** `nor_does_one_in_that_place_that_lacks_the_archives_folders`, which was expected to fail, and on real processes `a_copy_in_the_place_of_disks_that_have_stored_nothing_does_not_take_the_store_beside_them`.

**Cost.** Up to three small files in such a store. A new world's store has none until its first upload, and no history either.

An independent test found that moving the note into the store had taken this guard from worlds that last ran on e5ef20a8, whose note is in the archive's folder. Either note now counts: `nor_one_whose_archive_has_the_note_of_where_the_store_is`.
