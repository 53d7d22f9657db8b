# Bug 214: `up` was refused if it was started just after `kill -9`

**How it showed.** Found by a check of the fix for [bug 202](bug-202-three-small-faults-of-the-tools.md), which caused it. In 3 restarts of 24, `up` said that a cluster was running.

**Cause.** The parts die of their parent's death, and hold their locks for some milliseconds after it has gone. `up` tried each lock once.

**Fix.** It waits up to 3 s for them.

**Test.** `any_part_that_runs_is_seen_to_and_one_that_is_dying_is_waited_for`. It calls the new check, and so could not be run without it.

**Cost.** `up` takes 3 s to refuse a folder from which parts run.

**Review,** on real processes. None of 30 restarts just after `kill -9` was refused. The test was only read.
