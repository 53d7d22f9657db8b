# Bug R6: a stray `._*.raftlog` had every sound log set aside

**Found by** an independent test that began from reports of faults in other systems.

**How it showed.** A stopped world's files got the companions that macOS adds in a tar file or on a share. At the next start all six logs were called corrupt, and replaced by empty ones.

**Cause.** Our check of the files' headers chose them by their extension alone. The engine itself passes over such names.

**Fix.** It takes only files that are named by a number.

**Test.** `the_companions_that_macos_adds_to_a_logs_files_are_passed_over`.

**Cost.** None.
