# Bug 177: after an abandoned `upgrade` the old generation archived past the new one's opening

**How it showed.** Found by a check of the operators' commands. Gathered folders were upgraded with `--take-over`, and the cluster was then started from its old disks. If it had stopped at the end of a segment, its archives went on writing.
`status` exited 0, `replay` called the history forked, and `restore` went back to the upgrade, without a ban that had long been archived.

**Cause.** `upgrade` adds no claim, and only a clash of names stopped the old generation. A later opening was looked for only if the last segment was missing.

**Fix.** Each upload lists the openings. If the last is of a later generation the store is refused, and `status` says why. History stays in the live log meanwhile.

**Test.** `a_generation_adds_nothing_to_a_store_in_which_the_next_has_been_opened`.

**Cost.** One more listing with each upload, at the same time as its other requests.

**Review.** The case that showed it was run once on real processes. `status` exits 1 and names the opening, also after the archives restart, and `archived` stands still. The rest was read. No test was eased.
