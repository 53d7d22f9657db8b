# Bug 210: `replay --calls` listed no call past a lost file

**How it showed.** Suspected by a tester, from reading, and then shown on the real program. It named the hole and exited 1, so its answer was not wrong. But later calls were in history, and no command could list them.

**Cause.** It stopped at the first error.

**Fix.** It goes on after a file that is lost or damaged, says from which tick calls may be missing, and still exits 1. It still stops at a fork.

**Test.** `calls_are_listed_past_a_hole_and_the_hole_is_told`, which fails without the fix.

**Cost.** None.
