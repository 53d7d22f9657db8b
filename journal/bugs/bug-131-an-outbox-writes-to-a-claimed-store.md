# Bug 131: an archive emptied its outbox into another cluster's store

**How it showed.** Found by a check of the operators' commands. The folders of a `restore` for several machines were started with a file that named another cluster's store. Their opening went there, and a later `restore`
of that store gave the wrong world. If it was the store that had been restored from, the drill claimed it, and shut production out.

**Cause.** The outbox was delivered before the claim was read. [Bug 8](bug-08-restore-for-several-machines.md)'s fix had given `restore` an outbox too.

**Fix.** An archive first looks whose the store is. A shared store that an earlier generation has claimed takes the outbox only if `upgrade` has checked that claim, and marked the outbox so. Claimed or not, no store takes it
if its last files are another world's, or lie beyond this generation's opening, as after an earlier restore ([bug 125](bug-125-two-restores-in-one-folder.md)). `status` says why, as for any refused store.

**Test.** `an_outbox_goes_to_no_store_that_is_anothers_unless_an_upgrade_has_taken_that_over`.

**Cost.** None.

**Review.** The cases that showed it now pass. A review found a cost: a world with a store on each machine that is upgraded, and whose history is then copied to a shared store, was refused that store until `claim` was run, which `status` did not advise.

**Since the review.** Such a cluster is still refused, as it may be a trial. But `status` now says that `claim` is the cure, and `claim` no longer calls ticks lost that an outbox may hold: `only_a_later_generation_is_advised_to_claim_the_store`.

**Review of that.** On real processes `status` gives that advice, and after `claim` history goes on and replays. The advice is also given where the earlier generation has gone on in that store, whose later ticks would be passed over. So `claim` now asks for `--same-history` in both cases, as it cannot tell them apart: see [bug 166](bug-166-claim-joins-two-courses.md).

**Review** of the flag. On real processes the first case still passes. The upgraded world is refused by a plain `claim`, and with `--same-history` its history goes on and replays.
