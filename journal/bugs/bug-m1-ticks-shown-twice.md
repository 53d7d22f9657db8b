# Bug M1: after `restore`, final ticks came again with another state

**Found by** an independent test of the operator's tools.

**How it showed.** The clocks were 50 s ahead at a cold start, and were put right. Later the store was away for 50 s, and the disks were lost. A player had final ticks up to 1893, and the restored world went on after 1200.

**Cause.** The ticks to skip were worked out from the venue's clock and the wall clock. A wrong clock was noticed only while history ended in the future. This was the second such estimate to fail: see [bug 30](bug-30-ticks-used-twice.md).

**Fix.** The lost cluster's ticks no longer depend on any clock. Every restore skips 30 days' worth. The clock only adds to that, and only so that of two restores from one store the later starts beyond the earlier.
That sum no longer falls as the wall clock passes the end of history.

**Rejected.** A range of ticks for each generation's number: two restores from one store have the same number. A random range: there are only about a thousand of a year each below 10^12, where file names grow.

**What is left.** `restore` only reads its store, so nothing but a clock orders two restores from it. If the clock is wrong, or the store has grown between them, the later may start first and they may share ticks, and a branch that was restored twice is ahead of one that was restored once.
They never share a cluster's name, and each restore ends every session, so no one client is sent a tick twice. The same holds if a cluster has run for over 30 days without its store, and a clock is wrong by as much.

**Test.** `and_so_it_does_however_wrong_the_venues_clock_was`.

**Cost.** A restore skips at least 104 million ticks, where it skipped some hundreds. File names have room for about 9,000 restores.
