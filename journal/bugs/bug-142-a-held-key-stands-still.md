# Bug 142: a held key stood still for good, if the way down got quicker during an outage

**How it showed.** A download kept a second of queue on the way down. The way up dropped out for 2 s, and the queue emptied. The venue ended the intent, and the client never made it again: 11 times of 12. Found by a check of the clients, on real processes.

**Cause.** It measured the silence between the arrivals of replies, and the queued ones shortened that.

**Fix.** Both clients also measure it between the times at which the gate says that it heard their pings.

**Test.** `an_intent_that_lapsed_while_a_queue_on_the_way_down_emptied_is_made_again`.

**Cost.** After three lost pongs in a row an intent may be made again needlessly.

**Review.** The script that showed it passes, in TypeScript: all of 42 bodies walked on. Rust was only read.
