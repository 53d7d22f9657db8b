# Bug 203: a far player's first step after a quiet was ended at once, though they were heard

**How it showed.** Found by a check of the clients, on real processes with no fault. A player sent nothing for 1.8 s or more, and then began to walk from 150 ms away or more. The input was accepted, and up to 18 times in 32 a lapse followed a tick later.
The libraries ping more often than that, so they met it only after a lost ping.

**Cause.** An input goes to its shard at once, and the gate's report that it has heard the player up to 200 ms later. A scan between the two found an active intent and a long silence. It spared a body only until its input's tick was sealed, which for a far player is almost at once.

**Fix.** It spares it until 500 ms after that tick's window has closed, which is time for two reports. The earliest that the input can have come is a second before its tick, so no intent ends later than 2 s after the last packet.

**Test.** `a_far_player_who_has_long_been_quiet_is_not_stopped_before_a_gate_can_tell_of_their_first_step`, which fails without the fix.

**Cost.** None.

**Review.** On real processes, all 64 first steps from 250 ms away held. Of 36 inputs that silence followed, stamped from 250 ms ago to 950 ms ahead, each ended 49 to 51 ticks after it was sent. The test was only read. Nothing was found.
