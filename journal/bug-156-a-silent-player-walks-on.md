# Bug 156: after a shard has lost its majority, a silent player walks on for too long (open)

**How it shows.** Found by a tester of the log, on real processes. A walker's line goes dead, and 0.8 s later two of their shard's replicas are paused or killed for 6 s. The intent ends after 65 to 124 ticks, where P6 allows 60. Nothing is lost, and everyone sees the same.

**Cause,** by reading. A new or woken leader calls nobody silent until it has listened for half a second, but at once seals the 45 ticks by which the control group has run ahead. One that has restarted knows of no packet, and gives each body a fresh 1.9 s.

**No fix has been tried.** The leader would have to hold its first seals until the gates have reported, which makes every return of a majority half a second later. And gates would have to report silence too, which they now do not.
To end the intent without listening would break the other half of P6, for players who were heard all along.

**Test,** expected to fail: `so_it_does_if_its_shard_then_loses_its_majority`.
