# Bug G2: after an outage, a game that acts in every frame never got its answers

**Who found it.** An independent test of the clients.

**How it showed.** At 59.94 inputs a second, of the 60 that are allowed, hundreds of calls were still open 75 s after an outage of 15 s. Many ended as `TooOldToTell`.

**Cause.** Inputs that could only be refused had what new ones left of the same 60 a second.

**Fix.** They have 60 a second of their own, and still take what new ones leave. A client's longest backlog, of 1,024, then takes about 8 s.

**Rejected.** To refuse them at the gate: only the log knows whether an earlier copy was accepted. To let them go first: the player could not move meanwhile.

**Test.** `a_backlog_is_answered_though_its_player_goes_on_acting_as_often_as_they_may`. Without the fix 709 of 1,000 are open after ten seconds.

**Cost.** A hostile player can have the log refuse 60 more inputs a second. No more are accepted.
