# Bug 163: at 100 kbit, look-ups went unanswered while a large venue was fetched

**How it showed.** In the amphitheatre, at 100 kbit and with no fault, 16 to 40 of 220 look-ups of long names got no answer. Found by a check of the clients, on real processes.

**Cause.** A gate sent the answer for eight bodies, over a kilobyte, whole or not at all, and parts of the venue took the room first. A client gives a look-up up after eight tries.

**Fix.** A gate sends as many as there is room for, as the protocol allows. When it has had to leave some out, the venue waits for 900 ms.
The many `SlowDown`s that `AskVenue` gets at that budget are the pacing at work, and lose nothing.

**Test.** `long_names_are_told_to_a_player_at_100_kbit_who_is_fetching_a_large_venue`.

**Cost.** On a low budget the venue comes later by as long as the look-ups take.

**Review.** On real processes in the amphitheatre, three players at 100 kbit looked up 220 long names at once. All were answered, within 8.2 s of joining, and the venue came after 22 to 24 s, against 16 s with no look-ups.
Steady look-ups, four or eight a second, do not starve it: it came after 22 to 24 s, against 21 s before the fix.
