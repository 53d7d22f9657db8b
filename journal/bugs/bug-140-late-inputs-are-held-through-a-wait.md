# Bug 140: while the venue waited, a late input got no answer

**How it showed.** Found by a check of the promises. No tick was final for over 100 s. The 8 inputs that came late for ticks just after the last seal had no answer in all that time. Then some were accepted, by the new schedule. In another run they were too old to tell.

**Cause.** A copy that its gate calls late is held until its tick is sealed, as another gate may have one that was in time. While the venue waits nothing is sealed.

**Fix.** It is held no longer than half a second after its window has closed. By then any copy that was in time has been sent again.

**Test.** `a_late_input_is_refused_though_the_venue_waits_and_its_tick_is_not_sealed`.

**Cost.** While the venue waits, a copy that was in time, and is held up for over half a second between its gate and the log, can lose to a late one. When ticks are sealed it always did.

**Review.** On real processes, with the directors down for 125 s, all 60 late inputs were refused, none after over 5 s. With one shard of two paused, all 24 of the other's were refused within 2 s, where without the fix 16 had no answer. Nothing was found.
