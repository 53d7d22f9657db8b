# Bug 6: `prune` deleted history that was seconds old

**How it showed.** The clocks were 40 days behind at a cold start, and were then put right. `prune --older-than 30d` deleted the show.

**Cause.** A tick was dated by the venue's clock, which is set at a cold start and afterwards only steered.

**Fix.** A segment must also be old enough by its date in the store, in whichever generation it is. A folder's dates come from the same wrong clocks, until those are put right. That shows
as a leap in the dates with no restart of the schedule, and all earlier files count as younger by that much.

**What nothing can tell.** If the store's clock was as wrong as the cluster's until the cluster stopped, its files are, bit for bit and date for date, those of a show that long ago. A clock that is
put right within a minute before a restart is taken for such a stop.

**Tests.** `prune_keeps_young_history_though_the_clocks_were_behind_and_takes_no_stop_for_that`, and the story `clock-was-behind`. An older test of pruning now dates its files by their ticks; what it expects is the same.

**Cost.** History that was copied without its dates, as by `restore`, is kept until the copy is old enough.

**Review.** An idle venue stores nothing for an hour, so a folder's dates did not yet show clocks that had been put right, and `prune` deleted a show that was minutes old. It now asks the cluster in its DIR which tick that
has reached (`prune_keeps_young_history_though_the_clocks_were_put_right_while_nothing_was_stored`). The gap remains if the cluster was stopped or restarted before it stored again, or if `prune` is given only the store.
