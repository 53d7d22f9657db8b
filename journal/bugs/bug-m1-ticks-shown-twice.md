# Bug M1: after `restore`, final ticks came again with another state

**Found by** an independent test of the operator's tools.

**How it showed.** The clocks were 50 s ahead at a cold start, and were put right. Later the store was away for 50 s, and the disks were lost. A player had final ticks up to 1893, and the restored world went on after 1200.

**Cause.** The ticks to skip were worked out from the venue's clock and the wall clock. A wrong clock was noticed only while history ended in the future. This was the second such estimate to fail: see [bug 30](bug-30-ticks-used-twice.md).

**Fix.** The lost cluster's ticks no longer depend on any clock. Every restore skips 30 days' worth. The clock only adds to that, and only so that of two restores from one store the later starts beyond the earlier.
That sum no longer falls as the wall clock passes the end of history.

**Rejected.** A range of ticks for each generation's number: two restores from one store have the same number. A random range: there are only about a thousand of a year each below 10^12, where file names grow.

**What is left.** `restore` only reads its store, so nothing but a clock orders two restores from it. If the clock is wrong, or the store has grown between them, the later may start first and they may share ticks, and a branch that was restored twice is ahead of one that was restored once.
They never share a cluster's name, and each restore ends every session, so no one client is sent a tick twice. The same holds if a cluster has run for over 30 days without its store, and a clock is wrong by as much.

**Test.** `a_restore_skips_every_tick_that_can_have_been_shown_however_wrong_the_venues_clock_was`.

**Cost.** A restore skips at least 104 million ticks, where it skipped some hundreds. File names have room for about 9,000 restores.

## A store that has grown between two restores

**Cause.** A second counted for 300 ticks if it came after the end of history, and for 30 if it was in it. So each second that was stored in between put the later restore back by 270.

**Fix.** The generation's own ticks count ten times too. The sum is then the same however far the store has got, and a prune's cut keeps the tick at which the generation opened.
`a_later_restore_starts_beyond_an_earlier_though_the_store_has_grown_in_between` was expected to fail. It now reads a real store, where it repeated the sum itself.

**Rejected.** Ticks counted from a fixed date: every restore would then jump by some ten billion, and one clock that is a century ahead would use up the files' names.

**What is left.** A wrong clock, and a stop of the original that ends between the two restores, as the store does not keep the length of every stop.
The next section mends the stop.
No rule can keep all restores apart: one that only reads is a function of the store, the clock and chance, and two may have the same store and read the same time.

**Cost.** A restore skips 23 million more ticks for each day that its generation has run. The files' names last for a century of play.

## A stop or a switch between two restores

**Found by** a review of that fix. The switch was a lead from reading, and a test showed it.

**Cause.** The sum was counted back from the last schedule, so a stop took its length off. And it began anew with each generation, so a switch took off nine times all that the last one had played.

**Fix.** Ticks are counted at 300 a second from an *origin*: the world's first start, or its last restore. `restore` finds that by going back through upgrades and switches, and a prune stores it after its cut's opening.
The old sum stays as a floor, for an origin that is lost, or whose clock was ahead.

**Rejected.** The origin in the register, as proposed: it would change the shape of every control log and checkpoint, for something that history already has.

**Tests.** `a_later_restore_starts_beyond_an_earlier_though_the_original_was_stopped_at_the_first_and_has_been_started_again`, which was expected to fail, and `a_later_restore_starts_beyond_an_earlier_though_the_original_has_gone_through_a_switch`.

**Cost.** A restore skips 26 million ticks for each day since the origin. After a first start in 1970 that is over 500 billion, once.

**What is left.** A wrong clock, by the argument above. `a_later_restore_starts_beyond_an_earlier_though_the_clock_is_wrong` is expected to fail. A store that loses its origin's file between two restores is like one whose world began later.
