# Bug 21: a wrong digest was kept for good, with no alarm

**How it showed.** An owner's sum was wrong for a few ticks between two checkpoints, and its understudy was over 2 s behind. The checkpoint was confirmed, with a wrong digest.

**Cause.** Reports over 60 ticks old were dropped, and a checkpoint was compared only in its own tick.

**Fix.** Since [bug 20](bug-20-a-wrong-tick-on-one-word.md) two lanes agree on every tick before it is final. A later report is held against the sum that was announced. Announcements are remembered from
two seconds before the kept checkpoint, and a lane that is behind that checkpoint starts afresh, so no lane steps a tick that cannot be compared.

**Test.** `every_tick_is_compared_however_late_a_lane_reports`, with a lane 1, 3 and 30 s behind.

**Cost.** None beyond that of bug 20.

**Review.** Two reviews read it, the second with a director that has just started and with reports at the edges of what is remembered. No gap was found. A late report is compared by its sum alone, and only while its node is assigned to the lot.
