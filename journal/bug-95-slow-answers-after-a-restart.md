# Bug 95: answers stay slow after everything restarts (open)

**How it showed.** Everything was killed for 1 s with 2,600 inside. Acknowledgements took 2 s for two seconds beyond the recovery.

**What we found,** in virtual time. With a log that has time to spare, finality is back 0.2 s after the return. But every player then sends all that they did during the outage. Those inputs
are late, and only the log may refuse them, so each costs it as much as a fresh one. Gates ration what they send a backlogged shard. With two fifths of its time to spare, answers that took over a second
were still coming 4 s after the return. The slow return of finality in the real run was not reproduced.

**Why it is open.** It needs a quicker log, or gates that refuse inputs themselves, which would break P3's one stable answer.

**Test,** expected to fail: `two_seconds_after_everything_is_back_answers_are_quick_again`.
