# A cluster forked from itself after a power cut

**How it showed.** Once, in the audit's `performers-sessions`: a tenth of a second after a cold start one archive opened a branch, and `upgrade` then refused the forked history. Both lines had the same ticks.

**The cause** is inferred from the logs' times, as the store was not kept. The archives had one folder. One had heard of the new start, and stored a segment that names it. Another looked at its copy while it knew only the start before, and took that segment for a trial's.

**The fix.** A later start than its own makes an archive look again in its next round, and it branches only if it still has not heard of it. A unit test plays that order.
An archive that hears only a stale control replica for two rounds could still branch. Then `status` says so, and `claim` mends it.
