# Bug 180: `restore` into an empty folder wrote the Plaza as its venue

**How it showed.** A world that had opened with `up --venue club.venue` was restored. The same `up` was then refused, as if the world had another venue, and without `--venue` the page's tickets named ground that the club does not have. Found by a check of the operator's tools.

**Cause.** A new `cluster.toml` had the default venue. The log had the right one, but `up` and `ticket` go by the file.

**Fix.** A new file gets the venue with which the generation opens. If an operator had changed it, `up --venue` with the first one is still refused, and says to leave that out. Scenery is not in the store, and is copied by hand or by `up --venue`.

**Test.** `a_restore_into_an_empty_folder_writes_the_worlds_own_venue`.

**Cost.** None.

**Review.** The case that showed it passes on real processes, and so does the amphitheatre, with its terrain. A venue that had been changed was not tried. No test was eased, and nothing was found.
