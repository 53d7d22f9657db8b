# Bug 115: after a long outage, catching up crawled

**How it showed.** In the simulator's seed 54727 the doors stayed shut for 18 s after the last fault was healed, and a player was not back within P10's 20 s. For some seconds no more ticks became final than the show made.

**Cause.** Ticks that are over 8 s old are read from a shard's disk, for one pull at a time. Every lane wants the same ticks, so each stretch was read once for each lane, and there are three to a lot since
[bug 20](bug-20-a-wrong-tick-on-one-word.md). A stretch that was sealed while the venue crawled is long. The lanes that were served last fell behind the kept checkpoint, and began again.

**Fix.** Up to eight waiting pulls that begin with the same tick share one read. In that seed the doors then open after 3 s, though any change deals a seed anew.

**Tests.** `lanes_that_catch_up_together_share_one_read_and_each_gets_its_own_ticks`, and the seed in `seeds_that_once_failed_no_longer_do`.

**Cost.** A slice of the log is sifted up to eight times in one job, on the thread that syncs. That has not been measured with a large crowd. Tick events are still read for each asker.
