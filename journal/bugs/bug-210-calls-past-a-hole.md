# Bug 210: `replay --calls` listed no call past a lost file

**How it showed.** Suspected by a check, from reading, and then shown on the real program. It named the hole and exited 1, so its answer was not wrong. But later calls were in history, and no command could list them.

**Cause.** It stopped at the first error.

**Fix.** It goes on after a file that is lost or damaged, says from which tick calls may be missing, and still exits 1. It still stops at a fork.

**Test.** `calls_are_listed_past_a_hole_and_the_hole_is_told`, which fails without the fix.

**Cost.** None.

**Review,** on the real program. The later call was listed, each hole was told, and it exited 1: without the first segment, without three in a row, without three apart, with a damaged one, and with a hole in an earlier generation.
A whole store and a pruned one exit 0. So does one that has lost only its last segment, as that leaves no hole. The test was only read.
