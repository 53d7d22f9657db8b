# Bug 147: one cut link showed a gate's spectators out while they watched

**How it showed.** The link between a gate and the control leader was cut, and nobody came or went at that gate. After 90 s its spectators' sessions were ended. A session there that had been replaced was never told. Found by a check of the core, on real processes.

**Cause.** Only the leader reads a gate's roll. A leader hands over if its followers hear a gate that it does not, but a roll comes too seldom for that.

**Fix.** A gate's question about its lease, which goes to every replica ten times a second, counts as well. That is the rule that `docs/log.md` gave.

**Test.** `a_leader_that_cannot_hear_a_gate_hands_over_though_nobody_comes_or_goes_there`.

**Cost.** Such a cut now moves the lead.

**Review.** The script that showed it passes: the lead moved, the replaced session was told in 0.9 s, and the spectator stayed. It was also told with the link cut one way only, in 0.5 and 4.8 s, and in 8.2 s at a third cut within about a minute.
