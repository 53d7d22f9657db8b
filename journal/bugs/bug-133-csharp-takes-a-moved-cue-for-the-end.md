# Bug 133: C# said that the session was over when a cue had moved

**How it showed.** After an `upgrade` with a cue that held, `CueMoved` came with `IsLast`, on which the package's own sample throws. Found by a check of the clients, on real processes.

**Cause.** [Bug 35's fix](bug-35-a-cue-told-twice.md) added that kind after the four that end a session, and `IsLast` took all from `Left` on.

**Fix.** It takes those four.

**Test.** The packaged test of the C# client lists the kinds that are last.

**Cost.** None.

**Review.** The script that showed it passes, on Mono with the real library and an `upgrade`.
