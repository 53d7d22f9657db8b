# Bug 191: on 100 kbit a busy player was not told of a new barrier

**How it showed.** Found by a check of the clients. In a moving crowd with 16 performers, at 100 kbit and 30 inputs a second, the venue took 11 s or more to come, and two of six players had not got it in 50 s.

**Cause.** A part of the venue went only if there was room to spare as the question came. Frames took all of it.

**Fix.** Once a player has asked in vain for 2 s, provisional state leaves room for a part. The test also found that a Rust `Session` which was told to follow the venue only after its welcome ignored every part, as it had not kept the venue's tag.

**Test.** `the_venue_reaches_a_busy_player_at_100_kbit_whose_frames_leave_no_room`. On real processes all six players then had it within 4.8 s, in at most 94 kbit/s.

**Cost.** Such a player loses a few provisional frames for each kilobyte of the venue, and gets about a kilobyte in 2.5 s.

**Review.** On real processes all six players had the venue within 6.4 s, in at most 93 kbit/s, and no final tick was late. Without the fix none had it in 8 s. The cost is more than is said above, as the room is taken from answers too.
During the fetch six of ten players had acknowledgements of 67 to 101 ms at p99, against a guard of 50. Without the fix one of six did. Provisional state had gaps of up to 14 ticks, where it had 6.

**Answers** no longer leave that room: one that no frame has taken in time goes by itself, as at any other time. Nothing changes unless a part of the venue has waited for 2 s.
In `the_room_that_is_kept_for_the_venue_holds_up_no_answer` four of 592 answers took 53 to 70 ms, and now none takes over 50. The gaps in provisional state remain. The simulator never asks for the venue, and 14 of its shows on low budgets had the same summaries as before.
