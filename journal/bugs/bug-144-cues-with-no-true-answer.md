# Bug 144: a spectator's cue never settled, and one before a leave failed though it was given

**How it showed.** A spectator's `cue` had no end, and was repeated for good. A performer's last cue before `leave` failed as `Gone`, though every fan got it. Found by a check of the clients, on real processes.

**Cause.** The gate compared the cue's body with its own key for the spectator. A leave waited only for the answers to inputs.

**Fix.** A spectator is told `NotAllowed`. In both clients a leave waits for verdicts too.

**Test.** `a_spectators_cue_is_refused` and `a_leave_waits_for_the_verdict_on_a_cue`.

**Cost.** A leave waits for the cues before it.

**Review.** The script that showed it passes, in TypeScript. Rust was only read.
