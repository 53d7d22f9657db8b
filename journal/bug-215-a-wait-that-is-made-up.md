# Bug 215: after a wait that was made up, answers were forgotten too soon

**How it showed.** Found by a tester of a fix for [bug 96](bug-96-the-schedule-restarts.md), on real processes. That fix sealed the ticks of a wait of up to 30 s afterwards, on the same schedule. A resend then got `TooOldToTell` within 60 s of its input (P2).

**Cause.** A shard counted the wait twice: as it passed, and as its ticks were sealed. By reading, whatever else is kept for a number of seals would age by the whole wait at once too: a call's key, a session, and the word that one has ended.

**Fix.** That of bug 96 is undone. To keep it, each of those terms would have needed 30 s more, and none of that has been tried. A schedule that restarts gives no wrong answer, so it is the lesser bug.

**Test.** None of its own: the code that caused it has gone, and no build was released with it.

**Cost.** Bug 96 is open again.
