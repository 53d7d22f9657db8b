# A restore of a small, idle crowd went back up to a minute

**Found by** the design of [idle segments](../an-empty-venue.md#a-nearly-empty-one), which accepted it.

**How it showed.** Players had seen a minute of final ticks, in which bodies walked on and a show's rules ran. A `restore` began before those.

**Cause.** A segment with no input and no event is left out, and only the next file says how many there were.

| Option | |
|---|---|
| Store one every 10 s | Six times the files, and still 10 s |
| Note the last idle tick, and have `restore` make the segments | A second way to build a segment, which must give the bytes that a reader expects |
| **Overwrite one file with the latest segment that was left out** | Chosen. It is made as the one of each minute is, so it says all that came between |

**Fix.** That file is `doubles/idle`. `restore` reads it as history's last segment if it goes on from the last file, and stores it as such in the new world's history.
A running cluster may store a real segment meanwhile, which leaves that one out. `restore` then starts again without it.

**Tests.** `a_restore_of_an_idle_crowd_goes_on_from_the_last_tick_that_was_shipped` and `an_idle_end_counts_only_until_history_goes_on`.

**Cost.** One small write every 2 s while a crowd is idle, which is 43,000 requests a day to a bucket. The store does not grow by it, and an empty venue writes nothing.

**What is left.** With a copy on each machine, only the archive on duty has the file.
