# Bug 136: after `check`, `rehearse --out` deleted a real cluster's keys, disks and history

**How it showed.** Found by a check of the operators' commands. It played bots against its own cluster, ran `check show`, and later `rehearse --out show`.

**Cause.** A `manifest.json` marked a folder as a rehearsal's, and `check` writes one wherever bots have played.

**Fix.** Only `sabotage/` does, which `rehearse` makes before anything else. And `check` no longer takes the bundles that `init` puts in `machines/` for a fleet's records, which had made it refuse such a folder.

**Test.** `a_world_or_keys_that_are_no_rehearsals_are_never_touched` has that folder too.

**Cost.** None.

**Review.** The case that showed it now passes, with and without bundles in `machines/`. A review read the change, and found nothing.
