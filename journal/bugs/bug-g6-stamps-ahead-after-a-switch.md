# G6: after a switch, near players stamped ahead

**Who found it.** An independent test, on real processes.

**How it showed.** For up to 0.8 s after a switch, all of a near player's inputs had one future tick.

**Cause.** A stamp is never before the last, unless that is over 30 ticks ahead. That is meant for a new reading of the clock, but it also held across a new schedule.

**Fix.** A new schedule forgets the old stamps. The order does not need them: an older input that lands in a later tick undoes no newer one.

**Test.** `a_near_player_stamps_the_present_tick_once_a_new_schedule_has_taken_the_ticks_back`.

**Cost.** None.
