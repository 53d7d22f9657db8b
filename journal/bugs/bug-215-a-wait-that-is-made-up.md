# Bug 215: after a wait that was made up, answers were forgotten too soon

**How it showed.** Found by a check of a fix for [bug 96](bug-96-the-schedule-restarts.md), on real processes. That fix sealed the ticks of a wait of up to 30 s afterwards, on the same schedule. A resend then got `TooOldToTell` within 60 s of its input (P2).

**Cause.** A shard counted the wait twice: as it passed, and as its ticks were sealed. By reading, whatever else is kept for a number of seals would age by the whole wait at once too: a call's key, a session, and the word that one has ended.

**Fix.** That of bug 96 is undone. To keep it, each of those terms would have needed 30 s more, and none of that has been tried. A schedule that restarts gives no wrong answer, so it is the lesser bug.

**Test.** `an_answer_is_kept_for_a_minute_though_no_tick_was_final_for_most_of_it` fails with that fix, and passes without it.

**Cost.** Bug 96 is open again.

**Review.** On real processes it showed in three outages of three, of 43 to 49 s. The youngest answer to be forgotten was 43.5 s old. It did not after 30 or 38 s, nor on f0d449a, whose pace is the one that is now back.
A player whose line dropped late in the wait could still resume 75 s later. The program was not run again after the undoing.
