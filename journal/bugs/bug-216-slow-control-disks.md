# Bug 216: slow disks under most control replicas make ticks late

**How it showed.** Found by a check of the fifth fix of [bug 22](bug-22-most-disks-are-old.md), which caused it, on real processes. Of about 120 ticks, 3 and 12 were late with all three control disks taking 30 ms to sync, and 64 and 68 at 60 ms.
f0d449a0 had none. One slow control disk makes no tick late.

**Cause.** A shard's seal now waits until the control group's disks have its mark, which is a sync behind the one under way.

**Why the fix of bug 22 stays.** Without that wait a final tick can change, if the power fails and the shard's disks go back. A seal that left when its time was short would bring that back whenever disks are slow, and a wrong tick is worse than a late one.
Nor can the mark be saved any sooner: bug 22's page says why.

**Fix.** A mark [no longer waits for the sync under way](../marks-that-overtake.md), and [lateness alone closes no door](../doors-close-for-load.md). Two syncs in a row remain, so ticks are still late if they take over 78 ms together.

**Test:** `no_tick_is_late_though_every_control_replica_takes_up_to_60_ms_to_sync`. A tick took 422 ms.

**In the simulator.** Seed 1,600,614 has groups of five whose syncs all take up to 17 ms. Its ticks were final 13 ms later than on f0d449a0, and the doors stayed shut for overload until 17 s after the storm, not 5.
That the one causes the other is by reading: a tick that was final after 370 ms counted as strain. `the_doors_open_again_after_a_storm_on_slow_disks` plays it.
