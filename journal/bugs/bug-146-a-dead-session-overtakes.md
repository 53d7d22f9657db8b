# Bug 146: after an outage, a dead session's old hello took the body from the newer one

**How it showed.** While the control group had no majority, a client said hello and died, and its player began again at another gate. When the majority was back the living session was welcomed, and a tick later told `Replaced`: up to 5 players of 12. Found by a check of the core, on real processes.

**Cause.** A hello was checked for being overtaken only as it came, when neither session had begun. One player's sessions were then decided in the order in which their gates had reached the leader.

**Fix.** They are decided in the order of their latest hellos, and the check is made again before one replaces another.

**Test.** `a_dead_sessions_hello_that_reaches_the_leader_just_after_its_successors_does_not_replace_it`.

**Second fix.** A check of the fix showed it again after outages of 1 to 2 s, for 19 players of 63: a log that catches up seals ticks that began before either hello. The leader now remembers the hellos that it has decided, and a new leader takes none from before its time for a player who has lately come or gone (`control/hellos.rs`, and the test after the one above).

**Cost.** Of two living sessions that come at once, the second may need one more hello.

**Review.** The script that showed it passes. Short outages broke the first fix; with the second, the same script replaced none of 63 players, in one play. Spectators were only read.
