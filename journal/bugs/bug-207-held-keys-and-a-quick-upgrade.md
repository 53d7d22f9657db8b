# Bug 207: after a quick `upgrade`, every held key stood still

**How it showed.** Found by a check of the clients, on real processes. A small world was stopped, upgraded and started in under 1.5 s. All 13 players who held a key were back in 0.6 s, and stood still until they changed it.

**Cause.** A new generation puts every body at rest. The clients made an intent again only after a silence of 1.5 s.

**Fix and test.** Those of [bug 12](bug-12-heard-without-a-seat.md#a-gate-and-its-partner-that-are-both-cut-off-from-the-shard): an active intent is made again whenever it is 1.5 s old. With that client, all six of the script's players walked on.

**Cost.** None more. A body may stand for up to 1.5 s.

**Review.** On real processes, all six were back within 0.8 s of the stop, made their intent again at once, and walked on.
