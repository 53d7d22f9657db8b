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
**What is left:** such a trial still prunes by `when_full = "prune"`, by a `keep_for` that is over half of what the store spans, or if the store's files have lost their dates. Nothing in the store tells those from the real setting.
The test is `a_store_of_an_earlier_release_takes_no_shorter_age_than_it_has_evidently_been_kept_for`.
A record is also written to a full store, out of the reserve for `prune`.

**Test.** `a_shared_store_keeps_less_only_on_an_operators_word_and_more_on_any_archives` and `a_store_of_an_earlier_release_keeps_its_clusters_setting_and_takes_a_new_one_though_it_is_full`.

**Cost.** To keep less by editing the file and restarting now takes a `claim` too. A trial whose file keeps more stops the real cluster's pruning until the `claim` that its fork needs anyway.

**BO3.** An independent test found that the `claim --branch` which `status` prints for such a fork returned before it recorded the setting. Both kinds of `claim` now record it.
The test is `to_claim_a_branch_tells_the_store_what_to_keep_as_any_claim_does`.
