# Bug 143: TypeScript's `leave` resolved, and the body stayed in

**How it showed.** A player who left after their join had gone to the log, and before the welcome had come, stood in the venue until they were shown out. Found by a check of the clients, on real processes.

**Cause.** A client that knew of no body just hung up.

**Fix.** Once it has reached a gate it waits for the welcome and leaves, or for the refusal. The Rust client already did.

**Test.** `whenever a player leaves while they are joining, no body stays behind`, and the one after it.

**Cost.** Such a leave takes as long as the join.

**Review.** The script that showed it passes. A leave at the door also ended, with no body left, while the control group was paused for 4 s, with the doors closed, and with a body from an earlier session: six players each.
