# Bug 195: a far crowd that all moshes is drawn just too far out (open)

**How it shows.** Found by a tester of the rehearsals. In `redial-at-a-drain.toml` the whole crowd's error was 45.5 cm at p99, against 45, and 45.7 on a00f081. Every other guard held. It is much the same in all seconds, so the drains are not the cause.

**Cause.** Not traced. A body is shown about once a second, and drawn on a straight line between showings. One that moshes turns more often than that, and here all 400 do. The guard yields while most of a crowd runs, and the check did not count these as running.

**Fix.** None has been tried.

**Test.** The rehearsal is an expected failure in `audit/quick.txt`. The margin is thin, so it may not show.
