# A second rehearsal kept the first one's broadcast

**Found by** an independent test of the operator's tools, which rehearsed a scenario with `broadcast = true` twice into one folder. The archives refused the first world's place, and the verdict did not say so.

**Cause.** `broadcast/` was not among the folders that a rehearsal clears.

**Fix.** It is now. So a folder that is no rehearsal's, and has files in `broadcast/`, is refused as `--out`.

**Test.** `an_earlier_rehearsals_broadcast_goes_and_no_other`.
