# Bug 111: provisional frames are missed before overload is declared (open)

**How it showed.** In `too-much.toml` on 3eedaac, players had their own body in 98.6% of the provisional frames that are judged, against 99. At e83258b it was 98.8%. The cores were under 40% busy.

**Cause,** from the report alone. The worst seconds were the two before overload was declared, at 38.6 s, with 94 and 83%. The guard is waived only in declared overload, and the directors
declare it after a node has missed frames for 1.5 s.

**Fix.** None was tried. To declare it sooner would shut the doors for a passing stall.

**Test.** The rehearsal is an expected failure in `audit/quick.txt`. The margin is thin, so it may not show.
