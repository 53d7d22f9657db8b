# Bug 80: a clock that was being slewed got a quarter of a shard's inputs refused

**How it showed.** In the simulator a shard's leader was given the 8.3% by which chrony may hasten a clock. It sealed up to 83 ms early, for as long as that lasted.

**Cause.** A process carries the venue's clock on its uptime, and corrects it once a second. The uptime came from `CLOCK_MONOTONIC`, which Linux slews with the wall clock.

**Fix.** It comes from `CLOCK_MONOTONIC_RAW`, which no daemon touches. What is left is the crystal's own error, which the simulator has always had, up to 1,000 parts in a million.
A gate's threads still use `Instant` for the milliseconds since their backend's last turn.

**Test.** `a_clock_that_is_being_slewed_does_not_carry_the_uptime_with_it` runs itself under a preloaded library that hastens the monotonic clock. The simulator cannot show this fix, as it has no shell.

**Cost.** None that we could see. **Not taken.** To measure the rate from the timekeepers' answers. It would be wrong for a second or two at each change, and a slewed timekeeper would disturb it.

**Review.** The test fails on the slewed clock. On real processes a shard's replicas had their clocks hastened by a twelfth, with players 265 to 290 ms away. Without the fix 644 of 6,259 inputs that were in their window were not accepted.
With it 7 of 5,599 were not, and with no slew 11 of 5,689, on a busy computer.
