# N2: a trial from snapshots deleted the real history

**Found by** an independent test.

**How it showed.** Copies of the machines' disk images ran with the real store and a short `keep_for`. They deleted every segment of a history that was to be kept for ever.

**Cause.** A snapshot has the same bytes, inodes and paths as its original, so it passes for a restart. An archive of the live cluster pruned by its own file.

**Fix.** A shared store records the setting, in `retention.json`, and an archive prunes by whichever of the two keeps more. A file can make the record keep more. Only `change`, when it shortens the setting, and `claim` can make it keep less.

| Also considered | Why not |
|---|---|
| Prune only once `keep_for` has passed in uptime | A trial with `keep_for = "10s"` waits 10 s. A real cluster that restarts weekly would never prune to 30 days |
| Accept a new setting if the schedule has not restarted | An archive can hear the old schedule just after a cold start |
| Accept it with each new generation | To try out an upgrade is what trials are for |

A store of an earlier release has no record, so a trial of that one upgrade is the first to give it a setting.
At first such a store kept all until a `claim`, unless it had been pruned before. An independent test showed that an ordinary upgrade then ended `when_full = "prune"`, and the store filled (BO1). That was the likelier harm.
For a while it then took any setting. Now it is its own witness: it takes no `keep_for` if, at the old generation's last checkpoint, it held a segment that was over twice as old. The old cluster cannot have been going by that, so all is kept until a `claim`.
That still let such a trial prune by `when_full = "prune"`, or by a `keep_for` of over half of what the store spans. [`upgrade` now asks](#the-first-upgrade).
The test is `a_store_of_an_earlier_release_takes_no_shorter_age_than_it_has_evidently_been_kept_for`.
A record is also written to a full store, out of the reserve for `prune`.

**Test.** `a_shared_store_keeps_less_only_on_an_operators_word_and_more_on_any_archives` and `a_store_of_an_earlier_release_keeps_its_clusters_setting_and_takes_a_new_one_though_it_is_full`.

**Cost.** To keep less by editing the file and restarting now takes a `claim` too. A trial whose file keeps more stops the real cluster's pruning until the `claim` that its fork needs anyway.

**BO3.** An independent test found that the `claim --branch` which `status` prints for such a fork returned before it recorded the setting. Both kinds of `claim` now record it.
The test is `to_claim_a_branch_tells_the_store_what_to_keep_as_any_claim_does`.

## The first upgrade

Nothing in an earlier release's store or folders tells its setting from a trial's. So `upgrade` refuses a file that prunes a shared store with no record, unless `--take-over` says that this is the live cluster. It writes the record itself, so that the file cannot be edited afterwards to the same effect.
`change` needs no such word. It has the old cluster's file, which that release was already pruning by, and to shorten the setting with it has always been the operator's word.

| Also considered | Why not |
|---|---|
| Take the setting if the file is older than the cluster's last run | Snapshots start by themselves when they boot, and the file is edited after that. No file says when the archives last read it |
| Keep all until a `claim`, and say so | That was BO1. A refusal cannot be overlooked, and changes nothing |

**Test.** `the_first_upgrade_lets_no_file_prune_a_shared_store_without_the_operators_word`.

**Cost.** One more option, once, for a stopped cluster on one computer with an outside store that it prunes. Gathered folders needed it already. A trial that is given `--take-over` has only the guard on `keep_for`.

## A shorter setting that the store did not take

If the store was full or away at the end of a `change`, a second run found nothing to do, and the store went on keeping all. The command now notes its wish beside the operator's file, in `cluster.toml.history`, until the store has it.
To have every `change` record the file's setting was simpler. But a trial from snapshots would then shorten the real store's with any change at all.
The test is `a_second_change_tells_the_store_of_a_shorter_history_that_the_first_could_not`.
