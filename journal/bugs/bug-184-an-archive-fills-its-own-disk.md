# Bug 184: while no checkpoint was kept, an archive filled its own disk

**How it showed.** Found by a check of the core. Two archives were away. The third stored a checkpoint every second and deleted none, until its small disk was full. When a second archive came back, none could be kept, and a restart did not help. At a full house that is up to 1.4 GB.

**Cause.** The director went on asking for each new checkpoint, and gave it up two seconds later. An archive deletes one only when a later one is kept.

**Fix.** An archive that has stored six beyond the kept one is asked only for the two that the director holds on to, for those that another archive has stored, and once a minute for the newest.
That last is for two archives that were each left alone in turn. It goes by the clock, since a venue that waits makes no new checkpoints.

**What we did not do.** The archive still deletes none that was given up. Another director may count on its word, and the log could then name a checkpoint that no disk has. To make that safe, the word would need a deadline that the log enforces.

**Test.** `an_archive_that_is_left_alone_does_not_fill_its_disk_and_keeps_one_as_soon_as_another_is_back`. Without the fix it had 32 files after 30 s. `two_that_were_each_left_alone_keep_one_within_a_minute`.

**Cost.** An archive's disk needs room for 40 checkpoints, and six more for each time that all directors restart during such an outage. Two archives that were each alone take up to a minute to keep one.

**Review,** on real processes. In the case that showed it, the archive had 8 files after 45 s alone, and a checkpoint was kept once another was back. Two archives were also left alone in turn, while each director was restarted: neither had over 8, and they kept one within a second of meeting.
No outage of over 80 s was run. No test was eased, and nothing was found.
