# The lead went to a machine that loses packets

**How it showed.** In one show of sixteen, two seconds after a machine began to lose packets, a shard's sound leader handed over to the replica on it. A tick then took 455 ms.

**The cause.** That replica alone heard the gate on its own machine, and a leader gives way to a follower that hears a caller whom it does not. The leader had been telling spares all along that this follower lagged.

**The fix.** For a caller's sake the lead goes to no follower that has lagged in the last second, unless all have. The gate's players have their partners meanwhile.

**What that cost.** The veto had no end. If the leader and the sound follower were both cut off from the gates, nobody who heard them could get the lead.

**It now ends after 1.2 s** in which the leader has missed some follower's caller without a break. A lossy link is dialled again after 700 ms, so what outlasts that is a cut. Lifting the veto was not enough, as a test with 28 ms each way on the laggard's line showed:

- A transfer was given up after 40 ms, sooner than a laggard can acknowledge the last entry. One to a laggard now has 120.
- The followers voted their slow leader out, and the lead went round: 8 elections in 12 s in the simulator. A replica that has itself given way for a cut no longer holds a leader's round trip against it.

The other follower cannot know that it is cut off until it has led, so the lead moves three times. A follower that is over eight entries behind still cannot take over.

**Since then** the lead does not move for a caller at all. A follower [passes calls on](../a-way-round-a-cut-link.md#the-control-group), however far behind it is.
