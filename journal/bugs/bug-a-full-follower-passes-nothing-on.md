# A follower whose disk is full passes no inputs round a cut link (open)

**How it showed.** Found by an independent test, on real processes. Gates could reach only one replica of a shard, a follower with a full disk. No input was answered while that lasted, and held intents lapsed. Nothing was lost.
Gates that reached only a control replica with a full disk dropped their players, which was seen once.

**The cause is not known.** Two guesses failed.

- That it drops gates' batches for lack of space, before [the detour](../a-way-round-a-cut-link.md) sees them. Only a leader does that, and it would not explain the lapses.
- That it has forgotten who leads, as it heeds no heartbeat. In the log's rig it still knows.

The rig has no shell, so look there next. A follower that heeds no heartbeat may also never learn of a new leader.

**Test.** None yet.
