# Bug 171: one slow link to a control follower made every tick late

**How it showed.** Found by a check of the core. A queue of 250 ms built up on the link from the control leader to one follower. 543 of 543 ticks were final at about 464 ms, and the doors were shut, with two sound replicas at hand.

**Cause.** A part passed over its control replica only after 60 ms of silence. This one had news every tick, all of it old.

**Fix.** When a replica's news leaves the next tick's events 40 ms overdue, the part asks another too, ten times a second at most. It changes to that one only if it answers with two ticks more. So a dead replica, or a fast clock, costs nothing but the question.

**Test.** `a_control_follower_that_is_steadily_behind_makes_no_tick_late_and_closes_no_door`, with a new harm that slows one link. Without the fix a tick took 473 ms.

**Cost.** Up to ten more pulls a second from each part that is behind, or whose clock is fast. A part whose clock is slow notices that much later.

**Review.** The script that showed it passes, with no late tick in 541. So it does at 100 ms, and at 160 ms with six nodes. No tick was late with 200 ms between any two of three machines.
The change was read, and eases no test. Its own test was not run. Nothing was found.
