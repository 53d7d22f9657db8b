# Bug 96: the schedule restarts though no majority was lost (open)

**How it shows.** After 20 s with no final tick the control group seals no more. When it goes on, over 2 s later, it restarts the schedule. P4 allows that only after a loss of the majority.

**What we tried.** We kept the schedule, so that every tick of the wait is sealed and stepped. In virtual time, with lanes three times as quick as the show, the doors opened this long after the sim nodes were back:

| They were away for | Restarting the schedule | Keeping it |
|---|---|---|
| 30 s | 11.8 s | 17.3 s |
| 60 s | 12.1 s | 32.1 s |

The wait grows by half of the outage, without bound, and all those ticks are late. So the schedule still restarts, and the promise is still broken.

**Test,** expected to fail: `the_schedule_holds_while_no_tick_is_final_for_25_seconds`.
