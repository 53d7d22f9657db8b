# Bug 176: a backup that was tried out with production's `cluster.toml` took over production's store (partly open)

**How it showed.** Found by a tester of the operators' commands. The cluster's file was in one folder, with the default `store = "history"`, and the disks in another. A copy of the disks was run with the same file.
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

**Still open.** A later generation's lineage forgets its first start after 32, and with it its first name. Its trial is then refused an unclaimed store only in its first run.
The expected failure is `nor_does_a_trial_of_a_later_generation_that_has_started_often`.

**Second review,** on real processes, with a store on each machine. A trial wrote nothing in three starts, and its `status` exited 1. After a real move `claim --data` worked with no token, each archive then stored history, and that replayed. A real `upgrade` still needs no `claim`. No test was eased.
One more gap was found, three times in three runs. A copy that had been upgraded without `--take-over`, and was run with production's files, took that store as a later generation. Neither `status` complained, and `replay` of the stores found a fork.

`nor_does_a_copy_that_has_been_upgraded_as_a_trial` is expected to fail too: a new generation's folders do not say that they were made from copies. No fix has been tried.
`upgrade` and `restore` could note in the archives' folders that they ran without `--take-over`, and such an archive could wait for `claim --data`.
