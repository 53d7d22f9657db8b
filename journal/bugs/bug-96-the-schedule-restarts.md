# Bug 96: the schedule restarts though no majority was lost (open)

**How it showed.** After 20 s with no final tick the control group seals no more. When it went on, over 2 s later, it restarted the schedule. So it did after 20 minutes with no checkpoint. P4 allows that only after a loss of the majority.

**What we tried.** We kept the schedule, so that every tick of the wait is sealed and stepped. In virtual time, with lanes three times as quick as the show, the doors opened this long after the sim nodes were back:

| They were away for | Restarting the schedule | Keeping it |
|---|---|---|
| 30 s | 11.8 s | 17.3 s |
| 60 s | 12.1 s | 32.1 s |

Then we measured the best that cheaper ticks could do, such as ticks of a wait in which nobody moves. Here no step takes any time at all:

| They were away for | Restarting the schedule | Keeping it |
|---|---|---|
| 30 s | 2.6 s | 2.5 s |
| 60 s | 2.4 s | 3.4 s |
| 180 s | 2.7 s | 5.7 s |

Each tick must still be sealed, reported by two machines and announced, and a lane may be only three ticks ahead of the announcements. So the wait grows by a fiftieth of the outage even then, without bound, and all those ticks are late.
Only leaving their numbers out would cost nothing, and that is a restart by another name, which also skips ticks.

**A whole fix was then built, and fails a fault test.** It kept the schedule through a wait of any length, also across changes of leader, and restarted it only for a lost majority.
After five minutes in which finality crawled, `a_player_who_plays_on_while_finality_crawls_is_answered_then_and_afterwards` had 0 and then 82 of 300 inputs accepted in each 10 s, from 2 s after the fault, where it demands 295 (P3, P9).
A shard takes inputs only 4 s beyond its seals (C8), and those were minutes behind. For a long wait P4 and those promises cannot all be kept.

**A fix for waits of up to 30 s was built too, and undone.** It passed `long-wait`, but made wrong answers: see [bug 215](bug-215-a-wait-that-is-made-up.md). So the schedule still restarts, and the promise is still broken.

**Test,** expected to fail: `the_schedule_holds_while_no_tick_is_final_for_25_seconds`. The venue [no longer waits for the archives](../checkpoints-that-need-no-archive.md).
