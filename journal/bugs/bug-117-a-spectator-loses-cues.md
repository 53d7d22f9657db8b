# Bug 117: a spectator who resumed was never told the cues that they had missed

**How it showed.** A spectator whose line was down for 3 s was not sent a cue that ended meanwhile, and so went on showing an announcement. One who changed gate while the venue waited lost every moment for 20 s after it. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** Each seat of a spectator was taken for a newcomer's, who came at the clock's tick. During a wait the clock is far ahead of the ticks.

**Fix.** They are treated as players are: a resume goes by the tick in which the session began, and a join by the last final tick.

**Test.** `a_spectator_who_resumes_is_sent_the_cues_that_ended_while_they_were_away`.

**Cost.** None.

**Review.** The script that showed it passes, with a cut line and with a change of gate while the venue waits. The change was read, and nothing was found.
