# Bug 37: after 17 newer sessions, an old one is forgotten

**How it showed.** The first session's resends got no answer, and its old `Hello` took the body from the newest.

**Cause.** The control group kept only each player's last 16 endings, however recent the 17th was.

**Fix.** Each ending has its tick, and is forgotten only by age. The limit now falls on the newcomer: with 100 endings a new session is turned away as `TooOften`. That refusal must be remembered too,
so with 128 a new session gets no answer at all until some are forgotten. The limit is not 16, as one who is turned away by overload may honestly try 70 times in two minutes.

**Test.** `no_number_of_newer_sessions_makes_the_log_forget_one_that_has_just_ended`, and the players' story `old-sessions`. The search of the control group's machine no longer excuses a session that begins twice after 16 others.

**Cost.** A new field in the control group's snapshot. Each player who keeps trying through a long overload takes about 1.5 kB in it and in memory, where they took 0.4.

**Review.** The first reading missed [bug 99](bug-99-shut-out-after-an-overload.md). A second, of spectators, of endings across `upgrade`, and of joins that are overtaken, found nothing. Neither ran anything.
