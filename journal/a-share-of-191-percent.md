# A share of 191%

**Problem.** A rehearsal on starved cores reported the own body shown in 191.6% of the judged ticks, and in 80.7% of all.

**Cause.** The two sides of the share were counted apart, each in the slice of the record in which a bot got round to it: ticks owed at the bot's turns, and ticks seen as it read frames.
A starved bot does those seconds apart. When most slices are excused, the rest can hold many frames and few turns. The same error could hide a real miss.

| Option | |
|---|---|
| Cap the share at 100% | Hides the error, and still passes a guard that was missed |
| Let each turn use up one sighting | A burst of late frames would pay for later misses |
| **Put both in the slice in which the tick starts** | Chosen. Inputs were already counted so |

**The other shares** were read. Inputs, stamps, neighbours, performers, the whole crowd and islands each count both sides in one step, so they cannot part.

**Test.** `a_bot_that_reads_its_frames_late_has_seen_no_more_ticks_in_any_second_than_it_was_owed`. The bots now do two look-ups in a small map for each player and tick. That has not been timed.
