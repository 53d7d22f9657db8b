# Bug 230: newcomers went before the whole queue after the venue's clock had gone back

**Who found it.** An independent check of clients' records.

**How it showed.** The clocks were five minutes ahead at a cold start, and were put right. Three waited, everything was killed and started, and the next newcomer was told place 1 and let in first.

**Cause.** A place is the venue's time at the first hello, and a cold start takes that time afresh from the wall clocks. By reading, a sleeper who had gone was also waited for until the clock had caught up.

**Fix.** A new leader that finds a place from the future adds enough to every newcomer's time to put them after it. A time to be back that is further off than any is ever given is brought forward.
Shifting all places instead would have logged up to 600,000 changes.

**Tests.** `newcomers_come_after_all_who_wait_though_the_venues_clock_has_gone_back`, and `a_sleeper_who_has_gone_holds_nobody_up_for_as_long_as_the_clock_has_gone_back`.

**Cost.** One pass over the queue at each election. Until those who waited have come in, the figure for how long the first has waited can be wrong.
