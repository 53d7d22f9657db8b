# U6: the feed named another cluster than clients did

**Found by** an independent test.

**How it showed.** After a restore for several machines, the feed's `generation` event had another `cluster` than `client.cluster`, so a backend's records of body ids did not match.

**Cause.** Carried folders take a new name at their first start, as they may be a trial's. History had only the name in the opening.

**Fix.** The next tick's events record a new name, and the feed gives a second `generation` event for it. To keep the opening's name would have let two copies share one.

**Test.** The two tests of `carried.rs` wait for that event.

**Cost.** One field of a tick's events, in format 8.
