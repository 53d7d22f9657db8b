# Bug 6: `prune` deleted history that was seconds old

**How it showed.** The clocks were 40 days behind at a cold start, and were then put right. `prune --older-than 30d` deleted the show.

**Cause.** A tick was dated by the venue's clock, which is set at a cold start and afterwards only steered.

**Fix.** A segment must also be old enough by its date in the store, in whichever generation it is. A folder's dates come from the same wrong clocks, until those are put right. That shows
as a leap in the dates with no restart of the schedule, and all earlier files count as younger by that much.

Across a stop the dates look the same whether a clock was put right or the time really passed. A machine's uptime tells which. So an archive that writes to a folder notes its boot and uptime there, as it comes on duty
and whenever its clock is set (`archive::uptimes`). Any later reading in that boot, an archive's or `prune`'s own, then gives the true dates of its files.

**What nothing can tell.** If every clock was wrong until the cluster stopped, and no reading is taken in that boot after they are put right, then the files and the machine are, bit for bit and date for date, those of a show that long ago.
So it is with history that e83258b wrote, which has no notes. At first `prune` deleted both. Now it deletes neither: in a folder, an age must also be shown by the ticks played since, or by uptimes, to within a minute.
It says when it has kept history for that reason, and `--trust-clocks` is the operator's word that the stop was real.

**Tests.** `prune_keeps_young_history_though_the_clocks_were_behind_and_takes_no_stop_for_that` and those after it, and the story `clock-was-behind`. An older test of pruning now dates its files by their ticks; what it expects is the same.

**Cost.** History that was copied without its dates, as by `restore`, is kept until the copy is old enough. A stop counts only on the operator's word if the archive's machine has booted since, or if `prune` runs on another before the next start. A folder has a small file more for each time that an archive came on duty.

**Review.** An idle venue stores nothing for an hour, so a folder's dates did not yet show clocks that had been put right, and `prune` deleted a show that was minutes old. It now asks the cluster in its DIR which tick that
has reached (`prune_keeps_young_history_though_the_clocks_were_put_right_while_nothing_was_stored`). The uptimes came later, for a cluster that has stopped.
The uptimes were read only, for changes of the archive on duty, a lost or damaged note, a copied store and a clock that leaps ahead. A note can only make a file count as younger, so none can make `prune` delete more than it did.
With the files of a world of e83258b dated 40 days back, a later review saw `prune --older-than 1h` keep them and say why, and delete them with `--trust-clocks`. The build before deleted them at once.
