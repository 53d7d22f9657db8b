# The lead went to a machine that loses packets

**How it showed.** In one show of sixteen, two seconds after a machine began to lose packets, a shard's sound leader handed over to the replica on it. A tick then took 455 ms.

**The cause.** That replica alone heard the gate on its own machine, and a leader gives way to a follower that hears a caller whom it does not. The leader had been telling spares all along that this follower lagged.

**The fix.** For a caller's sake the lead goes to no follower that has lagged in the last second, unless all have. The gate's players have their partners meanwhile.

**What it costs.** The veto has no end, and covers every caller. If the leader and the sound follower are both cut off from many gates, the lead should go to the one that lags. That is open, and has no test.
