# Bug 9: the terms' version fell across `upgrade` or `restore`

**How it showed.** A client that had been connected before had every input refused as late, and a spectator's clock stayed wrong.

**Cause.** A new generation's cluster state began at version 1, and clients believe the highest.

**Fix.** It begins at 4,096 times its first tick, or above the old version if that is higher. Ticks only rise ([bug 30](bug-30-ticks-used-twice.md)), so this is also above whatever a lost cluster had reached.

**Tests.** All of `processes/continuity.rs`, both that open a generation in `log/tests/generations.rs`, and the stories' check `terms_never_go_back`.

**Cost.** A few bytes in each inner message that names the version.

**Review.** The test that first showed it, with a player who waits at closed doors across an upgrade, passes unchanged. A review read the rest: the version has 64 bits on the wire, and stays exact in TypeScript for two centuries of skipped ticks.
